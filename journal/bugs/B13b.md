# B13b: a ring waits a minute if f+1 members restart together while a liar answers no SYNC

**State:** fixed

## How it showed

Storm 770125, at f = 2, failed as "saves resume". Three of seven members had started within two seconds, and a liar answered no SYNC. The ring saved again 59 s after the storm. No save was lost, and no answer was wrong.

## Cause

It is the wait of [B13a](B13a.md), though most members never stopped. Each of the three had answers from three members that were in touch, and rule R1 wants four.

The storms did not name it as B13a, because the first member to sit out the minute was a second liar. It was then in touch, which ended the honest members' waits a moment early, and only an honest member's full minute counts.
That check is unchanged, so such a seed fails under its plain name.

## Fix

A member that can tell that it has lost nothing is like one that was only paused, so it is in touch from its start. The evidence is a count of the log's synced records, in a file in `/dev/shm`, which no restore of a disk brings back.
The count has a random number, the *streak*, which changes if a start finds the count missing or the log shorter. A member logs the streak whenever it is in touch, so a second restart does not make an old disk look whole.

If the machines reboot, the evidence is gone, and the minute is lost as before. That is [B13a](B13a.md), for which no fix is possible.

Rejected: making do with f+1 answers from members that are in touch. That is enough if nobody lies, but one liar among them could then hide a save, and at f = 1 it changes nothing.

## Cost

One write of 48 bytes to memory for each sync of the log, which was not measured. The file stays until the next reboot.

The count knows only of runs on this machine. A server that is moved to another machine, votes there, and is then started from its old folder on the first, takes that folder for whole, as a paused copy of it would.

## Tests

In `sim/tests/restarts.rs`: `a_ring_resumes_within_seconds_if_fewer_than_half_restart_while_a_liar_answers_no_sync` and `a_ring_resumes_within_seconds_if_all_its_members_are_killed_and_one_stays_down`. The store's
`a_streak_outlasts_a_restart_but_not_an_old_log_or_a_reboot`. Planted bugs: `r1-a-whole-log-counts-for-nothing` and `r1-an-old-log-keeps-its-streak`.

## Attacked

Broken twice, and mended. In each case an old log passed for whole.

- **Two folders with one key shared a count,** as the clusters of two runs of the lab with one seed do. The count now names its folder's path, and any other folder starts a new streak. So a folder that is moved loses its streak:
  `the_tally_of_another_folder_neither_vouches_for_a_log_nor_accuses_it`, with the planted bug `r1-another-folders-tally-vouches`.
- **A server that could not use its count left it there,** as when another user had linked to the file. A later start believed it. The server now removes such a file:
  `a_tally_that_has_missed_a_run_vouches_for_no_log`, with the planted bug `r1-a-stale-tally-vouches`. A run that cannot reach the file at all, as in a container, is like one on another machine.
