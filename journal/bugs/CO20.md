# CO20: an interrupted `recover`, run again, exited with 0 while one server had the only copy

**State:** fixed

## How it showed

A model found both, testing the core under faults. `recover` was killed while the new members copied. The next run said within 3 s that there was nothing to recover. It did not count the versions without bytes either (CO21).

## Cause

The wait for content covered only the rings that the same run had planned.

## Fix

The epoch chain shows which members a recovery has seated. While the ring still has that seating, each run ends by waiting for those that answer and are not yet whole. That comes after the lost orders are repeated, so no revocation waits for a copy.

## Cost

One more survey. While a recovered ring lists versions without bytes, each later `recover` takes two minutes to count them.

## Tests

`a_second_run_waits_for_the_first_runs_content_and_counts_what_is_lost` in `sim/tests/seats/slow_content.rs`. Planted: `a-second-run-waits-for-no-content`.

## What else was weighed

A note in the profile would miss a second run by another administrator.
