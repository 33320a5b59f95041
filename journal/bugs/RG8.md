# RG8: a restore brought back a device that was ended at the site

**State:** fixed

## How it showed

A model found it. Everyone followed the runbook, and the stolen laptop read a later file.

## Cause

The note of the removal was in `people/`, and only the command read such notes.

## Fix

`Keel::repeat_lost_changes` is in the library. The site runs it for every account at its start, and when the layout shows a recovery. It accepts no loss for them, so they are still told. A new key inherits the last one's notes. See [the design](../whose-a-key-is.md).

## Cost

The site reads the layout every two seconds. A removal is back between the recovery and that pass, and for as long as the site is down.

## Tests

`web/tests/test_restore.py`.
