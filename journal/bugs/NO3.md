# NO3: `recover` skipped its minute if the quorum had been cut off before it was stopped

**State:** fixed. A model found it, trying to break rule F9.

## Cause

The survivors' silence counted as time since the stop. But a server behind a cut link runs, and its log stays sound.

## Fix

Only the command's own pauses count, and the message that asked for silences is gone: see [a log that lapses](../a-log-that-lapses.md).

## Tests

`a_quorum_that_was_cut_off_for_long_and_stopped_just_before_the_recovery_confirms_nothing` in `sim/tests/seats/lapses.rs`. It replaces the half of a test that demanded no wait after a minute's silence.
