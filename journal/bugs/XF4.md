# XF4: `restore --version` brought back a spent journal

**State:** fixed

## How it showed

A model found it, trying to break the fix of [VF1](VF1.md). SQLite then undid that version's commit. No release has this.

## Cause

In a mount, SQLite saves the database and then deletes its journal. So each committed version has a hot journal at its first moment.

## Fix

That fix is undone: see [VF5](VF5.md).

## Tests

None of its own: the code is gone, and the finder's script was run again.
