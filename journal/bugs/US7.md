# US7: a disk that was full for a few seconds ended a watch

**State:** fixed

**Found by:** a model, testing release 0.3.0.

## How it showed

Another program filled the disk that held the profile. The watch said "cannot write to the profile", and exited.

## Cause

It ends when it cannot show what it does, which is meant for a lost terminal. But to show anything it must first record in the profile.

## Fix

It says so, and waits until the profile can be written, or a signal comes.

## Cost

A watch still ends if its own output goes to a file on that disk.

## Tests

`a_watch_outlasts_a_profile_that_cannot_be_written`, in `cli/tests/cluster/sync/watching.rs`.
