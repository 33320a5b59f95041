# XR1: after a sign-out and a restore, a lab's site shuts her own laptop out

**State:** open

## How it showed

A model found it, trying to break the fix of [VR7](VR7.md). She had added the laptop since the backup, and within the hour. 0.3.0 lets it back in.

## Cause

A sign-out notes every code as withdrawn, even one that a machine has used. After the recovery the site spends it before the laptop can.

## Fix

None was built. The sign-out could forget a used code. VR7's fix stays, since that bug let a thief in.

## Tests

`audit/bugs/XR1.py`, which is expected to fail.
