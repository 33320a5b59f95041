# VF2: `restore -r` put an old log beside a live database

**State:** fixed

## How it showed

A model found it, trying to break the fix of [UP10](UP10.md). A download had rows that the database never held.

## Cause

It is [UP10a](UP10a.md), on a build from before that fix.

## Fix

See there, and [VP1](VP1.md).

## Cost

None.

## Tests

That of UP10a.
