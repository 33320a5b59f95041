# FC39: `diff` hides the top folder's permissions, which `publish` then changes

**State:** open

## How it showed

A model found it, trying to break [CL65](CL65.md)'s fix, which leaves the top out.

## Cause

`cp -r` and `sync` leave an existing top its own permissions, and `publish` does not.

## Fix

None was built. Showing the top would print a line after most copies into an existing folder.

## Cost

None.

## Tests

`audit/bugs/FC39.sh`.
