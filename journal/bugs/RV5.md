# RV5: `fs.mv` dropped folders' modes, and deleted empty folders

**State:** fixed

## How it showed

A model found it, following the causes of other bugs.

## Cause

Folders' markers were left out of the plan, and then deleted.

## Fix

`mv` and `copy` first give each new folder its source's marker, through the library's `Project::copy_folder`. A folder that exists keeps its own. `get` and `put` still carry the modes of files only.

## Cost

Two reads and a save for each folder.

## Tests

`test_a_folder_keeps_its_permissions_and_its_empty_folders`, in `python/tests/test_paths.py`.
