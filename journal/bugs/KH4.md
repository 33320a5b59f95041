# KH4: a recovery neither fenced nor heard running members that were named as lost

**State:** fixed

## How it showed

With three running members of four named in `--lost`, the ring saved while the order was signed, and the recovery dropped those saves.

## Cause

The name meant both "do not wait for it" and "do not ask it" (also K2).

## Fix

Every member is sent the fence, and at most f of those that answer may stay unfenced. The header is the highest that anyone proves. One that only a named member shows, and that cannot be fetched, is passed over after 30 s,
unless it is certified. The plan lists the named members that answer.

## Cost

Up to 3 s of waiting for members that are gone, and 30 s once for a named liar that withholds a block. If more than f faults and a site are lost, and a named server shows a certificate whose state nobody supplies, the recovery fails until that server is switched off.

## Tests

In `sim/tests/seats/successors.rs`: `members_that_are_named_as_lost_and_answer_are_fenced` and `a_recovery_keeps_what_only_the_members_that_are_named_as_lost_prove`.
Planted bugs: `fence-spares-the-named`, `recovery-ignores-the-named`.

## Attacked

Survivors were counted when the plan was made. Two that lost their disks before the fence still counted towards its quorum, and an order was signed without the one member that had the last save. A member now counts only if it still shows its key.
Test: `a_survivor_that_has_lost_its_disk_since_the_plan_does_not_count_for_the_fence`. Planted bug: `fence-counts-a-wiped-survivor`.

A named liar that shows a certificate and withholds its state still stops the command. Within f faults and a site an honest signer supplies that state, and beyond that, going on would knowingly drop a save.
