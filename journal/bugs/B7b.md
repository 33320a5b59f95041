# B7b: after a long outage, old versions stay past their limit

**State:** what is left is among [the assumptions](../../docs/understand/guarantees.md#assumptions), and its test is a plain one.

## How it showed

All of a cluster's machines were paused for 34 days, and then for 400. Versions that were past their limit of 30 days were still served, and their space was kept. That breaks promises P7 and P42.

## Cause

It came with the fix of [B7](B7.md). By rule H5 a leap of the ring's time counts towards no age, and members cannot tell a true outage from clocks that have jumped ahead.

## Fix

None is possible without losing versions, as [protocol.md](../../docs/protocol.md#headers-and-blocks) proves. A leap could count once the clocks had stood by it for long, but clocks that stayed wrong for that long would then erase the history. Any such wait only sets how long the clocks must be wrong, since up to then the ring sees the same in both cases. Nor do the users' requests tell them apart: the members take only those that agree with their clocks.
Hiding such versions without erasing them has the same flaw: under wrong clocks a read would prove that a version is gone which must be kept (P6).

The proof is of what a ring can do by itself, so evidence from outside was tried. An owner who set the limit on age again thereby confirmed the ring's time: the state noted it, and the sweep dropped each version whose dates put it past the limit by then.
After a true outage of a year, that dropped the expired version within seconds. It was not kept, since it erased a version that was seconds old in two ways, against P6:

- **All clocks were a year ahead.** The members refuse a request from an owner whose clock is right, as expired. So the only owner who can confirm a wrong time is one who shares the error, and that owner's signature proves nothing. An administrators' order is dated by their clocks too.
- **The clocks were right when the owner confirmed, but had been a year behind when the version was replaced.** So it is not enough to confirm the present time. Each leap would need its own confirmation.

A person could type the true length of each outage, which no clock would affect. That was not built. One slip would erase history, and it could not keep P7 or P42 anyway: both promise expiry with no operator, and until someone confirms, the ring is in the case of the proof.
An owner can already erase versions, or shorten the limit.
Members that keep running without a quorum could vouch for the outage by their monotonic clocks. That was not built either. It needs a new field in the header, and does nothing for machines that were switched off.

Keeping a version too long is the smaller harm, and it is bounded: a version goes at the latest once its ring has run for the whole limit.

## Cost

Space, and old versions stay readable for longer than their owners chose. Nothing is lost.

## Tests

`a_version_expires_in_time_though_its_ring_was_switched_off` in `execution/tests/execution/leaps.rs`, which is expected to fail.
Beside it, `an_owner_who_sets_the_limit_again_under_wrong_clocks_erases_nothing` is the first case that broke the attempt.
