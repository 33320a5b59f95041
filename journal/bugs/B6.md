# B6: a recovery never ended if the survivor with the data had restarted

**State:** fixed

## How it showed

After the loss of f members and a site, one survivor was a checkpoint behind, and the other had been restarted. Each run of `keel admin recover` gave up waiting for the first to
fetch the highest header from the second.

## Cause

The one that was behind needed a state transfer. The other offered none until it had finished rule R1, which takes answers from 2f members, and only f were left.

## Fix

Rule M6: whoever holds the data gives it to the members. Until R1 ends, the consensus part tells the reads part of its final state with `Event::Held`. The reads part offers that state to other primaries,
and answers no reader or secondary from it. A state proves itself, and the copier takes the newest offer, so R1 protected nothing here. [B3](B3.md) has the same cause.

## Cost

A member may copy from a peer that is itself behind, and then has to copy again. Not measured. No format changes.

## Tests

`a_survivor_that_has_restarted_gives_its_state_to_one_that_is_behind` in `sim/tests/seats/fetches.rs`. Planted bugs: `m6-no-state-is-offered-before-r1-ends`, `m6-only-the-checkpoint-is-offered`.
The storms of `cargo xtask sim --faults disasters` lose f members and a site, restart survivors, and recover.

## Attacked

Held, by reading. The state of `Event::Held` is kept apart from the one that reads are answered from, never makes a mirror current, and is offered only to primaries.
