# OP49: the name of a snapshot that 00a1d654 took is used again after a restore

**State:** not fixed. No disk has the name, so it is among the manual's limits.

## How it showed

A model found it, testing upgrades and restores. A snapshot was taken under 00a1d654. The cluster was upgraded, and restored from an earlier backup. Its taker ran `accept-loss`, and could then take another snapshot of that name.

## Cause

Rule N9 rests on the profile's record of snapshots, which 00a1d654 did not keep.

In the script the user runs no command between the upgrade and the restore. So the name is then on no disk: her profile never had it, and every server is from before it. Take a second run, in which she gave the snapshot another name. Nothing that is left tells which name was used, so a rule that refuses this one must refuse every name, for good.

## What was done

A profile now records each of its user's snapshots that it lists. So `keel snapshot ls` after the upgrade closes the case for a project, as a read of each snapshot did already. The upgrade's steps say so.

Learning them at a project's first use would spare that step. It adds a read that may fail to every command's lookup, and would not pass the script either, so it was not built.

## Tests

`n9_a_listing_tells_a_profile_of_the_snapshots_that_it_took_without_a_record` in `cli/tests/cluster/lost_names.rs`. Planted: `n9-listing-teaches-nothing`.
