# CO29: a survivor that lagged deleted the last readable version of a file

**State:** fixed. [Rule F10](../older-bytes.md) has since replaced this fix and its tests.

## How it showed

A model, testing the core, stopped one member, saved a file again, and lost the other three. `recover` went on from a secondary's state, which had no bytes for the later version. The survivor's own had expired in that state, and was collected.

## Cause

Replaced versions were set aside only by a fenced member without its voting key, which stood for a restored disk. A member that was merely off has its key.

## Fix

The chunks part tells the replica when a copy goes on without some content. If it does so while the member is fenced, or across a recovery that may have lost saves, the replaced versions are set aside too.

## Cost

In such a recovery a member sets aside every file that was replaced or deleted while it was away, and not only those without bytes.

## Tests

`a_lagging_survivor_sets_its_version_aside_only_if_the_later_one_has_no_bytes` in `sim/tests/seats/set_aside.rs`. Planted bug: `f6-a-lagging-survivor-drops-the-last-bytes`.

## What else was weighed

Every fenced member that copies could set them aside. A recovery that lost nothing would then keep expired and erased versions, and call the operator for nothing.
