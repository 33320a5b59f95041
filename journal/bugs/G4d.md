# G4d: `replace` told the operator to recover rings that were only slow to change their leader

**State:** fixed

## How it showed

On a machine with a load of about 700, `a_lost_sites_seats_move_under_writes` failed. `keel admin replace` said "has no quorum" of the two rings whose leader had just been killed, and exited with 5.

## Cause

A plan watched each ring for 10 s, and those two certified nothing in that time. Why they took so long was not traced. Since the fix of [G4](G4.md), overloaded members give a leader up to 4 s more.

## Fix

While a quorum of a silent ring's members say that they can vote, the plan watches for up to 30 s. It still plans no handover for a ring that certifies nothing.

## Cost

If members lie about that, `replace`, `rebalance` and `split` wait 20 s longer before they refuse.

## Tests

`a_ring_that_is_only_slow_to_resume_is_not_taken_for_one_without_a_quorum` in `sim/tests/seats/recoveries.rs`, which catches the planted bug `slow-ring-has-no-quorum`.

The same run showed that the hostile clients' tests took the new notice `Overloaded` for a member's answer. They now wait for the answer that follows it.
