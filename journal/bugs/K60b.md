# K60b: a recovery that drops a gift of room leaves that room in two rings

**State:** narrowed

## How it showed

By reading rule W10, and then in a test. One half of a project with a quota of 100 bytes gave its 50 to the other, which took them. The giver was recovered from before the gift, and the shares added up to 150.
This takes more than f faults and a site, and `recover` says first that saves may be lost. No data is lost.

## Cause

The giver's state knows nothing of the dropped gift, and the taker is never asked to return it.

## Fix

Rule W10. The request by which a ring takes room shows it the other ring's certified totals, and these also say what that ring has taken from it. If that is more than it knows to have given, it now gives the difference up again.
`keel admin recover` ends by showing each recovered ring the totals of the other rings of its split projects, of which it has at most two. It does so again when it is run again. If it cannot, or if the ring then holds more than its share, it names the project
and says to set the limit again. A writer who brings room from the taker to the giver has the same effect.

An administrator is no writer, so in the epoch that a recovery began this needs no right. Whoever asks has no choice to make: the amount is the taker's certified one, it counts once, and nothing else is done without the right to write.

**What is left** is a save in the seconds before the command ends, a taker that cannot be reached, and an excess that the recovery itself brings back. A command that has no administrator's key at hand, or finds the ring in a later epoch, only says to set the limit again.
The first could be closed by refusing the ring's saves until the command is done, but a command that was killed would leave them refused. For the next two, no fix keeps all of [the promises](../../audit/PROMISES.md). In both, the quota is 100 bytes, and run B is one in which nothing was dropped.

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

## Cost

No format has changed. `recover` reads every ring of each such project, and waits 20 s for each read or request that gets no answer. An administrator may now read a project's totals, whose proof can show the digests and moments of nearby decisions (rule W8).
Whoever has a quorum's keys of an announced epoch of one ring could already forge room, and can now also take another's share away until the limit is set again.

## Tests

`a_recovery_that_drops_a_gift_of_room_ends_with_that_room_in_one_ring` in `cli/tests/cluster/propagation.rs`, with real servers, a quota and a cap. In `execution/tests/execution/room.rs`:
`a_ring_that_is_shown_a_gift_which_its_recovery_dropped_gives_that_room_up_once` and `only_a_dropped_gift_needs_no_writer_and_only_in_the_epoch_that_the_recovery_began`. The planted bugs are
`w10-dropped-gift-stays-in-both-rings`, `w10-anyone-takes-room`, `w10-any-ring-needs-no-writer` and `w10-recovery-seeks-no-dropped-gift`.

`a_recovery_that_drops_a_gift_of_room_leaves_that_room_in_one_ring`, in which nobody shows the giver anything, is still expected to fail.
