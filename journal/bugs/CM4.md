# CM4: a sync from Keel changed other files' permissions through a hard link

**State:** fixed

## How it showed

A model, testing the commands, found it. A file outside the folder became writable by everybody.

## Cause

A change of mode or time alone was made in place, whatever the count of links.

## Fix

A file with other names is replaced, as for changed bytes. A link that is made after the listing moves the change time, which is checked.

## Cost

Such a file is fetched again.

## Tests

`sync::likeness::a_sync_changes_no_other_name_of_a_file`. Planted: `sync-changes-a-hard-link-in-place`.
