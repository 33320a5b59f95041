# CL35: after a split, a folder's move that was cut short could never end

**State:** fixed

**Found by:** a model, testing the clients.

## How it showed

A mount was killed during `mv old new`, and the project was split between the names. From then on each `sync` and `keel unmount` failed with `EXDEV`.

## Cause

The rest could only be moved within one ring.

## Fix

Each remaining file is then copied with its labels, and deleted on the condition of its version. The copy's label names that version, so that the next mount knows it from a colleague's file, and only deletes.

## Cost

Two updates for each such file. Both names have it in between.

## Tests

`a_folders_move_ends_though_the_project_is_split_between_its_names_meanwhile` in `mount/src/tests/renames.rs`, with two planted bugs.
