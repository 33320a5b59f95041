# OP5: a primary filled one content disk and stopped, though its other was empty

**State:** fixed

## How it showed

A model, testing the operator's tools, filled the disk that had a server's open pack, and saved 45 MB.

## Cause

A disk was chosen only for a new pack, while content was admitted by the room of all disks together.

## Fix

A pack writer, and the compactor, close their pack once its disk is down to its reserve and another has room. A new pack goes to a disk with room.

## Cost

With several content folders, one `statvfs` each time a pack writer wakes.

## Tests

`an_open_pack_is_left_once_its_own_disk_is_full`, in the store. The planted bug is `pack-grows-on-a-full-disk`.
