# K60a: an update that names a dropped save's number hits the save that has it now

**State:** narrowed

## How it showed

In the simulator, a recovery dropped a user's version 2, and another user's save got that number ([K60](K60.md)). The first user's `--if-version 2` then replaced a version that she had never seen. An erasure of version 2 would remove it for good.

## Cause

Only reads compared the user's floor with the recovery's cut. And a member ordered an update whether or not its client had heard of the recovery.

## Fix

Rule F7. A member takes no update that names a version from a client that has not heard of a recovery, and tells it of that. A client whose floor is past the cut sends no such update, and reports the loss.
If it learns of the cut only once the update is sent, it stops, and the outcome is unknown.

**What remains.** A request names only a number, so the ring cannot judge it. The update still applies if a lying member forwards it, if a member had queued it before the recovery, or if the number was carried to a profile
that never saw the dropped save. A condition that named the version's request would close the first two, but `--if-version N` has only the number to go by.

## Cost

One more round trip for a client's first such update after a recovery, unless the catalog has told it first. A user who has seen a dropped save cannot move files or save on a condition in that ring until she accepts the loss,
as she already could not read. If she sends an earlier request again, its outcome is unknown ([K60c](K60c.md)).

## Tests

`a_user_whose_save_was_dropped_does_not_replace_or_erase_the_version_that_has_its_number` in `sim/tests/seats/recoveries.rs`. Planted bugs: `f7-member-takes-a-stale-number` and `f7-client-sends-a-stale-number`.
`a_number_that_a_dropped_save_had_replaces_nothing_whichever_profile_names_it` is expected to fail.
