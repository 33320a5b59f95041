# I3a: a split project's rings disagreed for good about an owner or a cap

**State:** narrowed

## How it showed

The administrators changed just before or after a `set-owner` or `set-quota`. The project's first ring applied the order, and a later ring passed over it.

## Cause

A later ring checked the order against its own appointment. Rings change that at different moments.

## Fix

Only the first ring judges whether the signers are in office. A later ring checks that they once were, or were named by those who were.

## Cost

Whoever has both a project's first ring and a threshold of retired keys can now take the project over in its other rings too.

## Tests

In `execution/tests/execution/orders.rs`, `a_projects_later_ring_follows_an_order_whether_it_has_earlier_or_later_administrators`. The planted bug is `later-ring-judges-the-administrators`.

## Still open

A stolen first ring, together with retired keys, takes over the project's other rings, against P49 and P56.
The test `a_stolen_first_ring_and_retired_keys_take_over_no_later_ring` in `execution/tests/execution/orders.rs` is marked as expected to fail.
