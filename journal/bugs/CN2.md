# CN2: copies of different files into one subfolder failed with a false conflict

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

Beside jobs that each copied one file, a copy of 2,000 files tried seven times, and exited with 4.

## Cause

Each copy saved the subfolder's marker again, in its bundle. A bundle is refused if any of its names has a newer version.

## Fix

In a bundle, a marker that has no condition is saved only if it is absent. One that was there is replaced after the bundle. So a new, empty folder still appears with the rest.

## Cost

One more round trip if any subfolder was there. Its mode and time change just after its files. Copies that all replace one *file* still overtake each other.

## Tests

`copies_into_one_folder_share_no_name_in_their_bundles`, in `cli/tests/cluster/sync/passes.rs`.
