# B13c: a job failed with its work done, while the catalog waited after a reboot

**State:** fixed

## How it showed

The tests that this round had changed were compared with their first forms. One of a recovery had been changed to let its first run fail, and to start a second. With its old timing it failed:
the ring was recovered and saved, but the job ended with "the catalog did not take it". It had passed before the fix of [B13](B13.md).

## Cause

Two members of the catalog had rebooted while a third was lost, so rule R1 had them wait a minute ([B13a](B13a.md)). The job's last step tells the catalog of the new epoch, and gave up after one request, which lasts 30 s.
Until someone ran the job again, clients could still believe the ring's old members.

## Fix

A move, a recovery, a split and a withdrawal now ask again for up to 90 s, as long as 2f+1 of the catalog's members answer and are not fenced (`announce_patiently` in `admin/src/operator.rs`). To announce an epoch twice changes nothing.
The minute itself remains, and is B13a. A job that only begins in that minute can still fail in its first request to the catalog, before it has changed anything.

## Cost

If the catalog's members run but certify nothing, such a job fails up to 90 s later.

## Tests

`one_run_of_a_recovery_outlasts_lost_orders_and_a_reboot_of_the_fenced_members` in `sim/tests/seats/recoveries.rs` has the old timing. Planted: `job-gives-up-on-a-restarting-catalog`.
