# OP59: `recover` took working rings back to the history of a lost `rotate`

**State:** fixed. A model found it, testing the operator's tools.

## How it showed

An unaware administrator had recovered the cluster onto new servers. One old server, which knew of the `rotate`, was back when the other administrator ran `recover`. That recovered every ring from the old server, and dropped saves that four running members held.

## Cause

A survey prefers the chain that agrees with the profile's announcements. Those were of the dropped history, and the true chain has a recovery by retired keys. So each ring seemed to have stopped.

## Fix

Such a profile recovers the catalog alone, reads it, and only then plans for the other rings. A `--ring` without the catalog is refused.

## What else was weighed

Preferring a later era that a quorum of its listed members show. Retired keys and liars from several rings could then take any ring over, and it would miss members that the profile does not list.

## Cost

One more question, and one more round of signatures if other rings need a recovery too.

## Tests

`lost_rotations::the_second_recovery_takes_no_ring_back_to_the_history_that_had_the_change`. Planted: `o5-rings-are-planned-by-a-dropped-history`.
