# K115: `keel mount` exited with 1 in an outage

**State:** fixed

## How it showed

A model ran the outside checker. Two mounts that started while their ring had no quorum exited with 1, and not 5.

## Cause

An error of `Mount::start` had no class, and so counted as a local one. The command looks up its project and folder before that, so the outage had to begin in between.
That misled the first attempts to show it: with the outage begun first, 00a1d654 exits with 5 or mounts, under each of ten sets of options.

## Fix

`not_started` in `cli/src/commands/mount/mod.rs` gives that error its class. It came with the fix of [MT19](MT19.md).

## Cost

None.

## Tests

`a_mount_that_meets_an_outage_late_in_its_start_exits_with_5` in `cli/tests/cluster/mounted.rs`.
