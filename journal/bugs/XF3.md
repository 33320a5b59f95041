# XF3: `restore --at` deleted a database's log for good, if its past had expired

**State:** fixed

## How it showed

A model found it, trying to break the fix of [VF1](VF1.md). With no old versions kept, the commits were lost. No release has this.

## Cause

It took a version that is no longer known for one that was absent, and asked nobody.

## Fix

That fix is undone: see [VF5](VF5.md).

## Tests

None of its own: the code is gone, and the finder's script was run again.
