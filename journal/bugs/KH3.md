# KH3: a member that an unfinished recovery had fenced never voted again

**State:** fixed

## How it showed

The missing members came back, and the ring resumed without the fenced one. `recover` then found nothing to do.

## Cause

A fence lasts for its epoch, and `recover` planned only rings that had stopped.

## Fix

It also plans every ring in which a member says that it is fenced. `keel status` names the command.

## Cost

Such a ring stops saving between the fence and the order. A liar that claims to be fenced can have its rings listed in the plan, until it is named as lost.

## Tests

In `sim/tests/seats/successors.rs`: `a_recovery_that_is_run_again_frees_a_fenced_member_of_a_ring_that_has_resumed`. Planted bug: `recovery-leaves-a-member-fenced`.

## Attacked

By reading only. A liar that claims to be fenced still gets its rings into the plan, which names it. To close that, a report would have to carry the signed fence, which was not tried. Such a recovery loses nothing, and does not shrink the ring.
It does break promise P87, and is open as [KH3a](KH3a.md).
