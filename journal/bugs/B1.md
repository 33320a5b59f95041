# B1: over 64 MiB of prepared blocks with no certificate stopped a ring for good

**State:** fixed

## How it showed

While one member was down, a lying leader confirmed 79 MB of saves to their user, and kept its commit votes from the members. It then fell silent. The member that came back
downloaded the same blocks for ever, so there was no quorum. A recovery's new members did the same.

## Cause

A chain without a certificate is fetched by hash, from the top down, and waits as orphans. Past 64 MiB the highest orphan was dropped, and that was the first block to be asked for again.

## Fix

For each block that a quorum has vouched for, a member keeps the hash, the parent and the size until a certificate passes it (`Link` in `consensus/src/blocks/orphans.rs`). So the way down is
made once. The blocks that found no room are then fetched from the bottom up, one full answer at a time.

The same bound could drop a member's own blocks, which it executes again after a state transfer, or in a child ring after a recovery has completed a split. Those are now
never dropped, and their content is read from the disk only when their turn comes.

A narrow link stopped such a fetch for good too. An answer of 2 MiB that took over 500 ms was ignored, and asked for again. A late answer is now taken, and a peer whose answers are slow is asked
less often (`Source` in `consensus/src/replica/catch_up.rs`). In the simulator, 13 MB over 10 Mbit/s take 42 s, where the link would allow 11 s. Before, they had not arrived after 300 s.

A limit on how far past its certificate a member prepares was not chosen. Members differ in their certificates, and an honest leader's window may be 128 MiB.

## Cost

The part of such a chain beyond 64 MiB crosses the network twice, at 2 MiB for each round trip. A link takes about 100 bytes. Not measured. No format changes.

## Tests

In `sim/tests/seats/fetches.rs`: `a_prepared_chain_is_fetched_though_it_is_larger_than_the_room_for_orphans` and
`a_recovery_goes_on_from_a_prepared_chain_that_is_larger_than_the_room_for_orphans`. In `orphans.rs`: `a_block_that_we_held_before_is_never_dropped_for_room`.
Planted bugs: `h4-dropped-orphans-are-forgotten`, `h4-own-blocks-are-dropped-for-room`, and `h4-late-answers-are-ignored` for `a_prepared_chain_is_fetched_over_a_narrow_link`.
The storms have the attack as `WithholdCommits`, and a fifth of them leave only 32 KiB of room for orphans.

## Attacked

- **Broken, and mended.** A peer could send junk under the true header of a block that the member had held before, and so replace what might be its only copy. The member's own block is now kept:
  `a_block_that_we_held_before_is_not_replaced_by_what_a_peer_sends`, with the planted bug `h4-junk-replaces-an-own-block`.
- **Slowed, and mended.** One answer with true headers and no content cost a fetch for each of its blocks, so a chain of 20 MB took 16 s. One wrong block now drops all that its sender has sent:
  `a_prepared_chain_is_fetched_though_a_liar_sends_junk_under_its_headers`, with the planted bug `h4-junk-is-found-one-block-at-a-time`.
- **Held, by reading.** A false size in a link cannot stop a fetch, since the lowest dropped block is always asked for, and a true answer corrects the sizes. A late answer is taken once, and only for a block that is still missing.
  A large answer that an outage has delayed makes its sender look slow, which can cost up to 30 s until it answers again.
