# B7b: after a long outage, old versions stay past their limit

**State:** open

## How it showed

All of a cluster's machines were paused for 34 days, and then for 400. Versions that were past their limit of 30 days were still served, and their space was kept. That breaks promises P7 and P42.

## Cause

It came with the fix of [B7](B7.md). By rule H5 a leap of the ring's time counts towards no age, and members cannot tell a true outage from clocks that have jumped ahead.

## Fix

None is possible without losing versions, as [protocol.md](../../docs/protocol.md#headers-and-blocks) proves. A leap could count once the clocks had stood by it for long, but clocks that stayed wrong for that long would then erase the history. Any such wait only sets how long the clocks must be wrong, since up to then the ring sees the same in both cases. Nor do the users' requests tell them apart: the members take only those that agree with their clocks.
Hiding such versions without erasing them has the same flaw: under wrong clocks a read would prove that a version is gone which must be kept (P6).
The proof is of what a ring can do by itself. An order in which the administrators confirm an outage would be evidence from outside, and was not tried.
Keeping a version too long is the smaller harm, and it is bounded: a version goes at the latest once its ring has run for the whole limit.

## Cost

Space, and old versions stay readable for longer than their owners chose. Nothing is lost.

## Tests

`a_version_expires_in_time_though_its_ring_was_switched_off` in `execution/tests/execution/leaps.rs`, which is expected to fail.
