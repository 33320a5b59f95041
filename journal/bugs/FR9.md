# FR9: `project show` said that there were no losses when no primary answered

**State:** fixed. A model found it, trying to break the fixes of recovery.

## How it showed

With only a secondary in reach, it printed `"losses":[]` for a project that had been recovered.

## Cause

An empty survey passed for a history with no recovery.

## Fix

If the survey does not reach the era that the client knows, `losses` is `null`, and the text says that they are not known.

## Tests

`a_restore_keeps_the_backups_version_with_its_labels_and_what_only_a_cache_has`, in `cli/tests/cluster/lost_layout.rs`.
