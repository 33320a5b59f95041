# RT5: `get` could write two names to one file, or replace a file with unsynced bytes

**State:** fixed

## How it showed

Both were leads of models that tested disks. The first was seen once, on exFAT.

## Cause

`get` compared no names, and synced nothing.

## Fix

If two targets differ only in case, in Unicode's form or in final dots, `get` asks the disk whether they are one, and then fetches nothing. It syncs each file before it gives it its name.

## Cost

One `fsync` for each file.

## Tests

`test_a_download_never_writes_two_names_to_one_file`, which imitates such a disk, and `test_a_download_is_on_the_disk_before_it_replaces_a_file`, in `python/tests/test_paths.py`.
