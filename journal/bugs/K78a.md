# K78a: in the full storm, a large save got no answer while its ring split

**State:** fixed

## How it showed

`audit/machines.py full-storm` with seed 1, at 2dbb5226. Two conditional saves of 65,537 bytes began at 59 s, in a ring of seven, a second after two sites had lost power for 2 s.
One ended as a conflict after 21 s, and the other as unknown after 30 s. Smaller saves to the same project were answered within 8 s throughout. That breaks promises P32 and P82.

## Cause

A split voids a save's receipts, and so does a handover that unseats one of their signers. The client gathered new ones only once 2f+1 members had rejected the request in the newest epoch that it knew.
Beside f members that do not say so, that takes every other member, and a power cut or a partition of any one held it up. Each new epoch began the count again.
If a dead member had been replaced, and another was silent, the members that the client knew of could never make 2f+1, though the ring had a quorum.

Clients keep no log, so that this is what happened in the storm is inferred. The ring that split 2 s after the saves began changed its epoch three more times within 21 s, amid power cuts and a partition.
The error has the form of a gathering of receipts, in the partition at 84 s, for a request that had had receipts before.

## Fix

While it may still renew them, the client gathers new receipts as soon as f+1 members reject the request, since one of them is honest. After three renewals it waits for 2f+1, as before.

Having the client check its own receipts was considered and left. A request that was saved in the old epoch would then be uploaded again, which may be declined, where asking gives its outcome.

## Cost

f liars and one honest member with a wrong clock can make a client gather receipts up to three times more. A large save still takes longer than a small one across a change of epoch, since a member tells it of a rejection only at its next retry.
In 48 simulated runs of a split and up to six moves, beside liars and power cuts, the longest large save went from 9.0 s to 4.1 s. The longest small one took 1.2 s.

## Tests

`a_large_save_whose_receipts_a_split_has_voided_gets_new_ones_beside_liars_and_a_power_cut` in `sim/tests/splits.rs`, and `the_receipt_of_a_dead_member_is_replaced_while_another_member_is_silent` in `sim/tests/content.rs`.
Without the fix, neither save is answered in 30 s. The planted bug is `void-receipts-need-a-quorum-of-rejections`.
The full storm was run again once, but on so starved a machine that it was void ([K67](K67.md)). So it does not confirm the fix.
