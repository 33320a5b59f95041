# CL30: `keel://` dropped a name's final slash

**State:** fixed

## How it showed

A model found it, testing the Python package. `put_file` to `into/` saved the file `into`, and `d/` was read with the bytes of `d`.

## Cause

fsspec's `_strip_protocol` removes it.

## Fix

A call on one file keeps the slash, and a save to such a name raises `IsADirectoryError`.

## Cost

`file/` no longer names `file`.

## Tests

`test_a_name_with_a_final_slash_is_never_the_file_without_it`, in `python/tests/test_paths.py`.
