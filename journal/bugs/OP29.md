# OP29: `recover` denied a loss while its survivors were still fetching content

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

One member had missed a large save, and another had been admitted again with an empty disk. The other two were lost before either had fetched the file. The plan said "nothing saved is lost".

## Cause

The plan counted witnesses of the state, as in [CO7](CO7.md), and never asked about content.

## Fix

The plan denies a loss only if a member that is left has counted all its content in this epoch. Otherwise it says that bytes may be lost.

Members count nothing after a start until they are in touch, so that alone would warn after every power cut. If f+1 such members have had their seats and keys since the founding, the plan instead says that nothing is lost unless content has gone from their disks.

## Cost

A warning that may be needless, if the survivors have just restarted and one of them joined or took a new key at any time.

## Tests

`survivors_that_are_still_fetching_content_do_not_vouch_for_it` in `sim/tests/seats/witnesses.rs`. Planted bug: `f3-survivors-without-content-vouch-for-it`.
