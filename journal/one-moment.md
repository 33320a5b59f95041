# One moment

**Decided:** a plain `sync`, `cp -r` or `publish` copies its source as it was at one moment after the command began. A file that is no longer in that state when it is read makes the pass begin again.
**Status:** holds. It ends [PU3f](bugs/PU3f.md). **Code:** `sync/src/local/still.rs`, `sync/src/followed.rs`.

## The problem

[A bundle](one-pass-at-once.md) makes a pass appear at once. That is worth little if the pass itself is a mix of moments.

## The options

All but the last were weighed by reasoning.

| option | why not |
|---|---|
| Read again each folder whose time has moved, until none has | A file that is rewritten in place moves no folder's time. And a busy folder never rests. |
| Leave out whatever is later than the start | `out; done; chmod out` then loses `out`. It also compares this machine's clock with a file server's. |
| Look again just before publishing, and begin again if anything is new | With one log that grows, a long upload never ends. |
| Watch each folder first, as `--watch` does | The number of watches is limited, and NFS sends no notices. |
| **A cut by the disk's own times** | Built. |

## The rule

If nothing is under 2 s old, one reading is a moment. If two readings are the same, they are one too. Otherwise the *cut* is the latest change time in a reading, and the next reading begins a tick later. That has all that was closed by the cut and still exists. For [what has gone](bugs/MO2.md), the folders that changed behind a reading are swept before its cut.

| an entry that is later than the cut | |
|---|---|
| had no such name then | counts as absent |
| is small, and was in the last reading | goes as it was then. Up to 64 MiB of recent files and links are held in memory for that. |
| has bytes from before it, and a later name or mode | needs another reading. After six the command fails. |
| has gone | stays, since a removal can be a marker |

Any name that changes after a cut for the first time gets one more reading. One that changes every time is being rewritten, and holds nothing back, as in a watch.
A file that was not held, and differs when it is read, ends the bundle. The pass then begins again, up to four times, and that file is now among the recent ones.

**A fault that a test found.** On a busy machine `publish` once failed for a link that is replaced every 3 ms. Either it was replaced while it was read, or the last reading had a state of it that was not held. A link is now read through one descriptor, the last reading's recent files are held too, and `publish` begins again as the others do.

A source in several rings is completed by its feed, with a watch's code.

## What is left

- A file of over 1 MB, and a database, go as they are when they are read. To demand the listed state would stop each sync of a folder with a large log. So a manifest of that size that is rewritten during a pass can be ahead of it.
- The sixth reading is taken as it is. An output that was unfinished at the fifth, and is written again just after its cut, goes in the earlier state or not at all.
- Two rings are compared by their clocks.
