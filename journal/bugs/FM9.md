# FM9: one file that the quota refuses stops renames in the whole mount

**State:** open

**Found by:** a model, testing the mount's fixes.

## How it showed

`sed -i` of 4 bytes failed with `EDQUOT`, while a large file elsewhere was refused.

## Cause

Since the fix of [MT22](MT22.md), no rename is saved ahead of a file that was closed before it.

## Fix

None. The calls are the same as those of `simulate > data; mv state/running state/done`, where the rename must fail. Limiting the rule to one process, or to one folder, would let that script announce data that Keel lacks. Holding the rename back with the file would let two sites both win it.

## Cost

Removing the refused file lets renames go on.

## Tests

`audit/bugs/FM9.sh` shows it.
