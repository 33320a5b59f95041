# DS2a: a sync to the top of a split project appears in steps, though its files are in one ring

**State:** open

## How it showed

It is what the fix of [DS2](DS2.md) left, as a model saw in [a second reading](../second-reading-of-level-4.md). The command now says so, but P490 excepts only an upload that spans two rings. The order is then that of [ND5a](ND5a.md).

## Cause

A bundle lies at its folder's place among the paths, so all of that folder must be in one ring.

## Fix

None has been tried. A bundle would need a range of names in place of a folder, at a new level.

## Tests

`audit/bugs/DS2a.sh`, which is expected to fail.
