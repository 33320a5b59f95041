# FR6: after a second restore, `recover` stopped half way

**State:** fixed. A model found it, trying to break the fix of [OP10](OP10.md).

## How it showed

It ended with "not a valid operation here" and exit code 2, while every ring served nobody. A second run finished.

## Cause

The command announced each recovered ring as soon as it had a quorum. The catalog had lost the record of one, and gets that back only in the next step.

## Fix

That refusal no longer ends the command. The reconciliation restores the ring and announces it, and the last step still fails if it cannot.

## Tests

`one_run_recovers_from_a_second_restore_of_the_same_backups` in `cli/tests/cluster/lost_layout.rs`.
