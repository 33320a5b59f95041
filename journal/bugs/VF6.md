# VF6: in an outage, `keel mv -r` went on for 30 s after a signal

**State:** fixed

## How it showed

A model found it, trying to break the fix of [TL8](TL8.md). 0.3.0 ends at once.

## Cause

It waited for the end of its lease as long as for any save.

## Fix

It waits 5 s at most. The lease then lapses by itself.

## Cost

One more named duration.

## Tests

None: it would have to time the command. The finder's script was run again.
