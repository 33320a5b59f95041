# K60a: an update that names a dropped save's number hits the save that has it now

**State:** fixed, by [eras](../eras.md). What follows is about the rules before that.

## How it showed

In the simulator, a recovery dropped a user's version 2, and another user's save got that number ([K60](K60.md)). The first user's `--if-version 2` then replaced a version that she had never seen. An erasure of version 2 would remove it for good.

## Cause

Only reads compared the user's floor with the recovery's cut. And a member ordered an update whether or not its client had heard of the recovery.

## Fix

Rule F7. A member takes no update that names a version from a client that has not heard of a recovery, and tells it of that. A client whose floor is past the cut sends no such update, and reports the loss.
If it learns of the cut only once the update is sent, it stops, and the outcome is unknown.

That left two ways that need no liar, and a test showed each. A survivor had queued the update before the recovery, and ordered it afterwards. Or a member that had not heard of the recovery took it, and passed it on.
A third way needed a liar: a member forwarded the update within the 120 s that it lasts, or a leader ordered it. The request named only a number, so the ring could not judge it. A test showed each.

So such a request is now signed for an epoch, and is an invalid entry in any later one, whoever brings it. That closes all three. The client signs it again for a new epoch once it has compared its floor with the cuts.
The epoch is outside the request's id, as receipts are. So the request is still the same one, applies at most once, and keeps its ticket. Other requests have the bytes that they had, and an exported certificate holds no request.
The client signs only for the ring that holds the key, since the halves of a split count their epochs alike.

As first written, the fix had honest leaders blamed. A leader that was late for the new epoch took the new copy for a duplicate, and then dropped the old one, while the members that had forwarded it timed it.
So a member now takes the later signature in place of the one that it holds.
An attack on that found [K60q](K60q.md), in which the two signatures are for one number.

Two other designs were set aside, on paper:

- *An epoch inside the id, and a certified refusal.* Signing again would make a second request, and a sound update would be refused, against P27.
- *Only a recovery voids the signature.* An order that completes a handover (F5) can drop saves too, and some members may have the handover's certificate instead. They would disagree on which blocks are valid.

**What remains.** The update still applies in two cases.

- *The recovery dropped the whole epoch for which it is signed.* The recovered epoch then has the same number. Only rare forms of this are left ([K60f](K60f.md)).
- *The number was carried to a profile that never saw the dropped save.* No fix is possible while [K60](K60.md) stands. In one run a user is given the number 2 by the author of the dropped save, and in another by the author of the new
  version 2. Her client and every server have the same inputs in both. P27 forbids a conflict in the second run, so the update applies in the first.

## Cost

One more round trip to a member for a client's first such update after any change of epoch, unless it has heard of that. One that waited through the change applies only if its client sends it again.
In the simulator, the slowest conditional save across a handover took 399 ms, and the slowest plain one 324 ms. Such a request has 8 more bytes, and after a ring's first epoch its client signs each copy that it sends.
The messages are now version 4, and the data folder has format 7. A user who has seen a dropped save cannot move files or save on a condition in that ring until she accepts the loss,
as she already could not read. If she sends an earlier request again, its outcome is unknown ([K60c](K60c.md)).

## Tests

`a_user_whose_save_was_dropped_does_not_replace_or_erase_the_version_that_has_its_number` in `sim/tests/seats/recoveries.rs`. The planted bug is `f7-client-sends-a-stale-number`.
`an_update_that_waited_through_a_recovery_does_not_replace_the_version_that_has_its_number` and `a_member_that_has_not_heard_of_a_recovery_passes_on_no_update_that_names_a_version` show the two ways without a liar.
`a_liar_cannot_pass_on_an_update_that_names_a_version_from_before_a_recovery` and `a_lying_leader_cannot_order_an_update_that_names_a_version_from_before_a_recovery` show the third, with `f7-epoch-is-not-signed` and `f7-member-takes-a-stale-number`.
`an_update_that_names_a_version_is_signed_again_after_a_handover` catches `f7-member-keeps-a-stale-number` and `f7-client-is-not-told-of-the-epoch`.
`a_leader_that_is_late_for_an_epoch_keeps_the_update_that_was_signed_for_it` catches `f7-member-keeps-the-older-signature` and `f7-newer-signature-is-not-checked`.
`an_update_that_names_a_version_is_signed_for_no_epoch_of_the_other_half`, in `client/tests/core/splits.rs`, catches `f7-client-signs-for-the-other-half`.
`a_conditional_save_that_waited_through_a_recovery_is_sent_again_if_nothing_was_dropped` shows that a sound update is not lost.
`a_number_that_a_dropped_save_had_replaces_nothing_whichever_profile_names_it` is expected to fail.
