# CL37: Python left out a file that had a folder's name

**State:** fixed

## How it showed

A model found it, testing the clients and connectors. `find`, `du`, `get`, `copy` and `mv` passed over the file.

## Cause

`_find` kept one entry for each name, and the folder's marker came later.

## Fix

The name stands for the file, whose details say `also_a_folder`. `copy`, `mv` and a pattern of `rm` take both, and `get` refuses before it fetches anything.

## Cost

A recursive call makes one more lookup, beside its listing.

## Tests

`test_a_file_with_a_folders_name_is_not_left_out`, in `python/tests/test_paths.py`.
