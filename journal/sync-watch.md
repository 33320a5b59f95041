# A sync that goes on

## The problem

An instrument appended 200 kB a second to a file of 50 MB while `keel sync` ran in a loop. No version of that file was ever saved: each try ended in "it changed while it was being read".
A consumer could only poll, and each poll listed everything, at 2.3 s of processor time for 50,000 files.

`sync` has many rules that protect a last copy, and each came from a bug. So the aim was a watch that adds no second way to decide on a name.

## Options

| design | cost of one change | verdict |
|---|---|---|
| Run the whole sync after each notice | 2.3 s for 50,000 files | Simple, and misses the target by far at a million. |
| A separate engine that copies or deletes each reported name | one save | It would repeat the judge, the doubts and the kept files, or lack them. |
| The same plan, on listings of a part (*scope*) | one save, and one fresh read | **Built.** |

For the side in Keel, a scope could be listed by asking the servers for each name, or from a copy in memory that the feed keeps current. Asking needs two reads for a name (it may be a file or a folder), and one more for each folder above it.
The copy needs none, and a scan then costs the servers nothing. It costs memory, but the record is in memory already. Only the copy was built.

## What makes a partial plan right

A scope has whole subtrees, and the entries of the folders on the way to them. Three cases needed more, and each widens the scope:

- A folder on the way that the source lacks would be judged empty, though most of it was not listed. It becomes a subtree.
- A destination that is missing altogether is filled from scratch, so that is a scan.
- A disk that ignores case finds a file under both spellings when asked by name. After `mv A a` the plan would keep `a` and delete `A`, which are one file. Two spellings in one scope make it a scan.

A doubt ("this deletes most of the folder") stops a whole sync. In a watch that would stop an instrument's new data for as long as nobody looks, so there it holds back only the deletes and the files that go back in time.
An `rm -r` could slip under the doubt in many small rounds, so local removals wait until they have ended for a second. Deletes in Keel do not wait, so a slow `keel rm -r` is carried over piece by piece. Those files are all in the history.

## Growing files

The file is read up to the size that it had at first. If it has been touched since, or was written too lately for its stamp to show a write, the same bytes are read again and their hash is compared.
The cheaper way was to join the last version's chunks to the new tail, and never read the start again. It was not built: HDF5 and many cameras rewrite a header as they append, and the version would be a file that never existed.
The price is two readings for each save, so a large file rests for a second for each 100 MB.

One timer serves both for "quiet" and for "every so often". A file is sent when it is closed, or 5 s after its first unsent write. A first draft had two, and with equal defaults they were the same rule.

A save whose answer is lost, in an outage or a kill, leaves a version that the record lacks. For a plain sync that is a rare false conflict. For a file that is saved every 5 s it is likely, and would end the file's protection.
A label on the version was rejected, since `restore` and copies keep labels. The rule is now that a watch may replace a version that is longer than the recorded one and is a start of the local file. No byte can be lost by that, whoever saved it.

That was judged enough, and it was not. The model-made check of the promises killed a watch five times, and five of its eight files that were rewritten, and not appended to, were then in conflict with the watch's own saves for good.
So a watch now writes each request's id beside its record before it sends it, and takes a version with that id for its own. That file is not synced, which would cost each save a flush. So the rule above stays, for power cuts.

A download copies the old local file into its draft. The code that resumes downloads then keeps the chunks that match.

## What the measurement found

The first run with a million files took **19 GB** before it had saved them, and was stopped. That was old, and `cp -r`, `rm -r` and `restore -r` had it too: the state of every file's job was made at the start. Jobs are now made as their turn comes, and a finished one drops its proof.
The two were not measured apart. With 100,000 files the peak is now 420 MB, of which about 200 are there with 2,000 files too.

`lab/follow.py`, one run each, a development build on a crowded machine, in seconds:

| | 2,000 old files, simulated wide area | 100,000, no delays | a million, simulated wide area |
|---|---|---|---|
| a byte of the growing file, until a watcher elsewhere has it: the most | 6.2 | 6.0 | **17.1** |
| a frame, from its close to the far disk: median, p99 | 0.96, 1.47 | 0.29, 1.81 | 2.35, **15.3** |
| idle, share of a core: up, down, `keel watch` | 0.2%, 0.4%, 0.4% | 0.2%, 0.45%, 0.4% | 0.25%, 0.55%, 0.5% |

At a million, the uploading watch took 2.7 GB, and a snapshot 0.28 s. The script also timed a frame from the watch's report of its save, which came out negative, since a round reports at its end. It now times single `keel cp`s for that.

**The stall of 16 s** came just after the first scan. The watch's copy of the side in Keel learns of the watch's own saves from the feed, and it read the feed only when a round began. So the second round first read a million changes.
Now the feed is read beside the round, once a second. Putting each save straight into the copy was the other way, but the feed would still have had to pass those saves.

| one run each, simulated wide area | 200,000, before | after | a million, before | after |
|---|---|---|---|---|
| a frame, from its close to the far disk: p99 | 3.17 | 1.71 | 15.3 | 1.49 |
| a byte of the growing file: the most | 6.4 | 6.4 | 17.1 | 6.5 |
| a file, from the end of its `cp` to a watcher elsewhere: the most of 100 | 0.43 | 0.42 | | 0.43 |

No test shows this, since it changes only a time. `lab/follow.py` does. A later scan still holds up the rounds for as long as it takes, which by default is once in 300 times that long, or once an hour. These runs were too short to meet one.

A frame waits for the round before it, then for a fresh read, and then for its own save. Rounds that overlap would about halve that, and would also keep a huge file from delaying small ones. They need a record that two plans can share, and were not tried.

## Wrong guesses

A round was thought to need no memory of the last. A model-made review showed that held deletes then go through a round later, when new files outnumber them or the failed copy is out of the scope. `held.rs` now remembers both.

A guard turned any name with `..` into a scan, for fear that a partial listing would look outside the folder. Its planted bug was not caught, because the walk skips such parts anyway. The guard only let a hostile name cause endless scans, and is gone.
The other three planted bugs were caught.
