# K60b: a recovery that drops a gift of room leaves that room in two rings

**State:** fixed, by [a recount](../dividing-a-quota.md). What follows is about the rules before that.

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
| waits for the taker | P37 in run B: a ring without a quorum stops another. [KH20i](KH20i.md) is that very bug. |

Not recovering the ring is the operator's choice, as in [K60](K60.md).

**The second argument does not cover a taker that can be reached. An attempt at that case failed, and was taken out again.** `TakeRoom` shows a ring another's certified totals, and these also say what that ring has taken from it.
If that was more than it knew to have given, it gave the difference up again. `keel admin recover` ended by showing each recovered ring those totals. An administrator is no writer, so she was allowed the query `Transfers`,
and the request needed no right in the epoch that a recovery began. With real servers, the room then ended in one ring. But these were seen, all but the last on the rings' states:

| what was tried | what happened | breaks |
|---|---|---|
| An administrator, who is no member, asks for the totals | They lie among the project's decisions (rule W8). The proof held the owner's key, and a digest for each of five readers that anyone who knows their keys can match. The proof of a ledger held none. | P44 |
| A user with no right shows true totals | The ring changed its share. It also took a gift that was waiting, which was meant to need a writer. | P43, P47 |
| That user shows totals that were forged with a quorum's keys of the other ring | The share fell to 0, and the owner's save of one byte was refused in an empty project. Any announced epoch's keys will do, and a disaster is when old keys go astray. | P27, P39 |
| A writer shows such totals to a ring that was never recovered | The same. True gifts from the other ring no longer raised the share. | P27 |
| The giver splits before it is shown the totals | The shares still added up to 125. | P50, as before |
| `recover`, while another ring of a project that has no quota is down | It waited 20 s for that ring, on every run. | only time |

Those are worse than a quota that is exceeded after a disaster, and no small change mends them. A ring knows the present administrators only by a digest, so it cannot admit them alone unless the request carries their appointment.
The totals would have to move away from the decisions, which changes the stored state. Rebooking for writers alone needs neither, but happens only if one brings room from the taker to the giver, which nobody need ever do.

Left to try: the administrators' order, with its threshold, by which a recovered ring books the gift again, with the totals stored beside the ledger. That changes the wire version and the data folder. A gift that the taker
takes only after the recovery, on a certificate from before it, would still escape. Setting the limit again mends every case.

## Cost

None.

## Tests

`a_recovery_that_drops_a_gift_of_room_leaves_that_room_in_one_ring` in `execution/tests/execution/room.rs` is expected to fail.
`only_a_projects_members_read_its_totals_and_only_its_writers_show_them_even_after_a_recovery`, beside it, fails with the attempt in place.
