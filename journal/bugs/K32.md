# K32: lying servers take a small secondary past its limit on memory

**State:** open

## How it showed

This is what remains of [G2](G2.md), with real processes. One lying primary and one lying secondary sent frames of 8 MiB to a secondary that was set to 256 MiB. It passed that within seconds, in three runs of three,
and had reached 268 to 336 MiB when the script stopped.

## Cause

Such a frame takes about 100 MiB once it is decoded. It is decoded before it can be counted, and each budget lets one frame exceed it. Each primary has budgets of its own, so each further liar adds to that.

## Fix

None. Two ways were weighed, and neither was built.

- **Stop decoding at a limit.** An honest parent's push holds up to 6.5 MiB of blocks, and a writer chooses how much those grow. So a limit that helps would let one writer keep small secondaries from following a ring.
- **Let only one frame in the whole server exceed its budget.** A throttled liar could then hold that place, and honest parents' large pushes would wait behind it.

A real fix would bound what a valid block takes in memory, and have parents cut their pushes by that measure.

## Cost

None.

## Tests

`audit/bugs/K32.py`, which is expected to fail.
