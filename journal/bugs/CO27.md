# CO27: `publish` to a file's name made a tree that could not be downloaded

**State:** fixed

## How it showed

A model, testing the core, found it.

## Cause

That of [RV9](RV9.md).

## Fix

`publish` refuses a destination that is a file, or is below one.

## Cost

See RV9.

## Tests

`folders::copies::no_restore_move_or_copy_of_a_folder_gives_a_file_and_a_folder_one_name`.
