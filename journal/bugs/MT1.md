# MT1: a mount took a restored version for its own lost save, and saved a mixture

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

A mount was killed while a file was written. A colleague restored version 1. `keel unmount` laid the last writes over that, and exited with 0.

## Cause

A mount knew its own saves by a label alone, and a restore, a copy and a move all keep labels.

## Fix

The label now names the version that the save replaces. It counts only on the version that directly follows that one, which no copy can be. `Volume::last_own_save` has the rule, for recovery and for lost answers.

A journal of release 00a1d654 may rest on a label without that number. Such a label counts unless an older kept version has the same one.

Dropping the label in each call that copies would not have covered moves, which the ring makes, nor clients of an earlier release.

## Cost

A label is a few bytes longer.

## Tests

`a_restored_version_is_not_taken_for_the_mounts_own_save` and `a_save_with_a_label_of_the_first_kind_is_known_after_a_kill` in `mount/src/tests/journal.rs`. Planted bug: `mount-takes-a-restore-for-its-own-save`.
