# K116-starved: two tests of the commands failed on a starved machine

**State:** fixed

## How it showed

Each failed once, at a load of over 100. Neither log was kept, so the second cause comes from reading.

## Cause

`a_profile_that_cannot_be_written_does_not_hide_an_unknown_outcome` paused four primaries, which ends the catalog's quorum too. If 2 s had passed since the last save, the project's name could not be confirmed, and the update was rightly never sent.

`a_watch_that_is_killed_before_its_answers_come_meets_no_conflict_with_itself` polled for a file that has bytes only while a round lasts. A test that was held up for that long waited for good.

## Fix

The first uses a ring of four, and pauses two members, so the catalog confirms the name. It now always waits for the confirmation to lapse. The second polls a descriptor of that file, which keeps its bytes when the file is replaced. It kills the watch at the same moment as before.

## Cost

The first test takes 3 s longer.

## Tests

Those two. Neither assertion has changed.
