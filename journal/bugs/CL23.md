# CL23: `fs.put` of a folder uploaded the user's key

**State:** fixed

## How it showed

A model found it, testing the Python package.

## Cause

[CM7](CM7.md) was fixed in the command's listing, and `put` used fsspec's.

## Fix

`put` lists the folder itself, in `_local.py`, and asks the command's own test of each name. It warns of what it leaves out.

## Cost

One more open for each file.

## Tests

`test_put_of_a_folder_leaves_out_the_users_key`, in `python/tests/test_paths.py`.
