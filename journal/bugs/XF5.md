# XF5: a restore's own version came back with the later log

**State:** fixed

## How it showed

A model found it, trying to break the fix of [VF1](VF1.md). No release has this.

## Cause

A restore saved the database and then deleted the log, as in [XF4](XF4.md).

## Fix

That fix is undone: see [VF5](VF5.md).

## Tests

None of its own: the code is gone, and the finder's script was run again.
