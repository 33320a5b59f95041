# KH3b: `admin recover` takes a server that is still starting for silent

**State:** fixed

## How it showed

On a loaded machine, a test started a ring's only survivor and then ran `recover`, which said "no answer from a-1", and suggested naming it as lost. Nothing was changed, but an operator who took that advice could lose saves.

## Cause

The plan rested on one survey, and a server that does not listen yet refuses the connection at once.

## Fix

While a ring cannot be planned for want of an answer, the command surveys again, for up to 30 s.

## Cost

If an unnamed member is really gone, the command says so 30 s later. Other rings' recoveries wait as long.

## Tests

`a_recovery_waits_for_a_survivor_that_is_still_starting` in `sim/tests/seats/successors.rs`, and the planted bug `recovery-takes-a-starting-member-for-silent`.
