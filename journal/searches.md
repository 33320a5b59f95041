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
