# MT10: after `keel pending`, `keel unmount` refused a killed mount

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

It said that the folder was mounted with another profile, and left the dead mount.

## Cause

`keel pending` removed every journal without changes, and `keel unmount` knows a mount by its journal.

## Fix

`keel pending` keeps a journal while a dead mount is at its folder.

## Cost

A dead mount's notices are listed until it is unmounted.

## Tests

`a_killed_mount_is_unmounted_after_its_changes_were_listed` in `cli/tests/cluster/mounted.rs`.
