# FN6: after a recovery that lost nothing, `sync` stopped following files with a short history

**State:** fixed

## How it showed

A model, trying to break the fix of [CL5](CL5.md), found it. Each sync said that Keel had lost a save, and deleted nothing.

## Cause

That fix doubted every change of era, unless the history still showed the recorded version.

## Fix

The ring's epoch chain says whether any recovery since the recorded era began with a provisional epoch. If none did, numbers are compared as within one era.

## Cost

None.

## Tests

`sync::last_copy::a_recovery_that_lost_nothing_casts_no_doubt`.
