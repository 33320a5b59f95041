# CO40: a survivor that stopped while it set versions aside never finished

**State:** fixed. A model found it, testing the core.

## How it showed

In [CO29](CO29.md)'s recovery, the survivor was killed while its folder was `.unfinished`. `recover` exited with 0. The folder kept 1 of 30 last readable versions for good, and the others had expired.

## Cause

The reads part stored the copied state's checkpoint first. Only then did the consensus part compare the two states, and order the copy. A start began from the new checkpoint, so nothing led to the old state any more. The same went for the confirmed saves of another branch, and for a secondary's state.

## Fix

The order is reversed. A complete transfer asks the consensus part what it displaces (`Event::Replacing`), and writes those orders ahead of its checkpoint, in its own queue. The store does both on one thread, and stops at an error. So a kill leaves either the old state or a finished folder. A follower needs no question.

The consensus part still gives its order when it adopts the copy, since its state may have moved meanwhile. If it has not, the store knows the digest and does nothing.

## What else was weighed

- The consensus part could write the orders itself. But two parts' writes have no order between them.
- A durable record of the order would need the old state's nodes to outlast the checkpoint, and so a new format.

## Cost

A member adopts a copy only once it has set these versions aside, at one sync for each file. With very many, a recovery takes that much longer. With the 40,000 of [CO36](CO36.md), on a loaded machine, `recover` gave up waiting for that ring and had to be run again. Any other copy costs two events inside the server.

## Tests

`a_lagging_survivor_sets_its_version_aside_before_it_stores_the_copy` in `sim/tests/seats/set_aside.rs`. Planted: `f6-a-copy-is-stored-before-what-it-replaces`.
