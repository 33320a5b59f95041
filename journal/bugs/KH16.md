# KH16: ten seconds of clocks 40 days ahead stopped every ring, and erased the history

**State:** fixed

## How it showed

Four real servers' clocks jumped 40 days ahead, and were put right ten seconds later. Saves never resumed, and every old version had expired.

## Cause

As in [B7](B7.md). A version's age was the difference between two headers' times, so one header could age it without limit.

## Fix

By rule H6 such a short jump is not certified. By rule H5 a leap that is certified adds nothing to any age. See [B7](B7.md).

## Cost

See [B7](B7.md).

## Tests

`a_jump_of_the_running_members_clocks_is_not_certified` in `sim/tests/retention.rs`, and `a_leap_adds_nothing_to_a_versions_age` in `execution/tests/execution/leaps.rs`.
The planted bugs are `h6-jump-is-believed` and `h5-leap-ages-versions`.
