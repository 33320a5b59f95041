# WN5: a removed owner still read a private project with another key of hers

**State:** fixed

## How it showed

A model found it, reading the manual's warnings. An owner shared a private project with a second key of her own, and was removed. That key read what was saved afterwards.

## Cause

`unshare` removed only her recovery keys, and printed the list of holders.

## Fix

The library refuses to remove a member who brought in keys that still hold the project's key, until the remover says whether they go or stay. It follows the keyring's whole log, so a key in between that was removed hides nothing. The remover's own key, and those that she brought in, do not count.

Nothing shows whose a key is. Removing them all by default was rejected: removing a founder's lost key would then shut out every colleague.

## Cost

Such an `unshare` exits with 2 until it is given `--added-keys`. The site cannot give that option, and names the command.

## Tests

`no_key_that_a_removed_owner_brought_in_stays_unless_the_remover_says_so` in `cli/tests/cluster/private_projects.rs`. Planted: `removed-owners-keys-stay`.
