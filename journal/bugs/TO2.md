# TO2: `salvage` exported the files of a dropped split as the latest

**State:** fixed

## How it showed

A model, testing the operator's tools, let a recovery drop a split, and gave a member that had it its seats back. A salvage of that server exited with 0, and had a deleted file and a dropped save among the latest.

## Cause

The members of a displaced ring keep its state (rule F6), and the salvage took the newest state of every ring in the folder.

## Fix

It leaves out, and names, a ring that another ring's epoch chain or the catalog in that folder displaces. A folder from before the recovery still gives both halves, since that is how dropped saves are rescued.

The displaced state stays on the server's disk, with any bytes that were erased since.

## Cost

None.

## Tests

`f6_a_folder_gives_nothing_of_a_split_that_a_recovery_has_dropped` in `cli/tests/cluster/salvage.rs`. Planted: `f6-salvage-exports-a-dropped-split`.
