# XR3: a folder's move goes on after the sign-out

**State:** open

## How it showed

A model found it, trying to break the fix of [VR1](VR1.md). On slow servers, thousands of files moved after the sign-out had been confirmed.

## Cause

`Planned::run` lets a plan outlive its browser, and a sign-out drops only the handler.

## Fix

None was built. To stop it would leave the folder in two places.

## Tests

`audit/bugs/XR3.py`, which is expected to fail.
