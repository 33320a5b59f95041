# CO19: `recover` never ended if the only survivor had missed a move that its leaver remembered

**State:** fixed

## How it showed

A model found it, testing the core under faults. One member was down while another was drained. The three members that had the move were then lost. Each run of `recover` gave up waiting for the survivor to fetch a header from nobody.

## Cause

The leaver had deleted its copy, but still showed the handover's certificate. So the newest epoch built on a state that no server had, and a recovery could go on from nothing earlier.

## Fix

If every server has heard of the handover and none has reached it, the plan counts no witness, and the leavers must answer or be named. Once the fetch has failed, the recovery goes on from the highest earlier header of which a state is left. If the survivor has missed a split too, the ring takes back each child ring of which no state is left.

Such an order drops saves while every member truly says that it holds nothing of the newest epoch. So a member with a later state refuses its reservation, and each signer must name the leavers.

## Cost

Such a recovery waits 30 s for the fetch. If the first plan did not warn of a loss, the command stops, and must be run again.

## Tests

`sim/tests/seats/lost_moves.rs`. Planted: `f6-a-lost-handover-is-awaited`, `f6-a-member-confirms-a-recovery-from-before-its-state` and `f6-a-signer-does-without-the-leavers`.

## What else was weighed

- **Falling back at once.** A member that has just heard of the handover may have its blocks, and a secondary may have its state.
- **Cutting the surveyed chain short.** The survivor has entered the new epoch by then, and takes no fence for the old one.

If the parent ring has lived on and only its child has no state, `recover` now says that none of the child's data is left.
