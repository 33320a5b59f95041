# KR63: a server kept its copy of a ring that it had left

**State:** probably fixed, and never reproduced

## How it showed

Once, in the outside check. Two days were skipped just after a handover, and the leaver still had its copy 100 s later.

## Cause

By reading. A leaver waits until the members have read the ring back (rule M3). That runs on the store's one background reader, which rested twice as long as its last lookup took, with no limit.
A pause of two days inside a lookup thus stopped it for four. Another run later showed that rest, in a member that never ended its check.

## Fix

The rest has a limit.

## Tests

`a_step_that_a_paused_machine_drew_out_does_not_stop_background_work` in `store`.
`a_leaver_gives_up_its_copy_though_the_cluster_stops_for_two_days_just_after_its_handover` in `sim/tests/seats/leavers.rs` passes with or without the fix, so it clears only the protocol.
Its first draft moved only the wall clocks, and restarted only the leaver. That leaver did keep its copy. But the others did not believe the leap, so its clock was two days ahead of the ring's, and rule M2 then makes it wait.
