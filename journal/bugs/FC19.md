# FC19: a watch left a file and a folder of one name

**State:** fixed

## How it showed

A model, trying to break the fix of [CM11](CM11.md), found it. While an unrelated log was open, Keel had both `out` and `out/part`, and `cp -r` failed.

## Cause

The delete was postponed, and the copy that it was in the way of was not.

## Fix

A file that has become a folder is replaced at once, as an overwritten file is, and as it is without `--delete`. To hold the folder back would leave new work unsaved for as long as any file is being rewritten.

A folder that has become a file may have been moved, with many files. So there the new file waits, and is planned again with the deletes.

## Cost

That one file waits up to `--every`.

## Tests

`sync::watching::no_name_is_both_a_file_and_a_folder_while_deletes_wait`. Planted: `a-file-is-saved-beside-its-folder`.
