# K72: a leader that is slow on purpose can cost more than its bar

**State:** its test passes, since [one deadline](../one-deadline.md). The rest of this page is from before that.

## How it showed

`cargo xtask sim trials searching --seeds 60` missed the bar of 400 ms, on the slowest 1% of saves, in seven runs of 120. The lab had also counted 47 changes of view in 22 s under two lying followers.

Run again, the careful searcher meets the bar in all 60 seeds. The rash one misses it in one, with 427 ms. Lying or replaying followers got no leader replaced in 60 seeds each.
One run of the lab with two lying primaries, for 22 s on a starved machine, replaced four leaders. Those two also led rings.

## Cause

At 40 saves a second, five slow ones make the 99th percentile, and a rash leader's delay and its replacement can both fall among them. The seed that misses was not traced further.

## Fix

None.

## Cost

Time, for under a second.

## Tests

The expected failure `a_rash_leader_is_held_to_the_bar_in_every_seed` in `sim/tests/trials.rs`.
