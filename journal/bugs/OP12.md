# OP12: servers that came back after a recovery deleted their last saves

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

Three signers were killed just after a save, and the ring was recovered from the fourth member. They came back with whole disks, set aside the earlier saves, and deleted the last. `remove` then advised wiping the disks that had the rest.

## Cause

Only the final state was set aside. A client gathers the commit votes itself, and a member logs few certificates, so after a kill the last confirmed saves are in blocks that are not final.
The same mistake was in a leaver's check of its past, in a jump to a copied state, and where a certificate passes over a candidate. A damaged state was not set aside at all.

## Fix

`consensus/src/replica/set_aside.rs` has one list of the states that may have confirmed saves: the held lock of each term, and the final state. Every place that drops a state goes through it.
A recovery's losses are copied when the server enters its epoch, since after that a restart does not execute those blocks again.

That gives the store several states for one loss. It used to skip a state whose folder's name was taken, and the first copy released the pins of the second. Now each copy has its own pins, and adds a folder with what no other lists.

`replace` and `remove` name each server that keeps such saves, has yet to set them aside, or does not answer. `remove` then advises no wiping.

## What else was tried

- Setting aside every candidate of an ended epoch needs no record of locks. But a leader that is killed and replaced would then often set aside its own proposal, for which nobody voted.
- Setting aside every lock that a certificate passes would do so in ordinary view changes. Members with old disks go on only after 5 s, so that gap is the condition.

## Cost

A server may set aside a save that was prepared and never confirmed, even with no recovery, if its ring stood still for 5 s or it was away. Each final block costs one more hash of a header, and each step of PBFT a clone of an `Arc`.
The data folder gains `copied-out/`, which earlier releases ignore.

## Tests

In `sim/tests/seats/set_aside.rs`: `signers_that_come_back_after_a_recovery_set_aside_a_save_that_was_final_at_none` and `a_signer_sets_aside_a_save_that_was_not_final_when_restored_members_went_on_without_it`.
In `store/tests/store/set_aside.rs`: `each_dropped_state_adds_what_no_folder_lists_and_a_deleted_copy_is_not_made_again`. The advice is tested in `cli/tests/cluster/set_aside.rs`. Planted bug: `f6-only-the-final-state-is-set-aside`.
