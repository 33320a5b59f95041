# Reading when cut off, and one rule for retries

**Decided:** a member that restarts without a quorum answers plain reads (rule R4), a reader can ask for the newest provable state (rule Q8), and a read retries at a *beat*. All three hold.
The code is in `consensus/src/replica/restart.rs`, `client/src/core/read/newest.rs` and `client/src/core/read/beat.rs`.

## A site that loses its link and then its power

With three of four sites down, the last served plain reads until it was restarted, and never again. Its primary waited for a quorum, and its secondary came back with a header below its readers' floors.

| option | why not |
|---|---|
| Serve from the start | Every ordinary restart would hand out old states for the second that catching up takes. |
| A timer in the reads part | It cannot know that the disk was found to be old, or that a recovery has dropped the state. |
| Serve only with a sound log | A power cut makes every log doubtful, and that is the case that matters. |
| **The consensus part says when it is stranded** | Chosen. It uses rule R2's wait, and adds no duration. |

A disk that was put back unnoticed does get served. Floors and the reader's bound on age make that an old answer and not a wrong one, as with any secondary.

A stopping secondary checkpoints even if its root is unchanged, since floors go by height. It takes no pushes after that.

## The newest state

`--max-stale` takes the nearest server's state, which may be far behind another's. `--newest` tries a fresh read, and then asks everyone. The highest header wins, even if it denies the reader.
That takes up to 3 s, so for 10 s after it the client's reads of that ring are plain ones. Otherwise a copy of many files would pay for each.

## Retries

A read had three waits that doubled: between rounds up to 1 s, after refusals up to 2 s, and on a silent server up to 8 s. Each could span a ring's return, and KR31 and KR61 were three ways to do so.
The first two are gone. The third stays only while nobody has refused, since that is what keeps hedges from feeding an overload.

After four prompt retries, a read asks one server at each beat. The gap is the read's age, from 100 to 750 ms, which keeps the old bound of 22 requests in 10 s. Of any f+2 beats, f+1 go to members in turn.

We first cut the wait on a silent server only once over f servers had refused, so that one liar could not make reads hedge. The new test of a lone member then failed: it was the only one to refuse, and the read sat on the three silent ones.
So one refusal is enough. A liar can thus raise a slow read's requests from 9 to 22. That was not measured under overload. The old pauses had jitter, and the beat has none beyond each read's own start.

## KR62 was no matter of retries

Rule R2 held a server's other rings for 10 s, which is all of a read's time. No retry helps with that. The wait is now 6 s: the 5 s that rule R1 gives a silent server, and one more.
So a reply that takes 6 to 10 s to show an old disk now comes after the first votes, as a later one always did. It still makes the server erase its keys.

[A review](review-of-epochs.md) then showed a fork in that gap, and the wait is 10 s again.

## KR63, a leaver that stayed unhealthy

A leaver keeps its copy until the members have read theirs back, and gets no later header. After 10 s `/health` called that header stale. It no longer counts a ring that the server has left.

We did not reproduce the 100 s for which that leaver kept its copy. In the simulator, a pause of two days at each of nine moments after the handover left it free within 30 s. That run had faults and large files, and rule M3 sets no time.
