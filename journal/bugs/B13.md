# B13: members with old disks took each other's word, and used a version number again

**State:** fixed, within an assumption. See [the later rule](../resuming-on-evidence.md). What follows is from before it.

## How it showed

Two members were restored from snapshots, and started together with one that had missed a save. The member that had everything was 5 s late. The three voted, and saved other content as version 1.

## Cause

Rule R1 waited for any 2f answers and 700 ms, and counted members that had just started themselves. An answer that came later was not checked for lost votes.

## Fix

An answer to a SYNC says whether its sender is in touch, which is to have had enough answers itself. Only 2f such answers allow the short wait. Otherwise a member waits for all the others, or for 60 s,
and logs `waited_for_silent_member`. It goes on asking a member that it went on without, and a lost vote in a late answer still makes it erase its keys.

A member now also notices that its folder is a copy, by the time of birth of an empty file, which it logs whenever it is in touch. A copy never gives up on a silent member, and stays a copy through further restarts until it has been in touch.

What remains is the same case with snapshots of the device, and the intact members silent for over a minute. Files that are restored over the old ones across a reboot, or to a file system without times of birth, look like such a snapshot. No rule can close that and also let a ring start by itself after a power cut with one member gone:
[protocol.md](../../docs/protocol.md#restarts) has the argument.

## Cost

If a member is down or silent, and so many others start together that fewer than 2f are in touch, the ring saves again after 60 s where it took 0.7 s. That includes a new ring's first start. One restart at a time costs
nothing more. `SyncInfo` has a new field. The minute breaks promise P34, which is [B13a](B13a.md).

A folder that was moved looks like an old one. If a member is gone and too few others are in touch, the ring then waits until an operator removes `data/born`. The vote log has a new record.

## Tests

In `sim/tests/restarts.rs`: `members_that_start_together_do_not_vouch_for_each_others_old_disks`, `a_ring_starts_by_itself_after_a_power_cut_that_one_member_does_not_survive`, and the expected failure
`members_with_old_disks_wait_however_long_the_intact_member_is_silent`. In `consensus/tests/member/restart.rs`: `r1_an_answer_counts_sooner_once_its_sender_is_in_touch` and
`r2_a_late_answer_shows_a_lost_vote_too_and_a_new_vote_does_not_look_lost`. Planted bugs: `r1-old-disks-vouch-for-each-other`, `r1-waits-for-ever-for-a-silent-member`, `r2-late-answer-ignored`, `r2-new-vote-is-a-lost-vote`.

For copies: `members_with_copied_folders_wait_however_long_the_intact_member_is_silent`, with the planted bug `r1-copies-give-up-on-a-silent-member`, `a_moved_folder_is_no_copy_once_its_member_has_been_in_touch`, and the store's
`a_copy_of_a_folder_has_another_time_of_birth`. With real processes: `audit/promise-check/probes.py copies`.

## Attacked

- **Broken, and mended.** A late answer counted only for a vote below all that the member had signed since its start. But an answer shows the member's highest votes, and after a rollback those are most often above the new ones.
  Such a vote now counts too: `r2_a_late_answer_shows_a_lost_vote_above_all_that_were_signed_since`, with the planted bug `r2-higher-lost-vote-ignored`. A lost vote between the lowest and the highest new one still goes unnoticed.
- **A liar that answers no SYNC** forces the minute whenever too few others are in touch. See [B13a](B13a.md).
- **Broken by that change, and mended.** A vote whose epoch ended while it waited for the disk was signed, but neither sent nor noted. A liar can work out its signature from another statement of the same batch, and by showing it made an honest member erase its keys.
  Every signed vote is now noted: `r2_a_vote_that_was_signed_too_late_to_be_sent_does_not_look_lost`, with the planted bug `r2-unsent-vote-is-a-lost-vote`.
- **Held.** The longer wait hides none of the planted bugs of R1 to R3.
- The first reproduction, as it was written, now stops in its setup: it restarts three members and expects a save before the minute is over. The tests above have its case.
- **Broken, and mended.** An old log that was put back in place, with no reboot, was treated like a power cut, though the count in memory showed its loss. The server now makes `born` anew, so the folder is a copy from then on:
  `an_old_log_that_is_put_back_in_place_makes_the_folder_a_copy` in the store's tests, with the planted bug `r1-a-known-loss-is-forgotten`. A log whose last synced group is damaged counts as a copy too.
- **Mended, by reading.** The new `born` was not synced, so a power cut straight after could bring the old one back. The folder is now synced before the count starts again. No test cuts the power there, but
  `the_mark_of_a_copy_is_synced_before_the_tally_starts_again` sees a slow device's sync between the two, with the planted bug `r1-a-copys-mark-is-not-synced`.
