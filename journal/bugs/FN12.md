# FN12: an export failed on a machine whose clock was two minutes off

**State:** fixed

## How it showed

A model found it, testing TR5's fix. `certificate export` exited with 5, though reads worked.

## Cause

That fix made an export an update, whose expiry came from the local clock.

## Fix

The expiry comes from a fresh header. One that is over 15 s behind the local clock may be from before an outage, so the client then waits for the next.

## Cost

One read of an export is now a fresh one.

## Tests

`w23_a_reader_exports_a_certificate_whatever_her_clock_says` in `cli/tests/cluster/wrong_clocks.rs`.
