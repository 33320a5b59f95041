# FM29: unmounting a killed mount did not tell of a recovery's loss

**State:** fixed

**Found by:** a model, trying to break [CL43](CL43.md)'s fix.

## How it showed

A restore dropped a file that a mount had saved and synced. The mount was killed, and `keel unmount` exited with 0 and said nothing. Without the kill it exited with 4.

## Cause

Only a mount that ends in good order asked for losses. `keel unmount` starts a mount in a killed one's place only if changes are pending.

## Fix

`keel unmount` asks for itself if the mount has left a journal with no changes. It does not if that mount only read, or was another user's or another project's.

It starts no mount for this. That would fail in an outage, or once the project is removed, though nothing is left to save. As with a running mount, only a proven loss fails the command.

## Cost

Unmounting after a kill or a notice opens the project and makes one round. In an outage it takes up to 10 s more, and succeeds.

## Tests

`mounted::a_dropped_save_is_told_of_though_its_mount_was_killed`. Planted: `unmount-hides-a-killed-mounts-loss`.
