# OP22a: a restore brought back a dismissed manager, and a used invitation

**State:** fixed. A model found it, fixing [OP22](OP22.md).

## How it showed

A manager who was dismissed after the backups could invite people again. An invitation that was used after them could enrol another key.

## Cause

`recover` repeated only revocations and `private-by-default`. Nothing at all is left of the use of an invitation.

## Fix

It now takes from a group whatever managers and invitations the profile's last order for it had left out, if that order is lost. It never adds any. It also ends every open invitation that is older than the loss.

## Cost

Invitations that were never used must be made again too, as must those of users whose enrolment was lost.

## What is left

As with a revocation, the manager has her powers from when the catalog saves again until the order is signed.

## Tests

`a_restore_brings_back_no_dismissed_manager_and_no_used_invitation_and_tells_every_member` in `cli/tests/cluster/lost_layout.rs`. Planted bugs: `restore-brings-back-a-manager`, `restore-brings-back-an-invitation`.
