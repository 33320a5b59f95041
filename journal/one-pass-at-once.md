# One pass, at once

**Decided:** all that one `sync`, `cp -r` or round of a watch saves is made in one block, or not at all. A changed file that cannot be copied holds the pass back.
**Status:** holds for up to 10,000 changes in one ring. It ends PU3a, PU3d, PU3e, ND5 and ND6b there. [What is left](#what-is-left) is ND5a and ND7. PU3f [has been mended](one-moment.md).
**Code:** `sync/src/pass/`, `execution/src/bundles.rs` (rule U5).

## The problem

[Two](order-in-a-watch.md) [rounds](order-in-every-copy.md) sent files in the order in which they seemed to be finished. That order cannot be known: each open bug had two histories with the same evidence.
Files that appear together need no order.

## The options

All but the last were weighed by reasoning.

| option | why not |
|---|---|
| Group only the files whose times overlap | An output that is replaced by a rename after its marker has no time from before the marker. So no cut between two files is safe. |
| A publication, as it was | Any write in the folder ends it, so two jobs would starve each other. It takes three round trips, and has no conditions, no check of names and no adders. |
| One request with many saves | A request has 64 KiB and one content. |
| A run that a leader must keep in one block | A block has 1,024 requests, and a liar could cut it. |
| **A bundle** | Built. It is a wrapper around a plain save, so rights, guards, conditions and a growing file's quota are judged by the same code. |

The request that publishes names the count of changes. So it is sent right behind the last save, and ten files still take one round trip. If it comes too early it is refused, and sent again.
A sync notes only that request in its record, and so syncs its notes once and not for each wave of files.

## A file that cannot be sent

To hold back only *later* files is the same guess again: an output in conflict may have had its mode set after its marker. So all wait, as in `git push`.
The price is that one unreadable file stops a backup. `--keep-going` is the old behaviour, with no order.

## A close that nobody hears of

A job closes `out` while its child has the descriptor, and makes `done`. Another keeps a half-written `out` open while a second job makes `done`. A watch gets the same notices.
We first sent such a file along after 1 s. That failed `a_file_waits_for_its_close_and_the_lag_is_told`, rightly: half a row is a wrong answer too.
So the round waits until the file is closed, written again, or due anyway, which is 5 s. A quiet open log therefore delays a round by up to 5 s, once for each time that it is written.
With a longer `--every` the user has asked for open files to wait, and the round goes on without it.

## The line that is left

Where no bundle fits, each request names the one before (X6), with no waves and no 16 newest. That was slow because a member guaranteed some request from the middle of a run, and the leader took it first.
A member now guarantees none whose predecessor waits in its pool. What that gains by itself was not measured.

## Figures

6,000 files of 2 kB in a demo's seven members, on eight cores of a very busy machine. The cores were the limit, so go by the servers' processor time. Three runs each, taking turns:

| `sync` | seconds | the servers' processor, s |
|---|---|---|
| `--keep-going`, which has no order | 4.4, 4.9, 7.1 | 6.8, 8.9, 9.6 |
| a bundle | 7.0, 6.1, 11.2 | 11.1, 11.5, 14.7 |
| in turns, across one boundary | 11.1, 23.7, 14.5 | 19.3, 34.0, 20.9 |

**So both miss nine tenths of the rate** where the servers' processors are the limit. No idle machine was timed.
A bundle writes each version twice, and looks up its names twice. The profile is flat, and about a fifth of it is on the thread that publishes, which makes the ring wait for some tenths of a second here.
The client of the last row used half as much processor again, or twice. So some of its runs are still refused as early, for a reason that was not traced.

## What is left

| case | why no rule on the client ends it |
|---|---|
| two rings (ND5a) | `out; done; chmod out; a third file` and `tmp; out; mv tmp status; a third file` leave the same times, and need opposite orders. Two rings commit apart, so one name is seen first. |
| a download (ND5a, ND7) | The same two histories, or a small output and a large manifest within one tick. A disk renames one file at a time, by the label `keel.place`, which is that guess. |
| over 10,000 changes | A ring waits while it publishes. The cuts go by the files' times. |
| no room for old and new together | A staged file counts in full. To refuse would stop a growing file that fills half its quota, so the pass takes turns. |

A pass is also sent in turns in a ring that is not yet under ruleset 3. One that others' writes have ended seven times fails. [It reads its sources only once](read-once-stage-last.md).

Between rings, each change of ring costs a round trip, which misses the target for the rate when parallel jobs have written on both sides of a boundary.
Only a commit across rings would end that: a reader of one ring would have to wait for, or finish, a step of another.

**Costs.** A killed upload has saved nothing of its last 10,000 files. Their bytes need not travel again, and count against the quota for a day, or until their author needs the room.
A bundle counts as a move for rule Q5. One that fails still uses up a drop box's bytes.

## A second reading of ND5a and ND7

**No rule in the client ends them.** A rule must either know the order, or need none.

It cannot know it. The two histories in the table leave the same birth, modification and change times on each file, the same times on the folder, and the same order of inodes. In the first, the file that was written first must arrive first. In the second it must arrive last.
Two files of one tick leave no times at all.

And it cannot do without it. No system call gives two names in an existing folder, and no block spans two rings. These were weighed too:

| option | why not |
|---|---|
| Go by the folder's time, which a `chmod` does not move | It passes `ND5a.sh`, and fails with one more file. It also sends `cp -p done.txt status` early, which is right today. |
| Go by inodes within a tick | It passes `ND7.sh`. A freed inode, or a marker that is rewritten, then puts a small marker before a large output, which is right today. |
| Refuse a pass whose order is in doubt | A program that writes across a boundary does so within a tick. Nearly every upload to a split project would fail, and every download of a bundle. |
| Make each name a link through one hidden link, and turn that | `open` and `stat` see all at once. But a listing shows the marker while the output's link leads nowhere, even where the order was known. |
| Take a lease on each file, so that `open` waits | A name that is not there yet fails at once. |
| Exchange the whole folder for a copy of hard links | It costs the folder's size, and strands each program that is in the folder or watches it. |
| Build a new folder under a hidden name, and rename it | Sound if the whole pass is in that one folder. Two new folders may each hold the other's markers. It narrows the bug, and was not built. |
| Each ring prepares its bundle, and holds fresh reads until the first has decided | It ends the case of two rings, and not that of a disk. A killed client then stops a ring's readers until one of them finishes its commit. |

## Next steps

1. Count the early refusals of a split upload, and trace the first. Publish without looking up each name again: note in the bundle whether a write has met one of its names.
2. A download could build a new folder under a hidden name: see above.
3. In a split project, send each run of files in one ring as a bundle. That needs a bundle whose folder is cut, and one clearing (X9) for all its names.
4. A download could fetch all drafts of one block before it renames any. That shortens the window to the renames.
5. A mount's refused file (ND4) could be saved in a bundle with all that lies between its two states.
6. `spec/publishing.py` has no bundles.
7. The second download into a new folder still adds 186 bytes to its record, so it may list all once more. A check of that never passed, and is not in the tests.
