# KA5: the administrators' commands exited with 1, "a fault on this machine", when a ring was unavailable

**State:** fixed

## How it showed

With no quorum, `keel cp` exited with 5, and `keel admin split` and `balance set` with 1, even where the order could still apply.

## Cause

The one function that picks an exit code did not know the errors of the administrators' jobs, nor the client's error inside one. The summaries that count failed rings had no class either.

## Fix

Each of those errors has a class (`admin/src/error.rs`), in a match that a new error cannot be left out of. The summaries of `recover`, `replace`, `revoke` and `rotate` are classed as unavailable, as is `add` without a catalog.

A command that refuses by its own check before it orders anything, such as `remove` of a server that is still needed, exits with 1 as before.

## Cost

A script that took 1 for any failure of these commands now sees 2, 4, 5 or 6 as well.

## Tests

`after_a_power_cut_that_leaves_no_quorum_the_alert_has_its_figure_and_orders_exit_as_unavailable` in `cli/tests/cluster/operations.rs`. Planted bug: `admin-errors-blame-this-machine`.
