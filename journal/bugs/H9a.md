# H9a: a removal from a group that the catalog lost holds only in the rings that had applied it

**State:** open

## How it showed

In a test of the rules, a recovered catalog listed a member who had no right in a ring that was level with it.

## Cause

The recovery lost her removal, which takes more lost members than the catalog is built for, and says so. The ring had applied it.

## Fix

None, on purpose. The reading that mended [H9](H9.md) could make the rings agree with the catalog here too, but only by giving a removed user her right back. That is the worse of the two.

## Cost

None.

## Tests

`a_ring_that_is_level_with_a_recovered_catalog_has_each_member_whom_the_catalog_lists` in `execution/tests/execution/groups.rs`, which is expected to fail.
