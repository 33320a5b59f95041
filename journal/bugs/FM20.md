# FM20: an expired marker stopped a mount of an earlier time

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

`touch d` had replaced a folder's marker, and the old one had expired. `keel mount --at` did not start, though `keel cat --at` read `d/f`.

## Cause

The library's `stat` of a folder read the first path in it, and failed if that was not known, even at the project's top.

## Fix

It then asks the parent's listing, in which any known file shows its folder. The folder has no mode or time of its own. The same holds in Rust and Python.

Listing the folder whose own marker is unknown still fails with that cause.

## Cost

None.

## Tests

`a_mount_of_an_earlier_time_reads_below_folders_whose_markers_have_expired` in `cli/tests/cluster/mounted.rs`, with a planted bug.
