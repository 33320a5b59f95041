# CL3: a read at a time whose saves a recovery had dropped gave other files

**State:** fixed

## How it showed

A model found it, testing the clients. `keel://p@TIME` gave two new files before a recovery, and one old file after it, with exit code 0.

## Cause

Nothing recorded that the ring knows nothing of the times from the recovered header to the new era.

## Fix

Under ruleset 2, the first block of a provisional era notes those times in the `Timeline`. The lookup answers `NotKept` for them, so every interface fails, and `restore --at` leaves each file alone. A recovery that has proved that nothing is lost notes nothing. A timeline without lost times keeps its bytes.

Recoveries under earlier rules noted nothing, so their times are still read from the surviving history.

## Cost

Ruleset 2, and 16 bytes for each such recovery, up to 32. `restore -r --at` reads the timeline once for each page, even if no file in it has changed.

## Tests

`n5_nothing_is_read_at_a_time_whose_saves_a_recovery_may_have_lost` in `execution/tests/execution/snapshots.rs`. Planted: `n5-lost-times-are-not-noted`.
