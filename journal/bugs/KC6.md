# KC6: one lying member filled the others' disks

**State:** fixed

## How it showed

A member pushed made-up chunks. Each honest member relayed them, and kept them for 48 hours.

## Cause

A push was stored on the word of any fellow member, and an unfinished upload on the word of any recent leaver.

## Fix

Rule X3. A pushed chunk waits in memory, for 5 s and up to 16 MiB for each sender, and is stored once a writer's request or a saved version names it (`chunks/src/unstored.rs`).
One leaver may hand a member up to a sixteenth of that member's room. Each chunk counts as 1 MiB.

## Cost

A push that is dropped too soon is fetched, 0.8 s later. Unfinished uploads beyond a leaver's share stay only on the members that had them. The share is counted in memory, so a member's restart gives a liar another.

## Tests

`a_lying_member_cannot_fill_the_disks_of_the_others` in `cli/tests/cluster/large_files.rs`. In `sim/tests/seats/full_disks.rs`: `a_push_that_no_writer_names_is_not_stored` and `a_leaver_hands_over_only_its_share_of_a_disk`. The planted bugs begin with `junk-is-`.
