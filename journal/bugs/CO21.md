# CO21: an interrupted `recover`, run again, did not count the versions without bytes

**State:** fixed

## How it showed

A model found it, testing the core under faults. The second run exited with 0 after 2 s.

## Cause

That of [CO20](CO20.md).

## Fix

That of CO20.

## Cost

That of CO20.

## Tests

That of CO20, in its second case.
