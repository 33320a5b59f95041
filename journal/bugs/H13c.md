# H13c: `admin sign` refuses an honest recovery after a higher lock has turned up

**State:** open

## How it showed

In the simulator, one member alone had a lock on a header that was never saved. It was down while a recovery reserved an earlier header, and that command was interrupted. The member came back, and the command was run again.
The signer's check then said that neither survivor confirmed the order. If the member stays down, the check passes.

## Cause

Each run has the survivors fetch the highest header that anyone shows. Only then does it take up the firm reservation, as rule F4 demands. The survivors now hold a header above the reserved one, so their testimonies ([H13a](H13a.md)) do not count.

## Fix

None was tried. Skipping the fetch would not do, since whoever has seen the fence can send it again with that lock. A testimony would have to say what the member held when it took the firm reservation.

## Cost

None. Nothing is lost, but the ring stays stopped until the signers pass `--unproven`, and so do without this check.

## Tests

`a_recovery_can_be_signed_though_a_higher_lock_turns_up_after_its_reservation` in `sim/tests/seats/successors.rs`, which is expected to fail.
