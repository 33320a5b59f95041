# UO1: `salvage` exited with 0 without a project that its own catalog listed

**State:** fixed

## How it showed

A model found it while trying the fix of [AD3](AD3.md). A server was down while a project was made, and then caught up with the catalog alone. Its salvage named nothing, and `--project` exported no version and succeeded. This broke promise P885.

## Cause

Every state counted as covering its whole range, however old it was.

## Fix

A state covers a project of the catalog only if it has that project. No age is compared.

## Cost

A salvage also fails for a project whose creation had reached the catalog and not yet its ring. A folder still cannot know of later saves in a project that it has: the state's time, which is printed, is the only sign.

## Tests

`a_copy_of_a_ring_that_is_older_than_a_project_does_not_pass_for_it` in `cli/tests/cluster/salvage.rs`.
