# OP53: a ring that kept a lost `rotate` never again took a revocation

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

Some rings were down while an administrator who had not heard of a `rotate` recovered the catalog. After the second recovery they saved, but refused all news of the catalog, so a revoked user went on reading. A ring of a site that was added since could not be recovered.

## Cause

The catalog's chain has a recovery by keys that these rings know to be retired. Their servers could not follow it ([OP44a](OP44a.md)). Nor did rule W7 let members vouch for a committee under the administrators that the ring already knew the catalog to have.

## Fix

Members vouch for the committee of the catalog's last recovery, if the ring cannot check an earlier one, and its administrators have consented to the last. That covers a repeated `rotate`, and a later one. Ruleset 2 takes that word.

## What else was weighed

Vouching for the first committee under the ring's administrators, as before. Retired keys can forge a handover to those, and deceive a member with an empty disk.

## What is left

[OP53a](OP53a.md). A ring that is still under ruleset 1 takes the word only once it has raised its rules.

## Cost

A change to ruleset 2.

## Tests

`rings_that_kept_a_lost_change_follow_the_catalog_again` and `rings_that_kept_a_lost_change_follow_a_catalog_that_has_repeated_it`, in `cli/tests/cluster/lost_rotations.rs`, and `retired_keys::o5_a_ring_takes_its_members_word_for_a_later_recovery_by_the_same_administrators`. Planted: `o5-a-ring-never-follows-the-second-recovery`, `o5-members-vouch-for-retired-keys`.
