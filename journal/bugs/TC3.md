# TC3: after the others' power cut, a member that was briefly away copies a state

**State:** open

## How it showed

A model found it. One member was off for 90 s, while the other three lost power and started again. It then copied the project's ring and the catalog, where P360 promises a replay. Nothing was lost. If the others are only killed, it replays the project's ring.

## Cause

By reading, `FinalBlocks::write_waiting` in `store/src/final_blocks.rs` marks a file as unsynced only if a run has requests. So an idle ring's empty blocks are never synced, and the cut leaves the same gap on every member. The folder of a new file of blocks is not synced either. Rings with no project copied even after a kill, which was not traced.

## Fix

None has been tried.

## Tests

`audit/bugs/TC3.py`, which is expected to fail.
