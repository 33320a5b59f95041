# MT24: a mount that ran through a recovery kept a folder's lost mode

**State:** fixed

**Found by:** a model, following a lead.

## How it showed

A restore from backups dropped a `chmod 700`. After `keel accept-loss`, the running mount still showed 700, where Keel had 755. `rmdir` of such a folder was dropped, with the notice that someone else had saved it.

## Cause

A folder took a marker only if its number was higher.

## Fix

It takes that of any read which began after it took the last. The mounted folder itself was [MT24a](MT24a.md).

## Cost

None.

## Tests

`a_folder_shows_its_earlier_mode_once_a_recovery_has_dropped_the_later` in `mount/src/tests/states.rs`, with a planted bug.
