# K60a: an update that names a dropped save's number hits the save that has it now

**State:** narrowed

## How it showed

In the simulator, a recovery dropped a user's version 2, and another user's save got that number ([K60](K60.md)). The first user's `--if-version 2` then replaced a version that she had never seen. An erasure of version 2 would remove it for good.

## Cause

Only reads compared the user's floor with the recovery's cut. And a member ordered an update whether or not its client had heard of the recovery.

## Fix

Rule F7. A member takes no update that names a version from a client that has not heard of a recovery, and tells it of that. A client whose floor is past the cut sends no such update, and reports the loss.
If it learns of the cut only once the update is sent, it stops, and the outcome is unknown.

That left two ways that need no liar, and a test showed each. A survivor had queued the update before the recovery, and ordered it afterwards. Or a member that had not heard of the recovery took it, and passed it on.
So a member now forgets such updates when it enters a recovered epoch, and ignores one that is forwarded from an earlier epoch.

**What remains.** A request names only a number, so the ring cannot judge it. The update still applies in two cases.

- *A lying member forwards it,* within the 120 s that the request lasts. This can be fixed, and was not: each request would have to carry its signer's epoch, which changes what is signed and every exported certificate.
- *The number was carried to a profile that never saw the dropped save.* No fix is possible while [K60](K60.md) stands. In one run a user is given the number 2 by the author of the dropped save, and in another by the author of the new
  version 2. Her client and every server have the same inputs in both. P27 forbids a conflict in the second run, so the update applies in the first.

## Cost

One more round trip for a client's first such update after a recovery, unless the catalog has told it first. One that waited through any recovery applies only if its client sends it again. A user who has seen a dropped save cannot move files or save on a condition in that ring until she accepts the loss,
as she already could not read. If she sends an earlier request again, its outcome is unknown ([K60c](K60c.md)).

## Tests

`a_user_whose_save_was_dropped_does_not_replace_or_erase_the_version_that_has_its_number` in `sim/tests/seats/recoveries.rs`. Planted bugs: `f7-member-takes-a-stale-number` and `f7-client-sends-a-stale-number`.
`an_update_that_waited_through_a_recovery_does_not_replace_the_version_that_has_its_number` and `a_member_that_has_not_heard_of_a_recovery_passes_on_no_update_that_names_a_version`,
with `f7-member-keeps-a-stale-number` and `f7-member-is-forwarded-a-stale-number`. `a_conditional_save_that_waited_through_a_recovery_is_sent_again_if_nothing_was_dropped` shows that a sound update is not lost.
`a_number_that_a_dropped_save_had_replaces_nothing_whichever_profile_names_it` is expected to fail.
