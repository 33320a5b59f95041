# K78: the audit excused more unanswered updates than it had to, and had dropped a command that failed

**State:** fixed

## How it showed

By reading the audit. From the loss of a site until `keel admin recover` ended, no ring of four owed an answer, even one that had a quorum. The run `stalled-recovery` owed no answer at all.
And `rebalance` had been taken out of the full storm after it failed there, which is K80.

## Cause

The checker did not know which rings had lost their quorum.

## Fix

Before it recovers, the operator records the home and f of each ring that has over f faulty members. Only updates to those are excused, in `stalled-recovery` too.
The full storm runs `rebalance` again, and `drain` after it, as the plain storm does. `cargo xtask check` now runs the checker's own tests.

## Cost

None. The halves of a split ring share a home, so both are excused if either has lost its quorum.

## Tests

`test_only_a_ring_without_a_quorum_may_go_unanswered` in `audit/test_check.py`.
