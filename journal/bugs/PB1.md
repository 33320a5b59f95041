# PB1: a folder's time did not move with a colleague's new file

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

Python did not find a colleague's new module, since it lists a folder again only if its time has moved.

## Cause

Only the mount's own changes moved a folder's time, and `stat` of a folder asked Keel nothing.

## Fix

`stat` of a folder reads the feed, and news that the tree does not have yet moves the time. The mount's own saves do not, or `cp -a` would lose its times. Where the feed cannot tell, a folder that a program has listed is listed again.

The kernel asks the same of each folder on a path, to check permissions. So once rounds have gone unanswered for 3 s, `stat` gives what is known, and pending files stay within reach.

## Cost

See [MT3](MT3.md). The time may also move for a change deeper down, in a subfolder that the mount has not read.

## Tests

`a_folders_time_moves_with_anothers_names_and_not_with_its_own_saves` in `mount/src/tests/states.rs`.
