# LG4: `keel mv -r` moved most of a locked folder

**State:** fixed. A model found it.

## Cause

The ring refused only the request that had the locked file, of up to 16 that were under way. Python moves each file by itself.

## Fix

A folder that moves in several requests is leased first, as in a mount, by `Project::lease_to_move`. That costs two saves, and keeps out a lock that comes during the move too. A guard on each request would cost none, but it cannot name a folder that spans rings, and a later lock would still tear the folder.

After a kill the lease keeps other users' moves, and all locks, out of the folder for a minute. The user's own next move passes it. For a project's top, see [MO7](MO7.md).

## Tests

`no_part_of_a_folder_moves_from_beside_a_lock`, with a planted bug, and that of [LG5](LG5.md).
