# KH5a: `remove` of a site failed when it was run again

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

## The attack on the fix

**It made a false success.** A command that gets no fresh layout goes on with an old one. If the site had since been given new servers, `remove` found only the removed ones, sent nothing, exited with 0, and said to wipe their disks.
A server's name that was given out again had the same flaw. Now, when there is nothing to remove, `remove` reads the layout fresh and resolves the names again (`check_removed` in `install.rs`).
The cost is that the second run needs a quorum of the catalog, as the first did, and otherwise exits with 5.
The test is `no_site_is_called_removed_by_an_old_layout`. Planted: `site-is-called-removed-by-an-old-layout`.

The other callers were read, and no guard is lifted. `recover` and `sign --lost` count every removed server as lost anyway. `--except` bars only listed primaries. `drain` and `replace` check the seats and copies of the servers that they then name.
The probe `removed_site` was run again, and held.
