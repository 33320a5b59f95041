# K57a: a test of the store failed now and then, as the compactor raced it

**State:** fixed

## How it showed

While [K57](K57.md) was being tested, `a_lease_outlives_a_restart_and_spares_its_chunk_and_the_rest_give_their_space_back` found too much space in use. With eight copies on two busy cores, it failed 92 times in 400.

## Cause

The compactor's thread could take its first step after the first discards. A large chunk counts as waste until its hole is punched, so it began to rewrite the pack, and the store was closed with both packs on the disk.

## Fix

The first step is taken before the store is open. The test is unchanged.

## Cost

A start may copy half a MiB more. A later step, which comes every 3 s, can still fall between a discard and its hole, which wastes work and nothing else.

## Tests

That test, which then passed 400 times in 400.
