# CM8: with the profile's disk full, commands reported only a failure, though they had applied

**State:** fixed

## How it showed

A model, filling disks under the commands, found it. `cp --if-absent` took a claim, and exited with 1. So did `rm` and `publish`, and a `cp` whose output went to a full disk.

## Cause

An answer is recorded before it is shown. If that failed, the results were dropped.

## Fix

A command that may update first writes a block to the profile, so it usually fails before it sends anything. If recording or printing fails once an update is signed, `UserCtx::show` prints the results on standard error, and the exit code is 5. That holds for every command of a user. A reader that has left still gives 141.

## Cost

One unsynced temporary file for each such command.

## Tests

`folders::mounts::a_full_disk_hides_no_update_and_no_answer_goes_unrecorded`. Planted: `a-full-disk-hides-an-update`.
