# H4: a recovery neither fenced nor heard running members that were named as lost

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
