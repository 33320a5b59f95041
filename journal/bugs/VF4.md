# VF4: a move to where its user may not write ended the folder's links and shares

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UF4](UF4.md). Nothing moved, and the link was gone.

## Cause

Only the ring checked the right at the destination, after the rights at the source had ended.

## Fix

A move that ends a right checks that too, first.

## Cost

One read, for such a move.

## Tests

`no_link_ends_for_a_move_to_where_its_owner_may_not_write`, in `cli/tests/cluster/shared_names.rs`.
