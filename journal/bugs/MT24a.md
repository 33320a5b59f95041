# MT24a: after a recovery, the mounted folder itself kept a lost mode

**State:** fixed

**Found by:** a model, fixing MT24.

## How it showed

A restore dropped a `chmod 700` of the mounted folder. After `keel accept-loss` it still showed 700, where Keel had 755.

## Cause

No lookup reads that folder's marker. It was read only when the feed named a higher version, and the feed names nothing at a recovery. A colleague's `chmod` among over 4,000 changes, or in a mount with `--max-stale`, was missed in the same way.

## Fix

It is also read whenever the feed has lost track, and an earlier version is taken unless a later one came during the read.

## Cost

One read at the user's site each time that the feed loses track.

## Tests

`the_mounted_folder_shows_its_earlier_mode_once_a_recovery_has_dropped_the_later` in `mount/src/tests/states.rs`, with a planted bug.
