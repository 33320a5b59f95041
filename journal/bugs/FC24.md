# FC24: `sync --delete` within Keel deleted a relabelled file

**State:** fixed

## How it showed

A model, trying to break the fix of [CM5](CM5.md), found it. The sync exited with 0.

## Cause

A delete compared bytes and permissions with the record, and not labels.

## Fix

A delete and a replacement share `protect_labels_since`, which compares the labels with those of the recorded version. If that has expired, any label is a conflict.

## Cost

One read for each such delete of a file that has had a new version since the last sync.

## Tests

`sync::likeness::a_sync_within_keel_deletes_no_file_that_was_relabelled`. Planted: `a-delete-ignores-labels`.
