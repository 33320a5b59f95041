# AG1: after a recovery dropped a split, the catalog's members crashed over and over

**State:** fixed

## How it showed

A model found it on release 0.3.0, while testing aged clusters. Balancing had an open decision about a child ring, and a recovery went back to before that ring's split (rule F6).
Each new leader of the catalog then panicked with "no entry found for key", and took its server's other rings down. `recover` had exited with 0. This broke promise P40.

## Cause

`Balancer::close_decisions` looked up each open decision's ring among the directory's committees, by index. The directory leaves out a child ring whose split was dropped.
Every report ran that line, so it never ended. The planner had 39 more lookups by key, which relied on the same maps having the same keys.

## Fix

A decision about a ring that the directory no longer has is abandoned. The planner joins each ring's committee, history and open decision into one `Ring`, once, and its rules take that in place of an id.

The balancer keeps its history of a vanished ring. Dropping that would change the state after blocks that have been certified, and a later split of the same range overwrites it.

## Cost

None. No certified block has had this case, so it needs no level. A member of 0.3.0 still panics on such a block, as it did when it led.

## Tests

`a_decision_about_a_ring_whose_split_a_recovery_has_dropped_is_abandoned` in `execution/tests/execution/balance_model.rs`. The planted bug is `decision-outlives-its-ring`.
Once, every step of that file's other tests was run on the old and the new planner, under rulesets 2 and 3. The decisions and the balancer's stored bytes were the same.

Clippy now refuses indexing, slicing, `unwrap`, `expect` and `panic` in `execution`, with three stated exceptions that no request can reach. Its lint passes a map behind a reference, as this one was, so `execution_indexes_no_map` in `xtask` looks for `[&`.
Arithmetic can still overflow, one `assert` remains, and the state's code in `proof` is not covered.
