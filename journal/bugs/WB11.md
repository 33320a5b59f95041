# WB11: restoring a folder brings back what had been deleted or renamed before

**State:** open

## How it showed

A model found it, in a browser. One file of a folder was renamed and another deleted. The folder was later deleted and restored, and then had both names and the discarded file. Every moved file is also listed as deleted, and a deleted folder with only empty folders is not.

## Cause

`plan_restore` in `web/src/folders.rs` takes every deleted name below the folder, as its question says. It knows no moment.

## Fix

None has been tried. The site could restore the folder as it was before its last delete, as `keel restore --at` does.

## Tests

`audit/bugs/WB11.sh`, which is expected to fail. It shows only the restore.
