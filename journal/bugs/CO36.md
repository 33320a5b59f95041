# CO36: setting small files aside used up the inodes, and stopped every primary

**State:** fixed. A model found it, testing the core.

## How it showed

40,000 small files had been deleted since the backups. After `recover`, each restored primary made a file for every one, and stopped with a full disk at each start. Only 40% of the bytes were used.

## Cause

The copy counted only bytes.

## Fix

It leaves a tenth of the inodes, or 100,000 if that is less. The rest waits in the packs, as since [FS11](FS11.md), and so does a private version's own file. A folder is completed once there are inodes for all of it.

## Cost

One more `statvfs` for each version that is set aside. `keel status` still does not look at inodes.

## Tests

`a_copy_waits_while_the_disk_is_short_of_inodes` in `store/src/set_aside.rs`. Planted: `a-copy-takes-the-last-inode`, `waiting-copies-take-the-last-inode`.
