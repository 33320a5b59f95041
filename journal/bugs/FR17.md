# FR17: repeating a lost `rotate` shut out everyone who knew of it

**State:** fixed. A model found it, trying to break the fix of [OP44](OP44.md).

## How it showed

After a restore, an administrator whose profile lacked a `rotate` recovered the cluster, and typed that `rotate` again. No profile that had seen the first could read the catalog, or give an order. So its revocations stayed lost.

## Cause

An appointment is its order's digest, which covers the date. The two changes were a fork, and each side took the other for retired keys.

## Fix

Rule O5. A change takes the place of a lost one if it is dated later, and appoints none but the same keys with no lower threshold. Nobody gains a say by that. `recover` from a profile that knows of the lost one recovers the catalog once more, under the repetition, and clients and signers follow it.
A directory drops the changes that followed the lost one. It keeps their proof, so that the revocations which were given under them are repeated.

If the later change appoints anyone else, nothing tells it from a theft of the retired keys. `recover` then says so, and a further `rotate` to the lost change's administrators mends it.

## What else was weighed

- **Following the repetition with no recovery.** It is public, so retired keys could hang it on a forged chain.
- **Any change that a threshold of ours has signed.** The nominees of a rival change that was never published would gain power.
- **A digest without the date.** Released clusters have the present one in their chains.

## Cost

Such a profile keeps one more layout for good, and so do the invitations that it makes.

## Tests

`a_repeated_change_takes_the_place_of_a_lost_one_if_it_gives_nobody_else_a_say` and `the_changes_that_followed_a_lost_one_go_with_it`, in `cli/tests/cluster/lost_rotations.rs`. Planted: `o5-a-repetition-shuts-clients-out`, `o5-a-repetition-may-appoint-anyone`, `o5-changes-outlive-the-lost-one`.
