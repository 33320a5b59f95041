# XR2: a restore brings back a withdrawn code, if it also lost the site's key for her

**State:** open

## How it showed

A model found it, trying to break the fix of [VR7](VR7.md). The site started after the recovery, and the thief's login then succeeded.

## Cause

`Members::repair` withdraws the codes first, while the catalog lacks that key, and takes the refusal for done. It then adds the key back.

## Fix

None was built. The two steps could change places, once [XR1](XR1.md) is fixed.

## Tests

`audit/bugs/XR2.py`, which is expected to fail.
