# FU3: after a restore, an erased file was back as a plain file

**State:** fixed

## Cause

A restored member set aside every version that had been replaced or deleted since its backup, whether or not anything was lost. That included a file which its owner had erased meanwhile, and Keel never deletes such a folder.

## Fix

Replaced versions are no longer set aside. A member keeps them in its packs only while it lacks what replaced them, and not if they were erased: see [older bytes](../older-bytes.md).

## Tests

`an_erased_version_is_not_kept_whether_it_was_erased_before_the_loss_or_after` in `sim/tests/seats/fallbacks.rs`, and `a_restore_keeps_the_backups_version_with_its_labels_and_what_only_a_cache_has`.
