# MT7: with several writers, a small journal's disk gave `ENOSPC` though saving freed it

**State:** fixed

**Found by:** a model, testing the mount.

## How it showed

Four programs wrote 80 MiB each, with 180 MiB under the journal. Three failed.

## Cause

A write made room once and tried once more. Another writer could take the room first, or still be deleting the freed segment.

## Fix

A write tries again for as long as making room has saved something. Sweeps take turns.

## Cost

None that was measured.

## Tests

`several_writers_wait_for_room_in_a_small_journal` in `cli/tests/cluster/mounted.rs`.
