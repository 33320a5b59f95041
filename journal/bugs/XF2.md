# XF2: `restore --version` deleted the live log of those very bytes

**State:** fixed

## How it showed

A model found it, trying to break the fix of [VF1](VF1.md). The commits since the last checkpoint were gone. No release has this.

## Cause

It took the version's first moment, but a version lies beside many logs in its life.

## Fix

That fix is undone: see [VF5](VF5.md).

## Tests

`the_restore_of_one_database_costs_it_no_log`, in `cli/tests/cluster/plans.rs`.
