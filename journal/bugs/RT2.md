# RT2: Python, the Rust library and a race gave a file a folder's name

**State:** fixed. A model found it.

## How it showed

`fs.put` of a file `x` into a folder that had a folder `x` saved both, and no disk could then hold a download. Two sites that made a file and a folder of one name at once both succeeded, 8 times of 8.

## Cause

Each interface read first, or did not. No read can close the race.

## Fix

The ring refuses the later update (rules X8 and X9), and the library asks for that on every save, move and publication. See [Guards](../guards.md).

## Cost

One lookup for each save, in the leaf that it changes. A mount's saves are exempt, since its program has long been told that they are written. The mount reports such a pair, as it did.

## Tests

`test_no_file_has_a_folders_name` in `python/tests/test_interfaces.py`, `cli/tests/cluster/clashes.rs`, and `execution/tests/execution/provided.rs`, with four planted bugs.
