# KH20c: a ring that split while a quota was being divided had no room at all

**State:** fixed

## How it showed

`no_mix_of_commands_kills_splits_and_moves_breaks_a_promise` failed now and then: a save was refused as over its quota, in a project that was nearly empty.

## Cause

The fix of [KH20](KH20.md) has the owner's client divide a quota among the rings that it sees, and each ring take its share from the project's log. A ring that split off between those two steps found no share under its
own first path, and took none. The command then divided again, but saves were refused meanwhile, and for good if the command had been killed.

## Fix

A ring notes the paths at which it and its forebears have cut the project. It takes the share of the ring that it split from, halved for each cut that the division did not know of (`QuotaShares::of`).
So both halves have a share, and the shares never add up to more than the quota. What the rings hold could, so [KH20e](KH20e.md) has since replaced the halving.

## Cost

A ring's state has a new note, which grows by one path with each split. A half that holds more than half of the share is still full until the quota is divided again, while the other half may fill its own share.

## Tests

`rings_that_split_after_a_quota_was_divided_share_their_part_of_it` in `execution/tests/execution/splits.rs`, which catches the planted bug `quota-share-not-halved-by-a-later-split`.
