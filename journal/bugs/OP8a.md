# OP8a: `status` said "all is well" while a server had a ring that the catalog had lost

**State:** fixed. A model found it, fixing [OP8](OP8.md).

## How it showed

A server that was added after the backups was off during the recovery and the repeated `add`. When it came back, its projects were missing, and nothing said that another `recover` would find them.

## Cause

`status` judged only the rings of its own directory. Only `recover`, `add` and `remove` asked the servers for their proofs of lost records.

## Fix

`keel status` and the site ask the primaries in the same way, through the same code (`Status::with_lost_rings`). A ring that the profile or a primary proves, and that the catalog lacks, counts as stopped, and the finding names `recover`.

## Cost

Once the catalog has had a recovery that may have lost saves, each status asks each running primary one more question. The answer is empty unless the two directories differ.

## Tests

`status_reports_a_ring_that_a_server_has_and_the_catalog_has_lost` in `cli/tests/cluster/lost_layout.rs`. Planted bug: `w21-status-misses-a-lost-ring`.
