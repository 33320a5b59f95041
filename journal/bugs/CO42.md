# CO42: `ok-to-stop` counts a member whose every second sync is slow

**State:** open

## How it showed

A model found it, trying to break [FS13](FS13.md)'s fix. Another member was then stopped, and requests failed.

## Cause

One quick sync ends the count of slow ones, and a content disk's syncs are not counted.

## Fix

None was built.

## Cost

None.

## Tests

`audit/bugs/CO42.py`.
