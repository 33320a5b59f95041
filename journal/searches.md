# Searches for lost data and wrong answers

**Decided:** every fix is given to a model that did not write it, which tries to break it on the real programs. This page counts what each search found. It still holds.

## On 00a1d654

Each took about an hour, after a list of some 180 known bugs had been made.

| part | ids | finds | of them, losses or wrong answers |
|---|---|---|---|
| the core, with a checked record | CO10 to CO15 | 6 | 4 |
| clients and connectors | CL1 to CL19 | 19 | 3 |
| the operator's tools | OP17 to OP31 | 15 | 4 |

The record had 183,390 operations and 129 random faults, and showed nothing. Every find came from reading the code, and most from a recovery together with another feature.

Of the leads that were tried, these were ruled out: a lost lease that lets a rotted file be copied, `NoRing` during a split, and wrong permissions that set an index aside.

## On the fixes

Each took up to half an hour.

| fixes | ids | finds | of them, caused by a fix |
|---|---|---|---|
| commands, sync and Python | FC1 to FC13 | 13 | 8 |
| the mount | FM1 to FM11 | 11 | 6 |
| S3 and the site | FG1 to FG6 | 6 | 5 |
| names, the past and keys | FN1 to FN7 | 7 | 6 |
| the store, and who counts as healthy | FS1 to FS5 | 5 | 0 |
| recoveries and layouts | FR1 to FR6 | 6 | 3 |

So a fix that passes its test and its script is far from done. Three kinds of mistake came back:

- **A cost in the journal was a bug.** FC2, FG3 and FN2 had each been written down as the price of a fix.
- **A test was fitted to the fix,** and so hid what it broke: FG3 and FG4.
- **A repair skipped the checks of the order that it repeats:** FR1 and FR3.

The fixes of those finds were tried in turn, for a quarter of an hour each. That gave FD1 to FD7 in the commands and Python, and FE1 to FE5 in the mount and recoveries. Nobody tried the fixes of the FN finds, FD2 or FE5.

## On d63c7fc9

| part | ids | finds | of them, losses or wrong answers |
|---|---|---|---|
| the core, with a checked record | CO16, CO17 | 2 | 1 |
| that search's leads, on 76c0db86 | CO19 to CO23 | 5 | 0 |
| clients and connectors | CL20 to CL34 | 15 | 10 |
| the operator's tools | OP32 to OP41 | 10 | 2 |

The records had 168,610 operations, 58 faults and 15 recoveries that lost saves. CO17 is the first find that came from a record. Thirteen of the clients' finds were in Python.

These leads were ruled out: a primary that exits beside silent connections, and a paused leader that slows large saves. One lossy run's 1,138 flags were its checker's, on logs that a crashed server could not give.

## On the fixes that followed

| fixes | ids | finds | of them, caused by a fix |
|---|---|---|---|
| names, snapshots and gateways | FN8 to FN12, FG7, FG8 | 7 | 4 |
| Python and keys | FP1 to FP11, FK1, FK2 | 13 | 6 |
| the mount | FM12 to FM20 | 9 | 4 |
| the store, and who counts as healthy | FS6 to FS10 | 5 | 1 |
| recoveries and seats | FR7 to FR14 | 8 | 4 |
| commands and sync | FC14 to FC27 | 14 | 5 |

Most of the others were a second way into the same bug: a list in place of a name, a rename in place of a save, a project from before the upgrade.
Two rules of Python cannot be kept whole from inside the package. It cannot always tell why a file is closed (FD1a, CL26a), nor see what fsspec's caches and mappers do without it (FP5, CL9).

Most fixes of those finds were tried in turn, for 20 minutes. That gave FT1 to FT7 and FU1 to FU4, of which fixes had caused eight. Nobody tried the fixes of those, or of FC15, FC17 to FC27, FG7, FR10b, FR13 and the stalls.

These leads are left, all from reading:

- A server that has lost its state copies out unrelated chunks too, which may crowd out dropped saves (OP12a).
- A fork by old disks, together with a read error, may set too little aside (`Dropped::of`).
- Without a lease, a sync trusts a stamp after an hour, so a direct write that stalls for longer gets through (XC1a).
- A watch misses a second move by `ln` and `rm` (FC18). Without udev, two NTFS disks on one device look alike (FC22).
- At the limit of rotations, a revoked administrator's key still counts towards orders (FR14).
- `verify --local` ignores the top folder's mode, and an S3 put drops a file's.
- A compressed append through pandas still repeats the byte order mark.

## On 30d0e7b7

| part | ids | finds | of them, losses or wrong answers |
|---|---|---|---|
| the core, with a checked record | CO24 to CO33 | 10 | 4 |
| clients and connectors | CL35 to CL50 | 16 | 4 |
| the operator's tools | OP43 to OP49 | 7 | 2 |
| the fixers, from leads and new tests | MT23 to MT25, RT1 to RT6, FC18a, TR2a, TR5a, PC15 | 13 | not ranked |
| 10,000 seeds of the simulator | K117 | 1 | 0 |

The records had 169,580 operations, 82 faults and five recoveries that lost saves. At half of the peak, 1,022,307 operations with five faults kept every promise of safety. That run was starved, so it cannot judge P31. All six losses in the servers took a recovery that loses saves.

Of the seeds, six failed, and none lost data. Four have K110's message, and were not traced: 12000828, 12001953, 12003783 and 12300569. In 12000927 one liar led three rings in turn, and the check allows for one turn. The seeds count from 12000000 (4,000 of `any`), and from each next 100,000 for 1,500 `forgeries`, `handovers`, `full-disks` and `disasters`.

These leads were not shown when they were run: a crowd that uses up a server's descriptors, read errors in `Kept::lease` and `copy_some`, a save in a sweep's own batch, the collector beside moves and splits, a listing in a mount during a publication, and a lagging server's word on a name.

## On the third set of fixes

| fixes | ids | finds | of them, caused by a fix |
|---|---|---|---|
| the mount, S3, the site and `keel run` | FM21 to FM26, FG9, FG10 | 8 | 5 |
| Python | FP12 to FP21 | 10 | 4 |
| commands and sync | FC28 to FC32 | 5 | 3 |
| the servers | FS11 to FS13 | 3 | 0 |
| recoveries | FR15 to FR21 | 7 | 2 |
| the fixes of some of those, and of CO26 and CO33 | FT8 to FT13 | 6 | 3 |

The fixes of CL10 and CL11 were taken back, and so were parts of those of CL22a, CL26a and FT5. Each had traded one bug for a worse one, or for a promise.

These leads are left:

- Since CO4's fix, small files can fill a disk so far that uploads still fail six minutes after most are deleted. That was seen twice.
- `recall_removed_servers` ignores all of `--lost` if one name is unknown. `finish_recoveries` succeeds though content is missing, if the ring ever had a recovery that lost saves.
- A retired key's own `rotate` should defeat rule O5. A fast clock could keep an introduced address in force.
- A member that takes a state under rule R6 may replace a last copy. The recovery of a lost parent beside a living child failed once.
- Backups that are copied over existing folders restored nothing, once.
- `mv` or `restore` of a version with no mode widens the file that it replaces. `mv -r` of a whole project moves a live lock.
- Before `accept-loss`, a repeated `CompleteMultipartUpload` gets 503. Without a quorum, a gateway or a mount with `--max-stale` cannot tell that bytes are lost (CL49).
- In Python, `mv("d/*", "d/s/")` moves `s` into itself, `blockcache::` cannot read, and UTF-16 under bz2 or zstd has no byte order mark.
- A killed `project create --recovery-key` may leave a second recovery key.

## On abf0945c

Interruptions cost each search about half of its hour, so the fall in finds proves little.

| part | ids | finds | of them, losses or wrong answers |
|---|---|---|---|
| the core, with a checked record | CO34, CO35 | 2 | 0 |
| clients and connectors | CL51 to CL54 | 4 | 1 |
| the operator's tools | OP52 | 1 | 0 |
| two of the leads above | FS14, FS15 | 2 | 0 |
| the mount's next fixes | FM27 to FM30 | 4 | 1 |
| the commands' next fixes | FC33 to FC35 | 3 | 0 |
| Python's next fixes | FP22 to FP24 | 3 | 3 |

The record had 176,544 operations, 48 power cuts and 29 recoveries, with rings of seven and lying secondaries. It kept P2 to P4, P9, P10, P15, P16, P19, P20, P22, P23, P25 to P29, P121 and P122. Its checker judged no other promise, and was not tried on doctored records.

`mv` gives a file its own mode, as on a disk, so that lead is no bug. These are new:

- A secondary that is cut off still served a removed snapshot, once.
- A copy that began before a fence may keep `recover` from ending ([FS15](bugs/FS15.md)). `set_aside::join` may remove a finished copy if another project has the same content.
- A killed `split --at` exits with 2 when it is run again, if it had applied.
- Two mounts of one profile left a conflict's copy of a link. A mount's journal may fail where a folder cannot be synced.
- In an outage, fsspec's `reference://` mapper leaves keys out, and its `generic` file system says that a file is none.
- `keel rm FOLDER/` deletes only the marker, and `keel diff` ignores empty folders.

## On 99e84ac1

| part | ids | finds | of them, losses or wrong answers |
|---|---|---|---|
| the core, with a checked record | CO36 to CO42 | 7 | 2 |
| clients and connectors | CL55 to CL67 | 13 | 2 |
| the operator's tools | OP53 to OP61 | 9 | 2 |
| the commands' next fixes | FC36 to FC43 | 8 | 0 |
| Python's next fixes | FP25 to FP34 | 10 | 4 |
| the recoveries' next fixes | FR22, FR23 | 2 | 1 |

Twelve of the last twenty were caused by those fixes, and the fixes of CL26c, CL55, CL57 and OP44b were taken back. Nobody has tried to break those of CO37, CO39, CO40, OP60, FP29, FC36, FC38 or FC40 to FC43, or the last forms of CL62's and CL66's. The last change to `kept_model.rs` has had no second reader. These leads are new:

- A set-aside folder's lists have no limit, so they can still fill a nearly full small disk. `keel status` mentions no unfinished folder.
- A secondary that was killed 4 s after a `rotate` followed the retired keys' chain, once. A retired key's own `rotate` may defeat rule O5.
- With 1,000 versions that lack bytes, the first `recover` gave up, and the second succeeded.
- After a kill and a reboot, `keel pending` may remove an empty journal without asking about losses.
- A bulk delete of a key with a control character deletes it and answers 500. `keel cp - ADDRESS` with a closed input saves an empty version.

## What the fixes cost

Medians of three runs each, in turn, on 32 otherwise idle cores. The mount's are from `FILES=3000 lab/mount.sh loader tree`.

| | 00a1d654 | 462f006d |
|---|---|---|
| a mount: eight processes read 6,000 files | 0.96 s | 1.56 s |
| `diff -r` of them | 1.95 s | 6.69 s |
| `tar x`, `tar d` and `rm -r` of 3,000 | 2.81, 0.92 and 1.76 s | 3.21, 3.18 and 3.96 s |
| `keel cp -r` fetches the 6,000 | 1.26 s | 3.43 s (1.40 to 3.83) |
| `keel cp -r` saves 10,000 files of 4 KiB in the demo | 1.74 s | 2.02 s |
| 100 copies by pyarrow in the demo | 1.59 s | 1.66 s |
| the peak, with its data on a disk: a save's median excess | 73 ms (62 to 91) | 86 ms (66 to 98) |
| and a plain read's median | 12.2 ms | 11.6 ms |

The mount pays because the kernel keeps no names (MT3). The slower fetch is probably no cost: in the runs below, both commits were fast only in the machine's first run. The demo has no distances, so it hides the round trip that a write of pyarrow now adds.

The same method, for the next fixes. Only the renames, and `tar` in one large folder, are clearly slower.

| | d63c7fc9 | a65d1148 |
|---|---|---|
| a mount: eight processes read 6,000 files | 1.68 s | 1.67 s |
| `diff -r` of them | 6.22 s | 7.08 s |
| `tar x`, `tar d` and `rm -r` of 3,000 | 2.98, 2.71 and 3.58 s | 3.15, 2.86 and 3.90 s |
| `tar x` and `tar d` of 3,000 in one folder | 2.78 and 3.00 s | 3.23 and 3.41 s |
| `mv` of their folder | 1.23 s | 1.63 s |
| `keel cp -r` saves 10,000 files of 4 KiB in the demo | 1.52 s | 1.48 s |
| 200 saves from a pipe in the demo | 4.48 s | 4.64 s |
| the peak: saves a second, and the primaries' cores | 4,647 and 9.2 | 4,645 and 9.5 |

A file's rename in a mount has since gained two updates (FM10a), which nobody has measured.

And for the third set. Only single saves are clearly slower, most likely by FC21's fresh read.

| | 30d0e7b7 | ccd2d235 |
|---|---|---|
| ten of `keel cp FILE`, with the lab's distances | 1.78 s | 2.97 s |
| 200 of those in the demo | 5.39 s | 5.90 s |
| 300 puts and 300 gets through S3 in the demo | 2.68 and 4.80 s | 2.79 and 4.80 s |
| `keel cp -r` of 10,000 files in the demo, up and down | 2.27 and 4.39 s | 2.37 and 4.46 s |
| a mount: eight processes read 6,000 files | 2.16 s | 2.02 s |
| `tar x`, `tar d` and `rm -r` of 3,000 | 4.22, 3.84 and 5.01 s | 4.21, 3.82 and 4.67 s |

And for the last two sets, all in the demo. Only a snapshot's mount is clearly slower, by CL54's read at each `open`.

| | abf0945c | 6f6c3723 |
|---|---|---|
| `keel cp -r` of 3,000 files, up and down | 1.05 and 0.85 s | 1.03 and 0.76 s |
| `diff -r` of them in a mount | 3.84 s | 3.41 s |
| and in a snapshot's mount | 1.28 s | 3.12 s |
| 50 saves that a split project's quota refuses | 22.3 s | 23.2 s |
| 300 saves from Python | 4.02 s | 3.68 s |
