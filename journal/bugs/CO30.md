# CO30: a ring that needed a member with a slow disk deposed its leaders without end

**State:** fixed

## How it showed

A model, testing the core, made one member's syncs take 1.8 s, and stopped another. Seven of eight saves ended as unknown, half of the fresh reads failed, and over 50 leaders were deposed in 90 s.

## Cause

A member allows for its own delay, or for one that f+1 others report. The two quick members so allowed nothing for the one whose votes every quorum needed. The backoff made a view long enough now and then, and ended with each success.

## Fix

Rule L7: a member also allows for the slowest member of the quickest quorum that is fit. With all members up, that is no more than before.

## Cost

While a member is down, one liar's word can stretch the deadlines. It could stop the ring then anyway.
`ok-to-stop` still counts a member until one write has taken 20 s, and the ring then saves at that member's pace.

## Tests

`a_ring_that_needs_a_member_with_a_slow_disk_keeps_its_leader` in `sim/tests/seats/absences.rs`, on six seeds. Planted bug: `l7-a-needed-member-is-not-believed`.
