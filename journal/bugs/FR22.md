# FR22: two stale members hid the true catalog, and `recover` dropped all that it had saved

**State:** fixed

## How it showed

A model found it, trying to break [OP44b](OP44b.md)'s fix, which caused it. An administrator who had missed a `rotate` recovered onto new servers. Two old members came back, and another administrator ran `recover`. It said that nothing was lost, and took the working catalog back to the dropped history.

## Cause

That fix took a chain that only one listed server showed for a forgery.

## Fix

It is taken back.

## Cost

OP44b is open again.

## Tests

`lost_rotations::two_members_with_the_dropped_history_do_not_hide_the_catalog_that_saves`.
