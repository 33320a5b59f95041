# WN1: an editor's save replaced a version that the mount had never opened

**State:** fixed

**Found by:** a model, reading the manual's warnings.

## How it showed

A program read a file and closed it. A colleague saved. The program wrote the file anew, and the colleague's version went to the history with no notice.

## Cause

A save named the version that its own `open` had found, and not the one that had been read.

## Fix

The mount remembers what was last read at each path (`volume/unread.rs`). Before a program cuts off other bytes there, overwrites them from the start, or renames a file onto them, they are kept as a conflict's copy, with a notice.

Giving the colleague the name was weighed: a deliberate `cp new old` would then not work until someone read `old`. Copying whatever another has saved, even if the path was never read here, was weighed: two sites that each write a status file would fill its folder with copies. So an editor that made the file and never read it is not covered, nor is one that moves the old file aside first, nor one that stays open across a new mount.

## Cost

About 100 bytes of memory for each file that has been read. A deliberate overwrite of a file that was read earlier and has changed since leaves a copy.

## Tests

`an_editors_save_keeps_a_version_that_came_after_its_last_read` in `mount/src/tests/conflicts.rs`, with a planted bug.
