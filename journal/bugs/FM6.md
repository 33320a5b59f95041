# FM6: renaming a new folder needed twice its size in quota

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

The rename failed with `EDQUOT`, or with `EXDEV` in a split project.

## Cause

The fix of MT5 saved the files under their old names first.

## Fix

That of [FM5](FM5.md): nothing is saved under the old name.

## Cost

See FM5.

## Tests

FM5's test checks that Keel never has the old name.
