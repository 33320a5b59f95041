# WN8: `verify --local` passed a file of mode 600 that would come back as 644

**State:** fixed

## How it showed

A model, reading the manual's warnings, found it.

## Cause

If Keel had no mode, only a program's lost `x` counted.

## Fix

`Entry::lack_after_download` also counts any permission that a download would add, under the user's umask. It holds for folders too, and for `diff`. A fresh download still passes under any umask.

## Cost

None.

## Tests

`sync::likeness::verify_fails_for_what_would_come_back_with_more_permissions`. Planted: `verify-lets-a-mode-widen`.
