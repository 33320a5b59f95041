# Order and databases in every copy

**Decided:** `sync`, `cp -r` and a watch share one order (`order.rs`) and one line of turns. A database and its logs are one job (`database/`), which in Keel is one publication. In a watch, every closed file that has not arrived holds later changes back.
The code is in `crates/sync`. It ends [PU4a](bugs/PU4a.md), [PU3b](bugs/PU3b.md) and [PU3c](bugs/PU3c.md). The last sections say what is left, and why.

**Since then** [a pass is saved at once](one-pass-at-once.md), and the waves have gone.

## A database

No order of single saves is safe. Keel has `(db0, log0)` and the source `(db1, log1)`. Both mixed pairs are corrupt, and `db0` alone lacks rows.

| option | verdict |
|---|---|
| One run under rule X6 | A prefix applies, so a refused log still follows a saved database. |
| Delete the database first, and save it last | Safe, but a failure leaves none, and a sync with `--delete` passes that on. |
| Label each log with its database's root | Only our own downloads would check it, and not a mount or S3. |
| Save under other names, and move them at once | A move cannot delete, and the names count against the quota for good. |
| A publication | **Built.** Its "folder" is any prefix, so `lab/db` covers the logs, and the ring needs no change. Conditions are read after it has begun, and rule U2 guards them. |

A save of another name with that prefix ends the publication, so it is tried eight times, with the bytes already stored. A split inside the prefix fails it. A log that changes alone is a plain save, which keeps the cheap extension of a growing file. SQLite's `-shm` goes by itself, since the first opener makes it anew.

**Reading.** The database's stamp must be as it was listed, after all parts have been read. While that holds, a log only grows, so any start of it fits. A database that had no log when it was listed fails if it has changed and has one now.
A watch used to take a database whose log was not yet due, and now takes both.

**A disk** cannot rename two files at once. All drafts are fetched, and all names checked, before any changes. Old logs go first and new ones last, so a kill in between leaves a database with no log, and never with a wrong one. The next sync mends it.

`cp` has no listing of its destination. It looks only at files whose size is a multiple of 512, and asks for logs only if the header is a database's.

## A file that is left alone

| option | verdict |
|---|---|
| Save it as a conflict's copy, as a mount does | It does not help a bad name, and the marker's reader still opens the colleague's file. |
| Hold back only empty files | A manifest is a marker too. |
| Hold back all that is later | **Built for a watch.** It is the mount's rule for a refused file. |

A file that has changed only at the destination holds nothing, since its bytes did arrive. Nor does a link, or a folder that cannot be read, such as `lost+found`.
The price is that one conflict stops an instrument's later files until a person acts, and that any writer can stop a download with a name that no disk takes. The watch says so, and its lag grows.

## The rate

6,000 files of 2 kB in a demo's eight sites. The old and new development builds took turns on a very busy machine. Seconds, for three runs each:

| design | `sync` up | `cp -r` up | `sync` down | `cp -r` down |
|---|---|---|---|---|
| no order | 6.3, 5.2, 5.6 | 5.2, 5.0, 4.2 | 8.1, 3.6, 1.9 | 2.6, 2.4, 1.2 |
| one line for all | 8.3, 8.1, 9.4 | 5.8, 9.0, 11.2 | 5.2, 3.4, 2.5 | 2.9, 2.1, 1.8 |
| no order, a quarter of an hour later | 3.0, 2.5, 3.1 | 2.3, 2.1, 2.7 | 2.5, 2.4, 2.6 | 2.6, 2.5, 2.4 |
| **three waves up, one line down** | 2.3, 2.8, 2.5 | 2.6, 2.3, 2.7 | 2.4, 2.8, 2.0 | 2.0, 1.8, 1.9 |

**Wrong guess.** We took a watch's figures to show that a line costs nothing. Under load, a run of blocks with no saves came several times in each upload, and the client used two to three times the processor.
That fits one request overtaking the one that it names, so that all 1,024 behind it are refused. A leader's guaranteed lane is the likely cause, which was not traced. Watches and mounts must pay the same.

So a plain upload has three waves: the files with bytes, then the empty files and links, and then the 16 newest in line. That is at most two more round trips in one ring, and 17 across rings. `NEWEST` is the switch.
An empty output can therefore follow a manifest, unless that is among the newest.

Not timed: large files, split projects, and a first download of files with several versions, each of which now costs a read of its history.

**A fault that a test found.** With a line, a user's own link could follow another author's, whose check must see it. A watch had that fault already. Others' links now come last in both.

## What is left

Each row has two histories that give Keel the same evidence, and need opposite orders.

| id | one history | the other | the evidence |
|---|---|---|---|
| PU3a | `out`; `done`; a line more in `out` | "running" in `status`; `out`; "done" in `status` | Notices for A, B and A. A's first bytes are gone. |
| ND5 | `out`; `done`; `chmod out`; a third file | `tmp`; `out`; `mv tmp status`; a third file | A's times of modification and change lie on both sides of B's. The folder's is later than all. |
| ND7 | a small output, and a large manifest | a large output, and a small manifest | All times are in one tick. Inodes are reused, so they prove nothing. |
| ND6b | a job closes `out` while its child has a copy | a job keeps its log open | Linux sends a watch no notice of the first close, and no notice names a process. |
| ND4 | a refused `out`; `done`; a small `out` | a refused `status`; `out`; a small `status` | The mount has A, B and A, and cannot save the first. |
| FM9 | see [its entry](bugs/FM9.md) | | |
| NC4 | a handler closes a whole file | a wrapper is unwound, and closes a part | Both call `close` inside the file's block, during an exception. Only the block's end tells them apart, and that is after `close` has returned. |

So no order of single changes mends the first five. **Committing the doubtful files in one block would mend them in Keel,** within one ring. That was not built, so they are not proved incurable there. Across rings, and on the disk of a download, no such step exists.

Two more are trade-offs, and no proofs:

- **PU3d.** A plain command goes on after a conflict or a bad name. Otherwise one unreadable old file would stop a backup of a million, and its caller gets the exit code. Setting `is_needed` and `missing` for it too would end that.
- **PU3e.** See the rate, above. Within a ring it ends once a leader keeps a run together. Across rings a change can follow another only by waiting for its certificate, and nothing tells which of 10,000 files are markers.

Also known from the code alone: a plain command lists once, so a job that ends during the listing may have its marker listed and not its output. And files that a watch holds back in a doubt hold nothing else back.
