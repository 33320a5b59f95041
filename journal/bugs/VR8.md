# VR8: after a restore, a leaver rejoins the group at the lab's other site

**State:** open

## How it showed

A model found it. Max and Eve enrolled after the backup, and were removed. After the restore they joined at the lab's other site, and read the group's files.

## Cause

The fix of [UR4](UR4.md) goes only by the site's own `people/`. The manager's note is then overtaken by the new membership, and `accept-loss` drops it with no word.

## Fix

None was tried. The cure is the mark in the catalog that UR4 names, which needs a level. `accept-loss` could at least name a removed member who is back.

## Tests

`audit/bugs/VR8.py`, which is expected to fail.
