# FM30: `keel pending` garbled a recovery's notice

**State:** fixed

**Found by:** a model, trying to break [CL43](CL43.md)'s fix.

## How it showed

The line read `keel://p/a recovery or a restore has dropped saves`.

## Cause

The command put the project's address before each notice, and the new one begins with no path.

## Fix

That notice follows the mounted folder's address and a colon. The other two places that print notices add no address.

## Cost

None.

## Tests

`mounted::a_dropped_save_is_told_of_though_its_mount_was_killed`. Planted: `pending-takes-any-notice-for-a-path`.
