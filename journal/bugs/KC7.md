# KC7: servers that started with clocks a year ahead stopped their rings for a year

**State:** fixed

## How it showed

Three of four real servers ran for five seconds with clocks a year ahead, and were restarted with right ones. Nothing was saved again, even after `keel admin recover`.

## Cause

As in [B7](B7.md). A server that has just started has no monotonic clock to compare with, so here the wrong time is certified.

## Fix

Rule H5: the ring's time falls back by itself into the gap that it leapt over. See [B7](B7.md).

## Cost

See [B7](B7.md).

## Tests

`a_ring_that_has_certified_a_wrong_time_goes_on_once_the_clocks_are_right` in `sim/tests/retention.rs`, with the planted bug `h5-time-never-falls`.
