# H19a: an order whose reservation was voided can still be followed

**State:** open

## How it showed

A recovery with one survivor had its order signed, and was interrupted. The three missing members resumed out of that survivor's reach, and saved. A second recovery kept those saves, and so chose another successor.
The first order was then handed out, and the servers that only it names followed it. This takes more than f faults and a site.

## Cause

An order verifies for ever, and the servers that it names hear nothing of the order that took its place.

## Fix

None yet. The second recovery cannot take up the first order, which would drop the saves. It could have the first order's members promise never to enter that epoch. That needs a record for a ring of which a server has no replica,
and does not stop a client from following the first order. It was not built. Since [H2](H2.md)'s second fix, the ring resumes only if it hears from no honest survivor.

No rule closes it. Take two runs. In one, the three are gone for good, and the order's committee must begin without them. In the other, the survivor is gone for good, and the three must resume after their power cut. Now put the two
halves of those runs on either side of a partition. Each side sees just what it saw before, and so both save. Only giving up one of those two recoveries prevents that. What could still be narrowed is the case in which the two sides can talk
when the order is handed out. Having the old members refuse it was tried, and does not help, since they are not the ones who begin. The joiners would have to ask them first.

## Cost

None.

## Tests

`nobody_follows_an_order_whose_reservation_later_saves_have_voided` in `sim/tests/seats/successors.rs`, which is expected to fail.
