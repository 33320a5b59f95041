# FM24: `keel unmount` waited for ever for a dead container's mount

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

A journal's disk had no `flock`, and the mount's container was killed. `keel unmount` said that it waited, with nobody saving. It was new with [PC10](PC10.md)'s fix.

## Cause

An owner whose end cannot be seen counted as a running one.

## Fix

Those are now two answers. For such an owner, `keel unmount` first ends the folder's other mounts, waits 10 s, and then fails and names the link to remove. A new mount at that folder says the same. Taking the journal over after a time was weighed: a paused container would then share it.

## Cost

If that mount does run, in another container, and needs more than 10 s, `keel unmount` fails while it goes on saving.

## Tests

`unmounting_names_the_link_of_a_mount_whose_end_it_cannot_see` in `cli/tests/cluster/mounted.rs`, with a planted bug.
