# MT13: in a mount of an earlier time, one expired version made its whole folder unreadable

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

Reading any file beside the expired one failed with `EIO`.

## Cause

A folder's first lookup lists it, and returned the listing's error.

## Fix

If Keel refuses that listing, the one name is read. A listing still fails if a subfolder's marker has expired, since its mode would be a guess.

## Cost

Each new name in such a folder costs a listing that fails.

## Tests

`a_file_is_found_by_its_name_though_its_folder_cannot_be_listed` in `mount/src/tests/states.rs`.
