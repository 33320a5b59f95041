# FR15: a removed server that was named as stolen got its seats back

**State:** fixed

## How it showed

A model found it, testing the fixes of recovery. Three of four removed servers were restored, and the fourth was named with `--lost`. It kept its seats, and fetched a file that was saved afterwards.

## Cause

The planner leaves an absent member its seat if no other server can take it. Since [OP34](OP34.md), a seat in a new era lets a removed server in again.

## Fix

No plan leaves a seat to a server that the profile knows to be removed. `recover` asks for another server.

## Cost

Such a ring stays down until a server is added, which needs no catalog. That holds too if the removed server is only down.

## Tests

`no_recovery_leaves_a_seat_to_a_removed_server_that_is_named_as_lost` in `cli/tests/cluster/lost_layout.rs`. Planted: `w21-a-removed-absentee-keeps-its-seat`.

## What else was weighed

Keeping the seat and the removal both. A committee does not say which members were absent, so no directory could tell.
