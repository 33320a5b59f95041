# FU2: after a restore, a renamed folder crowded out an edited file's only bytes

**State:** fixed

## How it showed

A model found it, trying to break the fix of [FR7](FR7.md).

## Cause

That fix sets aside moved files too, and the room went to whatever came first by name.

## Fix

Files that were saved again come first, and those that were only moved or deleted come last.

## Cost

The state is read three times. A renamed folder is still copied, into up to half of the free room.

## Tests

`a_restore_keeps_the_backups_version_with_its_labels_and_what_only_a_cache_has` checks the order.
