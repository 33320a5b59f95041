# KQ11: a primary that nobody could reach was not replaced, if it still sent heartbeats

**State:** fixed

## How it showed

It was seen once in passing. In the simulator, a primary to which every message is lost is never reported as silent.

## Cause

A primary that misses a survey counts as silent only if 2f+1 members of one of its rings miss its heartbeats too, so that a flood of requests cannot have it replaced. This one's heartbeats kept coming.

## Fix

A member also reports another as unheard if that one's heartbeats have for 10 s not shown a height which the member itself had reached. A flooded server still keeps up, and so does one that a lying leader sends no proposals.

## Cost

A member that is copying a state looks stuck too. Whoever also keeps it from answering surveys, for all of `--replace-after`, has it replaced.

## Tests

`a_primary_that_nobody_can_reach_is_silent_though_it_sends_heartbeats` in `sim/tests/seats/observations.rs`. Planted bug: `heartbeats-alone-keep-a-deaf-server-seated`.
