# B12a: a liar that led many rings could have the blocks of honest rings dropped

**State:** fixed

## How it showed

It was found by reading the fix of [B12](B12.md), and then shown in a unit test, not in a cluster. A liar keeps 1 MiB of orphans in each of 256 rings at one server. A block of 2 MiB from another ring's honest leader is then dropped
as it arrives, and again each time that it is fetched. A liar needs fewer rings for larger blocks: by arithmetic, about 70 for the largest.

## Cause

When a server's orphans were over their bound, the ring that had the most gave one up. Every block is an orphan until it is executed, so one honest block could be the largest share.

## Fix

Each orphan is charged to the server that sent it, over all rings. The server that is charged the most loses one first, in the ring where it has the most.

## Cost

A member that catches up from several peers may drop a lower block than its highest, and fetch it again. That happens only at the bound, and was not measured.

## Tests

`a_liar_that_spreads_its_orphans_over_many_rings_pushes_out_no_honest_block` in `consensus/src/blocks/orphans.rs`. Planted bug: `orphans-bounded-at-any-suppliers-cost`, which is the old rule.
