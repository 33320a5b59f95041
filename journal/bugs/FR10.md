# FR10: a server that had only been down counted as drained

**State:** fixed. A model found it, trying to break the fixes of recovery.

## How it showed

Balancing emptied a silent server. A renewed policy then excepted it for good, so it never took a dead neighbour's seats.

## Cause

The fixes of [OP14](OP14.md) and [WN10](WN10.md) took every move for a drain.

## Fix

A move that the catalog decided is no drain. The handover's order shows which it was.

## What is left

With no policy in force, nothing records a drain's names. So a first policy excepts each site all of whose primaries were drained, even one by one (FR10a). It misses a server that balancing had emptied before it was drained, which `--except` can name.

## Tests

`a_signed_policy_replaces_a_dead_primary_once_it_is_resumed`, in `cli/tests/cluster/balancing.rs`.
