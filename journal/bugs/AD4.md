# AD4: `keel status` said that all was well while wrong clocks stopped every save

**State:** fixed

## How it showed

A model, testing the operator's tools, set four primaries' clocks 200 s ahead. Every save failed as expired. `status` exited with 0, and no alert fired.

## Cause

Only a ring with an absent member was sent a test request. For any other, a new empty block counted as saving.

## Fix

The status sends its test to every ring, and [one function makes the verdict](../one-verdict.md). A ring that does not answer it is never well. If its new header's date is over 30 s from this machine's, the finding names the clocks.

## Cost

One request in each ring for each look: every 15 s for each site's metrics, and about each second while the cluster's page is open. A machine whose own clock is a minute off now gets exit code 5, as its saves do.

## Tests

`a_ring_that_certifies_headers_and_refuses_this_machines_requests_is_not_saving` in `cli/tests/cluster/wrong_clocks.rs`. Planted: `status-tests-no-whole-ring`.
