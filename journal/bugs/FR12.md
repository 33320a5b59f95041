# FR12: private versions with the same bytes overwrote each other when they were set aside

**State:** fixed. A model found it, trying to break the fixes of recovery.

## How it showed

Six versions left three `.private` files, so some showed another version's labels.

## Cause

The file was named by its content alone.

## Fix

It is named by the hash of the version's line in `versions.tsv`, and that line gives the name.

## Tests

`the_author_decrypts_a_private_file_that_was_set_aside_with_its_labels`, in `cli/tests/cluster/set_aside.rs`.
