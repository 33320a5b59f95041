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

One lead is left from it. After FR1's fix, the `drain` that the command advises had not ended in 100 s, and a new server refused an old one as unlisted. That was seen once.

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

The mount pays because the kernel keeps no names (MT3). Nobody has traced the slower fetch. The demo has no distances, so it hides the round trip that a write of pyarrow now adds.
