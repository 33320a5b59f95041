# FS11: a nearly full survivor gave up a file's last readable version

**State:** open. The fix below passes in the simulator, but the find's script still shows the bug on real servers. Nobody has traced why.

## How it showed

A model found it, trying to break [CO29](CO29.md)'s fix with a survivor just under its reserve.

## Cause

On a nearly full disk a state transfer fetches no content. So it never learnt that some was lacking, and the member set nothing aside.

## Fix

A transfer reports that it lacks content whenever it has no room for some.

## Cost

In a recovery, such a member may set aside versions whose successors are whole elsewhere.

## Tests

`set_aside::a_nearly_full_survivor_sets_its_version_aside_too` in `sim/tests/seats`. Planted: `a-full-survivors-copy-lacks-nothing`.
