# K60b: a recovery that drops a gift of room leaves that room in two rings

**State:** open

## How it showed

By reading rule W10, and then in a test. One half of a project with a quota of 100 bytes gave its 50 to the other, which took them. The giver was recovered from before the gift, and the shares added up to 150.
This takes more than f faults and a site, and `recover` says first that saves may be lost. No data is lost.

## Cause

The giver's state knows nothing of the dropped gift, and the taker is never asked to return it.

## Fix

None keeps all of [the promises](../../audit/PROMISES.md), for two reasons. In both, the quota is 100 bytes, and run B is one in which nothing was dropped.

**The excess can exist before any further save.** The giver holds a file of 60 bytes. In run A its owner replaces and erases that version, the giver gives all its room, and the taker saves 100 bytes. The recovery drops the giver's part of that.
An experiment on the two rings' states gave 60 and 100 bytes, with no request after the recovery. Only dropping a latest version would bring that within P50, and P6 forbids it.

**Nor can the giver stop adding to it.** Let the taker be out of reach. In run A the gift was made, taken and filled, and in run B it was never made. A writer saves a file that fits the giver's old share. The writer and the giver's members
have the same inputs in both runs, so they do the same in both:

| the save | breaks |
|---|---|
| applies | P50 in run A. This is what Keel does. |
| is refused | P27 in run B: the project is within its quota |
| waits for the taker | P37 in run B: a ring without a quorum stops another. [H20i](H20i.md) is that very bug. |

Not recovering the ring is the operator's choice, as in [K60](K60.md).

**The second argument does not cover a taker that can be reached.** There a writer could first show the giver the taker's certificate, and the giver could book the gift again. That would narrow the bug, and was not built. It needs each project of the ring
to note each recovery, a new request, and a writer who goes on if the taker is silent. Setting the limit again has the same effect.

## Cost

None.

## Tests

`a_recovery_that_drops_a_gift_of_room_leaves_that_room_in_one_ring` in `execution/tests/execution/room.rs` is expected to fail.
