# H5a: `remove` of a site failed when it was run again

**State:** fixed

## How it showed

In the check of the promises, at b440e34e. `keel admin remove miami` was killed just after it had sent its order. The site was removed, but the second run exited with 2, and said that no server is at such a site. That breaks P83. Nothing was lost.

## Cause

A removed server was still found by its own name, and not by its site's.

## Fix

A name that fits no listed server is sought among the removed ones by the same rule (`servers` in `cli/src/commands/admin/admin_ctx.rs`).

## Cost

None.

## Tests

`the_removal_of_a_site_can_be_run_again` in `cli/tests/cluster/orders.rs`. Planted: `removed-site-has-no-name`. The first case is the probe `removed_site` in `audit/promise-check/edges.py`.
