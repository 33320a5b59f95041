# B13b: a ring waits a minute if f+1 members restart together while a liar answers no SYNC

**State:** open

## How it showed

Storm 770125, at f = 2, failed as "saves resume". Three of seven members had started within two seconds, and a liar answered no SYNC. The ring saved again 59 s after the storm. No save was lost, and no answer was wrong.

## Cause

It is the wait of [B13a](B13a.md), though most members never stopped. Each of the three had answers from three members that were in touch, and rule R1 wants four.

The storms did not name it as B13a, because the first member to sit out the minute was a second liar. It was then in touch, which ended the honest members' waits a moment early, and only an honest member's full minute counts.
That check is unchanged, so such a seed fails under its plain name.

## Fix

None was tried. Fewer than 2f answers from members that are in touch may miss everyone who knows of a lost vote, which is [B13](B13.md).

## Cost

None.

## Tests

`a_ring_resumes_within_seconds_if_fewer_than_half_restart_while_a_liar_answers_no_sync` in `sim/tests/restarts.rs`, which is expected to fail.
