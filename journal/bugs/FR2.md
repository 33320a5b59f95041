# FR2: a recovery from backups filled the disks of all the primaries

**State:** fixed. A model found it, testing the fixes of recovery.

## How it showed

Large files were rewritten after the backups, and their old versions had expired. Each restored primary copied those to `data/set-aside`, filled its disk, and stopped, at each start.

## Cause

A full disk stops a server that sets saves aside, since a ring can do without that server. The fix of [OP28](OP28.md) made all the members do so at once.

## Fix

A ring's expired versions take at most half of the room above the reserve, on the disk that they are copied to. The list names the rest with *no room*. Saves that a recovery has dropped are still always copied.

Keeping the rest in the packs would need pins that outlast a restart, and a command to read them out.

## Cost

The bytes of an expired version that did not fit were only in the backups, until [FS11](FS11.md) was fixed.

## Tests

`an_expired_version_is_copied_only_if_room_is_left_and_a_dropped_save_always` in `store/src/set_aside.rs`. Planted bug: `expired-versions-fill-the-disk`.
