# OP46: after a restore, a ring that had moved a seat since the backups could not be recovered

**State:** fixed

## How it showed

A model found it, testing the operator's tools. The disaster had spared a drained server, which told the restored members of the move. Once [CO19](CO19.md) was fixed the ring came back, but without the last save of its backups.

## Cause

That of CO19. Its fix then went on from the highest final header, though a backup has its last save only as a held lock.

## Fix

A member that holds no lock in its epoch reports that of an earlier one, and the recovery counts it.

## Cost

None.

## Tests

`a_recovery_from_before_a_handover_keeps_a_save_that_the_survivor_only_voted_for` in `sim/tests/seats/lost_moves.rs`. Planted: `f6-a-lock-before-a-lost-handover-is-dropped`.
