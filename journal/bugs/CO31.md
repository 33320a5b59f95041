# CO31: `keel status` reported dropped saves, though none was dropped

**State:** fixed

## How it showed

A model found it, testing the core. One member had a slow disk and another was stopped. The members set dozens of saves aside that had only been in flight, and `keel status` said that a recovery had dropped them.

## Cause

Rule F6 sets aside a lock that is passed over after 5 s without a final header, since members with old disks may have forked the ring. It did so even for the saves that the next leader had ordered again.

## Fix

A version is left out if the state that passes it over has the same content from the same request, as the file's latest.

A save that the first new header lacks is still set aside. The server cannot tell it from one that a client holds a certificate for, and cannot wait, since a crash would then lose the last copy. So the messages and the runbook now name that cause too. The script passed four runs of four before any message had changed.

## Cost

One lookup for each version of such a lock.

## Tests

`a_save_that_applies_again_after_a_slow_view_change_is_not_set_aside` in `sim/tests/seats/set_aside.rs`. Planted: `f6-save-that-applied-again-is-set-aside`.
