# CM14: a sync unlinked a file whose version was about to expire

**State:** fixed

## How it showed

A model, testing sync, found it. With `--keep-for 0`, a sync from Keel deleted a local file. Three seconds later its bytes were nowhere.

## Cause

`is_in_history` asked only whether the history lists the version. One that is past its limit is listed until the ring drops it.

## Fix

Both directions now ask `keeps_long_enough` in `sync/src/stored.rs`: the version must be within the limit on number, and have 7 days left. Its age counts from its successor's time, or from its own if that successor has gone.
Any other file goes to the kept folder. A version that only a snapshot keeps is no proof either.

## Cost

One more read at the own site for each file that is replaced or deleted. A project that keeps versions for 7 days or less has every old file kept.

## Tests

`sync::last_copy::a_version_that_is_about_to_expire_is_no_reason_to_unlink_a_file`. Planted: `sync-trusts-a-version-that-is-about-to-expire`.
