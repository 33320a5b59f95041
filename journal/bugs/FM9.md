# FM9: one file that the quota refuses stops renames in the whole mount

**State:** open, and no fix that keeps MT22's rule is known

**Found by:** a model, testing the mount's fixes.

## How it showed

`sed -i` of 4 bytes failed with `EDQUOT`, while a large file elsewhere was refused.

## Cause

Since the fix of [MT22](MT22.md), no rename is saved ahead of a file that was closed before it.

## Fix

None. The calls are the same as those of `simulate > data; mv state/running state/done`, where the rename must fail. Limiting the rule to one process, or to one folder, would let that script announce data that Keel lacks. Holding the rename back with the file would let two sites both win it.

Exempting a rename whose own process wrote its source, as `sed -i` does, was weighed too. `simulate > data; sed -i s/running/done/ notes/state` makes just the calls of this report, from the same processes, and Git writes its branch in that way. So no mount can let this rename through and keep MT22's rule. The manual gives the rule, the error is true, and nothing is lost. On a local disk, a file that has filled the quota fails `sed -i` too.

## Cost

Since the fix of [PU1](PU1.md), every later change waits, and not only a rename. Removing the refused file lets them go on, and so does `keel pending --skip-refused`.

## Tests

`audit/bugs/FM9.sh` shows it.
