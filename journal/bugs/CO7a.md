# CO7a: a member's testimony hid that it had lost its state

**State:** fixed. A model found it, reading the code while it fixed [CO7](CO7.md).

## How it showed

In the simulator, a survivor that had voted for a save and lost its state testified to the same header as one that had missed the save. A signer would have taken that as confirming a recovery which drops it.

## Cause

A testimony gave only the highest header that the member still held.

## Fix

It gives the highest that the member holds or has lost. So its word confirms no recovery from a lower one, and the format is unchanged.

## Cost

Signers must name such a member with `--lost`, unless a quorum confirms without it.

## Tests

`a_survivor_testifies_to_the_votes_whose_state_it_has_lost` in `sim/tests/seats/witnesses.rs`. Planted bug: `o3-a-testimony-hides-a-lost-state`.
