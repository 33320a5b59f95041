# CO42a: `ok-to-stop` counts a member whose content disk is slow

**State:** open

## How it showed

It is what the fix of [CO42](CO42.md) left. Once another member is stopped, large saves fail.

## Cause

Only the log's syncs are counted, and a write that takes over 20 s.

## Fix

None was built. The log's rule would not do: a content disk syncs many megabytes at once, so a sound one takes seconds under uploads. And an idle one has no quick sync that would clear it.

## Cost

None.

## Tests

`audit/bugs/CO42a.py`.
