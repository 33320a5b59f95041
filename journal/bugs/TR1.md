# TR1: after a recovery and a rotation, only the retired administrators' invitations worked

**State:** fixed

## How it showed

A model found it, testing enrolment and administrators. The catalog was recovered, and `keel admin rotate` ran later. An invitation of the retired administrators still enrolled a user, and none of the new ones did.

## Cause

`is_open` took the number of rotations from the number of the administrators' record, less one. After a recovery that number includes the era. No rotation is filed under it, and "none" stands for the founders.

## Fix

Under ruleset 2 the catalog uses the number's count. Blocks of earlier rules replay as they ran. `published_appointment` now takes a `Generation`, which can be made only from a list of rotations or from a `VersionNumber`, and so not from a bare integer.

Every other use of a raw version number or epoch was read. None does arithmetic that the era disturbs: they print the number, compare it, or ask for "the epoch change that ends the epoch before", which a recovery's order is defined to be.

A private field in `VersionNumber` would forbid such arithmetic everywhere. That is a mechanical change of about 250 lines in most crates, and has not been made.

A user whom a retired invitation has enrolled stays enrolled. `keel admin users` lists her.

## Cost

Ruleset 2, to which each ring goes on by one handover.

## Tests

`only_the_present_administrators_invitations_work_after_a_recovery_too` and `e5_enrolments_under_the_second_rules_replay_as_they_ran`, in `execution/tests/execution/groups.rs`. The second is the same story under ruleset 1, and shows the bug. Planted: `t2-era-counts-as-rotations`.
