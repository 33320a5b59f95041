# FG5: `exists` raised for a snapshot that had not been taken

**State:** fixed

## How it showed

A model found it, trying to break the fix of [CL18](CL18.md).

## Cause

That fix made a missing snapshot `NoLongerKept`, even for a question about the snapshot itself.

## Fix

In `keel://`, the top of a snapshot whose name cannot be opened is `NotFound`. A file in it is still `NoLongerKept`.

## Cost

None.

## Tests

`test_only_a_snapshot_itself_can_be_called_absent`, in `python/tests/test_rules.py`.
