# FP7: a missing name still deleted or read its neighbours

**State:** narrowed

## How it showed

A model found it, trying to break the fix of [CL20](CL20.md).

## Cause

That fix covered only brackets.

## Fix

It covers `?` too, and the mapper's `delitems` takes exact names.
A name with `*`, and a read through `fsspec.get_mapper`, are open. Each reaches Keel as the very call that a pattern makes.

## Cost

None.

## Tests

`test_brackets_in_a_name_reach_no_neighbour`.
