# CL49: tools skipped a file whose bytes were lost, and deleted its last copy

**State:** fixed

**Found by:** a model, testing clients after a restore.

## How it showed

After a restore from backups, a secondary had kept two files' versions without their bytes. `rclone move` through `keel s3 --max-stale`, and `rsync -a --remove-source-files` into a mount, found them equal to the local files, and deleted those.

## Cause

The gateway asked for a version's bytes only in a fresh read. The mount never asked.

## Fix

Both use `Survivors` (`client/src/handle/content/survivors.rs`), which asks a quorum for the bytes of each version that was stored before the last recovery. A gateway that may be stale asks too, and waits 3 s for a quorum. A writable mount shows a lost file with the date 1970, as S3 does, and gives it a new inode if it had shown it before.

Without a quorum, such a gateway still cannot tell, nor can such a mount: they show the file as sound. Failing instead would end, for every older file, the reads in an outage that `--max-stale` is for. A tool that compares only names or sizes also still skips the file. Hiding it would let a sync *from* Keel delete the last copy.

## Cost

After a recovery, a writer's first sight of each older file takes a round trip, up to 256 at once. Nothing before one.

## Tests

`a_gateway_that_may_be_stale_shows_lost_bytes_too_and_still_needs_no_quorum` and `a_mount_shows_a_version_that_has_lost_its_bytes_as_older_than_any_copy` in `cli/tests/cluster/restores.rs`, each with a planted bug.
