# CO6a: a read error in the map ended a copy to `set-aside` early

**State:** fixed

## How it showed

A model found it by reading, as it fixed [CO6](CO6.md).

## Cause

The copy took any missing node for damage, said so in its list, and let the state be dropped.

## Fix

It asks whether an error may explain the miss, as in [FS4](FS4.md). If so the server stops, and its log still leads to that state.

## Cost

A lasting bad sector there stops the server at each start, until the operator moves the named file away.

## Tests

The store's `a_state_that_cannot_be_read_now_does_not_pass_for_damaged`.
