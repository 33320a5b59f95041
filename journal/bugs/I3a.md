# I3a: a split project's rings disagreed for good about an owner or a cap

**State:** fixed

## How it showed

The administrators changed just before or after a `set-owner` or `set-quota`. The project's first ring applied the order, and a later ring passed over it. A later ring that had just split passed over a cap too.

## Cause

A later ring checked the order against its own appointment and its own range. Rings change those at different moments.

## Fix

Only the first ring judges whether the signers are in office. A later ring checks that they once were, or were named by those who were. If it has split, its lower half takes the whole share of a cap, as for a quota.

## Cost

Whoever has both a project's first ring and a threshold of retired keys can now take the project over in its other rings too. The upper half of a ring that splits just then has no share until the cap is set again.

## Tests

In `execution/tests/execution/orders.rs`, the two that begin with `a_projects_later_ring`. The planted bugs are `later-ring-judges-the-administrators` and `later-ring-passes-over-a-cap`.
