# MT21a: `keel pending --copy-to` left out a pending `chmod` with no word

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

It listed nothing, and said how to remove the journal.

## Cause

A change with no bytes of its own was passed over.

## Fix

Each removal, unfinished move, and change of a mode or time is named, with its values.

## Cost

None.

## Tests

`copying_pending_files_out_names_each_change_that_has_no_bytes` in `cli/tests/cluster/mounted.rs`, with a planted bug.
