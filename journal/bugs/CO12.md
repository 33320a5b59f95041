# CO12: one failed read at a start lost the last saves

**State:** fixed

## How it showed

A model, testing the core, had one read fail on each primary as all of them started.

## Cause

The start took the error for damage, and the log was then forgotten with blocks that had not been replayed.

## Fix

That of [CO6](CO6.md).

## Cost

As there.

## Tests

`blocks_that_a_start_could_not_replay_stay_in_the_log` in the simulator, and the store's `failed_calls.rs`.
