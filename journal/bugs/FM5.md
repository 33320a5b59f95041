# FM5: a kill during the rename of a new folder published a part of it

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

A job wrote 3,000 files in `draft`, and renamed it to `final`. After a kill of the mount, both names kept a part for good.

## Cause

The fix of MT5 saved a new folder under its old name, and had Keel move it 256 files at a time. The journal had no record of that.

## Fix

Every rename of a folder that Keel decides takes the lease of its new name. Under it, a new folder is checked against a fresh read, redirected in one frame of the journal, and saved. The lease ends after that, so no other site finds the name missing or empty meanwhile.

Claiming the name by its marker was weighed: a kill just after the claim would leave an empty `final`.

A folder that is already saved still moves in parts. If a mount is killed after the frame and before its first save, and stays down for a minute, another site can take the name, and the two folders merge. The first rename never returned then.

## Cost

Two more updates and a round for each such rename. After a kill, another site's rename to that name may wait for a minute.

## Tests

`a_kill_leaves_a_new_folder_whole_under_one_of_its_names` in `mount/src/tests/renames.rs`. MT5's test now drains the loser, whose folder a failed rename no longer saves.
