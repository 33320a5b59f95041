# B8: the keys of an epoch that ended long ago could disable a ring's present members

**State:** fixed

## How it showed

A thief with a quorum of the first epoch's keys showed each member a certificate of that epoch at height 2^40. Each took it as a goal, and counted itself as copying for good. After the leader's next crash, three honest members saved nothing.

## Cause

A member ignored a certificate above a recovery's cut, but not one above the handover that ended its epoch.

## Fix

One test, `EpochChain::has_lost`, now decides wherever a certificate of an ended epoch comes in: from a peer's answer to SYNC, with a range of blocks, or with an offer of a state to copy.
A member that took such a certificate before it knew of the handover forgets it on entering the next epoch, and no longer waits for that height under rule R1.

A certificate of an ended epoch that is no higher than its end is still believed, since a member that is behind catches up by those. That is the open bug [B8a](B8a.md).

## Cost

None.

## Tests

`a_certificate_past_the_end_of_its_epoch_is_ignored` in `sim/tests/seats/past_keys_stall.rs`, and `e1_a_certificate_past_the_end_of_its_epoch_is_forgotten_once_that_end_is_known` in `consensus/tests/member/epochs.rs`.
Planted bugs: `e1-certificate-past-its-epoch-is-taken` and `e1-certificate-past-its-epoch-is-kept`. The checks on ranges and on offers have no tests of their own.
