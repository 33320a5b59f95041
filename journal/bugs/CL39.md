# CL39: of two containers with one profile, the second's `sync` replaced the first's results

**State:** fixed

## How it showed

A model, following the leads, found it. Each had its own `/out`, and the image's empty `/etc/machine-id`.

## Cause

A record knows a folder by its path and its machine's id. So the second job's file passed for an edit of the first's.

## Fix

The record has each file's mount, and already held back the delete of a file that was in another. To replace such a file is now a conflict too. A bind mount above the top counts as well, unless the same folder is still there.

## Cost

After a folder has moved to another disk under the same path, or a tmpfs or a container has been made anew, the first sync that replaces a file needs `--yes`. Each listing looks at the folders above its top.

## Tests

`folders::mounts::a_sync_replaces_nothing_that_came_from_another_folder_at_its_path`. Planted: `a-sync-replaces-another-containers-file`.

## What else was weighed

To put the mount or the host's name into the record's name would orphan every existing record, and the guard against a missing disk needs one record for both.
