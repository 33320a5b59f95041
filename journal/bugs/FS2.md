# FS2: a full content disk stopped the server, if its other disk was just inside its reserve

**State:** fixed

## How it showed

A model, trying to break the fix of [OP5](OP5.md), filled the disk with the open pack while the other was 91% full. Small saves then ended the server.

## Cause

Small saves were admitted by the disk with most of its reserve left. But a pack left its disk only for one with its whole reserve.

## Fix

Admission, the end of a pack and the choice of the next disk all go by the share of the reserve that is left.

## Cost

Disks that are all within their reserves take turns, with packs of about an eighth of a reserve.

## Tests

The store's `a_pack_leaves_a_full_disk_whenever_the_disks_together_still_take_saves`.
