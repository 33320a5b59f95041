# RD3: a member took the next epoch's honest leader for a cheat, and stopped voting

**State:** fixed

## How it showed

A model found it on release 0.3.0. A lying leader sent a member an invalid block. That member was cut off while the liar was deposed and the ring split. Back in touch, it complained that the honest leader had cheated, and 90 s later it was still "Copying". This broke promise P35.

## Cause

A new view cleared the flag that the leader had cheated, and a new epoch did not. So the member executed no proposal.

It could not catch up by fetching either. The proposals still waited among the orphans, where they passed for blocks that it had. Each was dropped when its turn came, and only then fetched, so the member gained one block in a round trip.
A busy ring makes more. Once it was 15 s behind it replayed, which `status` calls copying, and met the same orphans. A liar that stayed leader could do that to any one member.

## Fix

All that is held against a leader is one value, `Charges`, which is replaced whenever the view or the epoch is set. A cheat's proposals no longer become orphans.

The rate behind the guaranteed shares still outlives an epoch. It is no charge, and most epochs keep their leader.

## Cost

None.

## Tests

In `consensus/tests/member/watch.rs`: `what_is_held_against_a_leader_ends_with_its_epoch` and `a_cheats_later_blocks_are_fetched_together_once_they_are_certified`.
