# FM18: a quota split a saved folder's rename

**State:** fixed

**Found by:** a model, testing the mount's fixes.

## How it showed

`mv draft final` of 600 files failed at the quota, with 255 of them moved. `sync` then went on failing.

## Cause

Only a new folder's size was compared with the quota first.

## Fix

So is that of a move of several requests, with an estimate for its names. The bytes are left out if the project keeps no old versions: such a move was seen to fit.

Others' saves, or versions that a snapshot keeps in such a project, can still fill the quota during a move. It then stays pending, as after any error.

## Cost

A move that would fit with under about 200 bytes a file to spare is refused, or 400 if no old versions are kept.

## Tests

`a_saved_folder_whose_move_does_not_fit_in_the_quota_keeps_its_name` in `cli/tests/cluster/mounted.rs`, with a planted bug.
