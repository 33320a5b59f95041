# B15: a recovery from over 512 heights past the last certificate killed the ring

**State:** fixed

## How it showed

A site was lost, and one more member prepared but never committed. The leaders went on proposing ten empty blocks a second. If the operator came more than
about 55 s later, `keel admin recover` began an epoch in which no member took any proposal, in the ring and in the catalog. A second recovery did the same.

## Cause

Rule H1 took proposals and votes only up to 512 heights past the lock or the newest certificate. A recovered epoch has no lock, and builds on a header that
may be any distance past the last certificate.

## Fix

The header that the epoch builds on counts as well (`is_within_reach` in `consensus/src/pbft/vote.rs`).

The chain also grew by some 34,000 blocks an hour while the ring waited. From 1,024 heights past the last certificate, an honest leader now proposes one block in
its view, which is enough for a certificate. The chain still grows by that block. To stop it wholly, members would have to vote again for a base with an old time, as E2 does
for a handover, and would have to agree on when to do so. That was not tried.

## Cost

A ring that comes out of such a state waits for one certificate before it pipelines again. Not measured. No format changes.

## Tests

In `sim/tests/seats/fetches.rs`: `a_recovered_ring_builds_on_a_header_that_is_far_past_the_last_certificate` and
`a_chain_that_nobody_certifies_grows_by_only_one_block_in_each_view`. Planted bugs: `h1-recovered-epoch-is-out-of-reach`, `h1-uncertified-chain-grows-at-full-speed`.
