# OP8c: a catalog that was put back with no recovery gave out a lost ring's number

**State:** fixed. A model found it, fixing [OP8](OP8.md).

## How it showed

All of the catalog's members were put back without `data/restored`, while a later site's server was off. The next site's ring got the number of the ring that this server still held, which could then never be restored.

## Cause

Numbers leapt only with the catalog's era, and a loss that nobody notices begins none.

## Fix

Each `add` leaps by up to a million, by a hash of the new rings' members and the era. That replaces the leap by era.

## What else was considered

- A leap by the clock gives other numbers in each run, so a repeated run would not find its signatures.
- A number that is only a hash would not be the highest. The secondaries share out the rings in the order of their numbers, so earlier rings would move.

## Cost

Added rings have long numbers, and there is room for about 8,000 `add`s that found rings. Two different rings that are planned on the same catalog get one number about once in a million times.

## Tests

`a_catalog_that_goes_back_unnoticed_gives_a_lost_rings_number_to_no_other` in `cli/tests/cluster/lost_layout.rs`. Planted bug: `w21-lost-ring-number-is-used-again`.
