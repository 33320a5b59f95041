# CO7: `recover` denied a loss beside a survivor that had lost its state

**State:** fixed. A model found it, testing the core.

## How it showed

Two signers of a save were lost, and the third came back with a damaged index and a whole vote log. The plan said "nothing saved is lost", and the recovery dropped the save.
When every member had lost its state (CO6, CO9, OP11), the plan also said "nothing was ever saved". After a restore it spoke of "the last few seconds", though all since the backups was at risk.

## Cause

A member counted as a witness if it had its voting key. The key shows that it has its votes, and not that it has what it voted for.

## Fix

If a start does not lead to the header of the log's lock, the member keeps that lock, logs it again with each checkpoint, and reports its position. A member whose state is damaged reports its lock's position too.
Such a member is a witness only if a sound server, which is not named as lost, shows a header as high. An epoch without votes has no witness if nobody has the state that it builds on.
The witnesses are counted again from the fenced members' reports, and the command stops if none is left of those that the plan showed.

Without a witness, the plan gives the date of the last state that a member holds, or says that all is at risk. It names the members that have no state. [OP29](OP29.md) does the like for content.

## What else was tried

Reporting every member's lock is simpler. But a member learns locks from others, for headers that it never voted for, so a sound recovery could be called risky. And a recovery moves the lock down, so a second run would deny the loss again.

## Cost

A field in a member's report, so messages are version 7. A member that learns of a lock, and restarts before it has the blocks, counts as one that has lost them.

## Tests

`sim/tests/seats/witnesses.rs`. Planted bug: `f3-survivor-without-its-state-is-a-witness`.
