# FC22: `sync --delete` took another NTFS disk for the same one

**State:** fixed

## How it showed

A model, trying to break the fix of [XC10](XC10.md), found it. The first disk's files were deleted from Keel. So were those of a missing bind mount at the top.

## Cause

FUSE gives an `f_fsid` of 0, and FAT and its like give the device's number. A bind mount was noticed only by comparing a folder with the one above.

## Fix

Such a disk is known by the kernel's UUID, or else by udev's link to its device, or else by what is mounted, if that is no device. A bind mount at the top, or from another disk, is known from `mountinfo`. Earlier records still match.

The time at which an NTFS root was made was weighed too, but disks that are formatted together could share it.

## Cost

A read of `mountinfo` or of `/dev/disk/by-uuid` for each mount in a listing. After an image or a remote folder is mounted by another name, the first sync that deletes needs `--yes`.

Without udev, two NTFS disks on one device still look alike, since only root may read the device. Only NTFS was run, with a link made by the test in udev's place.

## Tests

`folders::mounts::another_ntfs_disk_deletes_nothing` and `a_missing_bind_mount_at_the_top_deletes_nothing`. Planted: `all-fuse-disks-are-one`.
