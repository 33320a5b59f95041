# KR100: a paused machine stopped background work for twice as long

**State:** fixed

## How it showed

The machine was paused for 3,700 s during a run of the check of the promises. One member then said "checking that it has all content" until the run ended. Its last collected chunk was from the moment of the pause.

## Cause

The background reader rests twice as long as each read took, and that had no bound. So a pause or a hung disk during one read stopped the scrub, the reconciliation, the collector and the read-back.
The move of content and the sweep of a cache had the same rule. This was found from the log and the code, and not reproduced.

## Fix

A rest lasts at most 10 s (`rest_after` in `store/src/readers.rs`), and the pause between two sweeps of a cache at most an hour.
A bound of 1 s was proposed. But a step of a few hundred lookups takes over a second on a disk that seeks, which is where the rest matters.

## Cost

A disk on which every step takes over 5 s gives background work more than a third of its time.

## Tests

`a_step_that_a_paused_machine_drew_out_does_not_stop_background_work` in `store/src/readers.rs` tests the rule, and pauses no process. Planted: `background-work-rests-twice-as-long-as-a-pause`.
