# PC7: a jump of the clocks by under 7 minutes expired old versions early

**State:** fixed

## How it showed

A model found it, checking a record against the promises. All clocks jumped by 400 s, and a version that was to be kept for 300 s went after 127 s.

## Cause

Only a step of over 420 s was left out of ages.

## Fix

A ring lists each step of over 5 s that is no leap, and a version's age leaves out those since its replacement. A ring that runs makes a header every 100 ms.

Calling such steps leaps was rejected: every short outage would then end a span, on which outcomes, leases and falls depend. Adding 420 s to every limit would not cover two jumps.

## Cost

Ruleset 2, and up to 1 KiB in a ring's state. A short outage now keeps old versions for that much longer, since no ring can tell it from a jump. Dropping an expired version takes one more lookup. A jump of up to 5 s still counts.

## Tests

`a_jump_that_is_too_short_for_a_leap_adds_nothing_to_a_versions_age` in `execution/tests/execution/leaps.rs`. Planted: `h5-short-jump-ages-versions`.
