# FP30: more clean-ups save a part of a failed program's file

**State:** not fixed, and now one of the manual's limits, with [CL26c](CL26c.md) and [CL57](CL57.md).

## How it showed

A model found it, testing the fixes to the Python package. The attempt at [CL26c](CL26c.md) and [CL57](CL57.md) missed a clean-up that closes through an executor, one in an async generator, one that is awaited in a second handler, and any under uvloop.

## Cause

The closer has no exception, as in those bugs. The attempt is undone, so these are no longer cases of their own.

## Tests

Those of CL26c and CL57.
