# KE4: an `unshare` that was cut short left the owner's recovery key in the later rings

**State:** fixed

## How it showed

The `unshare` was run again and succeeded. With her recovery key, the removed owner then erased a file in the second ring. Given a name, the second run failed instead.

## Cause

The second run worked out whom to remove from the keyring, which no longer had the recovery key. The same held when a ring had lost the first run in a recovery.

## Fix

Later rings now apply the first run's own request, without the command ([KH20](KH20.md)). When lost entries of a keyring are appended again, those whom they removed
lose their rights with them. `unshare` takes the name of a former holder of the key.

## Cost

As for KH20. An `unshare` by name reads the whole keyring. Not measured.

## Tests

`an_unshare_that_is_killed_takes_the_owners_recovery_key_out_of_every_ring_and_can_be_run_again` and `repeating_an_unshare_that_the_ring_has_lost_takes_the_recovery_keys_right_too`.
Planted bugs: `propagation-keyring-grants-dropped`, `restored-keyring-keeps-rights`.
