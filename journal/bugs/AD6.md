# AD6: the metrics said that rings saved while their recovery was unfinished

**State:** fixed

## How it showed

A model, testing the operator's tools, let a recovery wait for its last signature. `status` exited with 5, but `keel_status_ring_saving` was 1, so the page ended in the middle of the outage.

## Cause

`saving` was worked out beside the findings, from two of their causes. The metrics also left out four of the command's checks, and the verdict.

## Fix

A ring saves unless a finding says that it has stopped. [One function](../one-verdict.md) makes the status for the command, the metrics and the page. The metrics have its exit code, and `KeelNeedsAttention` goes by that.

## Cost

Each look of the metrics now makes the command's reads too.

## Tests

`a_ring_whose_recovery_waits_for_a_signature_is_not_saving_by_the_metrics_either` in `cli/tests/cluster/verdict.rs`, and `deploy/alerts.test.yml`. Planted: `a-stopped-ring-counts-as-saving`.
