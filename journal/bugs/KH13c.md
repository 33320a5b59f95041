# KH13c: `admin sign` refuses an honest recovery after a higher lock has turned up

**State:** fixed

A member logs its votes for the reserved header when it takes the reservation, and reports them. The expected failure passes unchanged. The rest of this entry is from before that.

## How it showed

In the simulator, one member alone had a lock on a header that was never saved. It was down while a recovery reserved an earlier header, and that command was interrupted. The member came back, and the command was run again.
The signer's check then said that neither survivor confirmed the order. If the member stays down, the check passes.

## Cause

Each run has the survivors fetch the highest header that anyone shows. Only then does it take up the firm reservation, as rule F4 demands. The survivors now hold a header above the reserved one, so their testimonies ([KH13a](KH13a.md)) do not count.

## Fix

If a firm reservation was made with f+1 survivors, a header that is only prepared above it was never saved (rule F4). So a later run no longer has such a header fetched, and a member's testimony counts its lock
only up to the reservation. A certificate above it still counts.

**What remains.** Whoever has seen the fence can send it again with the higher lock. If the reserved header was only prepared, the survivors then no longer hold the votes for it, and `sign` says that nothing proves it.
The testimonies cannot stand in for those votes, since the reserved successor does not include the header's position.

## Cost

None. In what remains nothing is lost, but the ring stays stopped until the signers pass `--unproven`.

## Tests

In `sim/tests/seats/successors.rs`: `a_recovery_can_be_signed_though_a_higher_lock_turns_up_after_its_reservation`, `a_recovery_that_is_run_again_keeps_the_proof_of_its_reserved_header` and
`a_recovery_can_be_signed_though_its_fence_is_replayed_with_a_higher_lock`. Planted bugs: `testimony-counts-a-late-lock` and `recovery-fetches-a-late-lock`.
`a_fence_that_is_replayed_with_a_higher_lock_leaves_the_proof_of_the_reserved_header` is expected to fail.
