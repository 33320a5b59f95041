# MO2: a copy has a marker, and neither its output nor that output's `.gz`

**State:** fixed

**Found by:** a model, testing [one moment](../one-moment.md).

## Cause

The output came after one reading had passed its folder, and was compressed before the next got there. So no reading had it, and its `.gz` was later than the cut.

## Fix

At the end of a reading, the folders that have changed are *swept*: read again, until none changes. New names join the reading, with their bytes if they are small, and names that have gone leave it. The cut is then, so the reading has just the names of that moment.
If they do not rest in 16 sweeps, the cut holds only if they have lost no name. Otherwise the sweeps go on for a second, the folder is read again, and in the end the command fails.
A name counts as gone only if a lookup misses it too: an older test showed that a sweep on Btrfs drops one that is replaced without pause.

**Two cures that failed,** on a busy machine. We first noted the new names, and read again if one had gone. One always had, so the sixth reading was taken, and the script showed the bug in 2 of 2 copies. We then added the new names in eight sweeps at most, and went on whether or not they had rested. It showed in 2 of 11.

## Tests

`local::still::tests::an_output_that_comes_and_goes_between_two_readings_is_missed_by_no_marker`.
