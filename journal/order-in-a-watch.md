# A watch that keeps the order

**Decided.** A round moves its bytes side by side, and its changes take effect in the order in which their files were closed. The code is `turns.rs` and `pair/watch/` in `crates/sync`. [sync-watch.md](../docs/use/sync-watch.md#order) has the promise.

## The problem

An instrument closes `out` and makes `done`. Through two watches, `done` came first in 11 of 11 tries ([PU3](bugs/PU3.md)).

## Going up

| option | verdict |
|---|---|
| Wait for each save's answer | One file for each round trip. Not built. |
| A publication for each round | It fails if anyone else writes in the folder, and needs one ring. Not built. |
| Each request names the one before it (rule X6) | **Built.** Of 6,000 files with distances, 36 reached the ring too early, and were signed again. |

The order of the requests was the small part. A round must also *have* every earlier file, and no later bytes:

- **Rests and failures.** A round takes every closed file, even one that rests or waits to be tried again. The other way was to let each close end the rest. A log that is closed after each line would then get a version in every round, even with nothing else to send.
- **Later bytes.** A file `latest` that names the last result is read when its job starts, and may by then name one that is not in the round. So small files are read first, and the notices after them (`pins.rs`). To put such a file off instead would starve it.
- **New folders.** They were watched only when a round listed them, so a file in one could have no notice though it came after the round began. They are now watched when their own notice is read.
- **Files without a notice,** as in a first scan, go by their change time. Within one tick of that clock, large files go first and empty ones last, and then the inode decides. That is a guess, over a few milliseconds.
- **Files with one** go by the notice of their last edit. It was that of their close at first, which dragged markers ahead ([ND2](bugs/ND2.md)). A later `chmod` still misplaces a file without one ([ND5](bugs/ND5.md)).
- **Links** are never closed, and used to wait 5 s. One that has no writer now counts as closed when it was made.

An error holds later changes back if time or room cures it. A conflict or an unusable name did not at first, and [now does](order-in-every-copy.md).

## Going down

Files are fetched into drafts, and renamed by their versions' time and block. A version does not say where in its block it was, so writers add the label `keel.place`. Modification times would not do: they tie within a tick, and a renamed draft has an old one.
A version that only sets permissions or labels has the place of the one before it ([ND3](bugs/ND3.md)).

A round of the feed over several pages or rings is no single moment: it can find `done` in one ring, just after it has missed `out` in another. So such a round's versions wait for the next, fresh round, and only those up to the latest time that was seen before it are taken.
That costs a fresh read for each change in a split project, and nothing in others.

## What it costs

Two watches with simulated distances, development builds, old and new at the same time on a busy machine. Seconds from the first write until all are saved, and then for a new watch to fetch them:

| files | up, before | after | down, before | after |
|---|---|---|---|---|
| 6,000 of 2 kB | 3.6 | 3.1 | 2.4 | 2.6 |
| 8,000 of 2 kB, two runs | 5.3, 5.0 | 5.4, 4.0 | 2.9, 3.8 | 3.1, 4.1 |
| 600 of 60 kB, two runs | 2.1, 2.5 | 2.4, 1.4 | 0.8, 1.0 | 0.8, 0.8 |
| 2,000 of 2 kB and two of 30 MB, three runs | 3.5, 3.6, 4.0 | 3.1, 3.3, 3.2 | 2.1, 1.8, 1.3 | 2.4, 2.1, 1.1 |

**Wrong guess.** The first build took twice as long up, and three times as long down. We blamed the hop to another thread for each rename, and the window of jobs, which took a wait for one's turn for a slow link. Both were changed, and it was still 11.6 s against 5.7, and 10.2 against 3.3.
`strace` then showed 4,007 syncs of the notes of requests for 4,000 files, where the old build had 817. Jobs shared a sync only if they happened to be ready together, and jobs that wake each other never are.
Now one sync runs on another thread, and the next serves all that came meanwhile. What the first two changes gain by themselves was not measured. The second was taken out again after these runs, since one long wait can at most halve the window.

Files that alternate between two rings go one for each round trip. That was not measured.

## What no order can satisfy

A file that is closed twice before it is sent is needed both before and after the files in between, and its first state is gone. It takes its last place, which is right for `latest`, and wrong for a log that each marker vouches for.
An atomic request would mend that in one ring, and not on the disk at the far end.

A writer that truncates and rewrites `latest` without pause had it delivered empty at times, since the disk had it so. We tried waiting up to 32 ms for its close, and keeping an earlier reading over an empty one.
With both, 6 of 6 stress runs still showed an empty file, so neither was kept. In those runs of 2,500 jobs, plain and private, no marker and no `latest` came before its output.

## A plain `sync` and `cp -r`

They [now keep the order too](order-in-every-copy.md). At first they kept the fault, as rsync does, for these reasons. They are how a whole tree is first saved. In a split project whose files were written by parallel jobs, the order would cut thousands of files a second to a few.
They also promise to go on after a file that fails. Their caller knows when they have ended, and `publish` is one step. A watch's first scan does pay that price, since a restart must not break the order.
