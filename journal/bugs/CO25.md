# CO25: a child ring whose survivor missed the split could not be recovered

**State:** fixed

## How it showed

A model, testing the core, kept one member down during a split, and then lost the child's other three. Each `recover` gave up, and the survivor replaced the last state that had those files.

## Cause

A member that skipped a split gave the child nothing. And `recover` insisted on the split's header, which nobody held.

## Fix

The member now hands its old state to the child first: see [CO28](CO28.md). `recover` goes on from before a handover whose state is lost: see [CO19](CO19.md).

## Cost

See those two.

## Tests

Each half has its test there. Only the find's script has tried both together.
