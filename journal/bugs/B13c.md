# B13c: a job failed with its work done, while the catalog waited after a reboot

**State:** fixed

## How it showed

The tests that this round had changed were compared with their first forms. One of a recovery had been changed to let its first run fail, and to start a second. With its old timing it failed:
the ring was recovered and saved, but the job ended with "the catalog did not take it". It had passed before the fix of [B13](B13.md).

## Cause

Two members of the catalog had rebooted while a third was lost, so rule R1 had them wait a minute ([B13a](B13a.md)). The job's last step tells the catalog of the new epoch, and gave up after one request, which lasts 30 s.
Until someone ran the job again, clients could still believe the ring's old members.

## Fix

A move, a recovery, a split, a withdrawal and a change of administrators now repeat an announcement that gets no answer, as long as 2f+1 of the catalog's members answer with their keys and are not fenced
(`submit_patiently` in `admin/src/operator.rs`). They begin no new request after 90 s, so a liar cannot keep them longer. The catalog passes over an epoch that it knows, so a first request that applies late does no harm.

The first fix missed two places. The change of administrators still asked once. So did a job that publishes the servers which were added without the catalog, and it does that before it announces anything.
With real processes, `keel admin announce` then failed after 33 s. That step now waits in the same way. The catalog refuses a second copy of its order, which the job already took for success.

The minute itself remains, and is B13a. Every other request to the catalog still gives up after its one timeout. So `keel admin remove` can fail in that minute, and so can `rotate` between its publication and its announcements.
Both can be finished afterwards, the first by running it again and the second by `keel admin announce`.

Someone else then cut the power of three members at 20 moments of a move, in the simulator. With two or three back, each job succeeded and the catalog had the new epoch. With one back, each failed.

## Cost

If the catalog's members answer but certify nothing, each announcement fails after 90 to 120 s, where it failed after 30. `--timeout` shortens each request, but not the 90 s.

## Tests

`one_run_of_a_recovery_outlasts_lost_orders_and_a_reboot_of_the_fenced_members` in `sim/tests/seats/recoveries.rs` has the old timing. Planted: `job-gives-up-on-a-restarting-catalog`.

For the two other places there are `a_job_with_an_introduction_to_publish_outwaits_a_catalog_that_is_restarting` in the same file, and `a_change_of_administrators_outwaits_a_catalog_that_is_restarting` in `sim/tests/keys.rs`.
Planted: `introduction-gives-up-on-a-restarting-catalog` and `rotation-gives-up-on-a-restarting-catalog`. The simulator's operator now sees the catalog's refusal as a refusal, as the real one does. It used to see silence, and would have asked again.
