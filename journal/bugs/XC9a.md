# XC9a: on Btrfs, `cp -r` missed a name that was replaced without pause

**State:** fixed

## How it showed

The model that fixed [XC9](XC9.md) found it. The copy exited with 0, and lacked a file that was never absent.

## Cause

A busy folder was read three times, and each reading can miss such a name.

## Fix

From the second reading on, inotify tells of each name that is renamed into the folder, and those count too. The kernel queues that notice under the folder's lock, so a name is in the reading or in a notice.
A folder that changed within the last tick of the kernel's clock counts as busy, since its time may not show the next change.

## Cost

One inotify queue for a busy folder, while it is read. A user who has used up her queues gets only the three readings.

## Tests

`folders::mounts::a_name_that_keel_lacks_is_listed_though_it_is_replaced_without_pause`. Planted: `a-busy-folder-is-only-read-again`.
