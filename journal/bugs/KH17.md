# KH17: the alert for a stopped ring could not fire after a power cut, and `recover --ring` and `add` reported false successes

**State:** fixed

## How it showed

1. After a restart with no quorum, no primary had a sample of `keel_ring_head_age_seconds`, on which the only page for a stopped ring rests.
2. `recover --ring 99` said that every ring asked about was saving. There was no such ring, and every real one was stopped.
3. `add` said that the cluster listed all that the file did, though the file left out an administrator's stolen key.

## Cause

The age was only that of the header which a server serves, and a primary serves none until it has heard from a quorum. `recover` took an empty list of plans for good news. `add` never looked at the administrators.

## Fix

1. A primary that serves nothing reports the age of its final header. `KeelAllServersDown` pages if no server can be scraped at all.
2. `recover` refuses a ring that no answering server knows.
3. `add` refuses a file whose administrators or threshold are not the cluster's, and prints the lines that are.

## Cost

After `keel admin rotate`, the cluster's file must be edited before the next `add`. The new alert was not run through Prometheus.

## Tests

`add_and_recover_report_no_success_for_what_they_did_not_do` and `after_a_power_cut_that_leaves_no_quorum_the_alert_has_its_figure_and_orders_exit_as_unavailable` in `cli/tests/cluster/operations.rs`.
Planted bugs: `stopped-ring-has-no-age-after-a-restart`, `recover-says-an-unknown-ring-saves` and `add-passes-over-other-administrators`.
