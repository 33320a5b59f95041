# Q2: after a second recovery, a primary accused an honest secondary

**State:** fixed

## How it showed

It was seen twice, and nothing of those runs was kept. Scripted pairs of recoveries did not show it again.

We then simulated 400 random pairs, with servers that were cut off or restarted and jobs that were interrupted, on the code of the first sightings (308ffa30). In one, a follower of the catalog accused its honest parent just after a recovery:
"pushed blocks do not lead to their certificate". The same 400 seeds showed no accusation on the later code, but the cause was still there. A test that aims at it had a primary accuse its site's secondary.

## Cause

A server keeps its last 15 s of blocks for its followers, and forgot them only if its next state did not continue from its *height*. A recovery can drop a follower's last headers, and the follower then copies the state.
If that state was at exactly its old height, it kept the dropped blocks, and pushed them under the new certificate to any follower that was behind. That follower took it for a liar, and left it. Nothing false was accepted.

A primary with no seat in the catalog follows it through a secondary, which is how a primary came to be the accuser. One recovery is enough.

That this was the cause of the first two sightings is likely, and cannot be proved. Two successors of one epoch, which [H19](H19.md) allowed and [H19a](H19a.md) still can, would by reading bring about an accusation too.

## Fix

`Chain::advance`, in `reads/src/chain.rs`, keeps the older blocks only if the new ones build on the *header* that it holds, or the header is unchanged.

## Cost

One more hash of a header each time that a server's state advances.

## Tests

`a_secondary_pushes_no_block_that_a_recovery_has_dropped` in `reads/tests/reads/following.rs`, with the planted bug `recovery-leaves-dropped-blocks-after-a-copy`.
`nobody_accuses_an_honest_secondary_after_two_recoveries` in `sim/tests/seats/successors.rs` passes without the fix too. Every storm fails on a false accusation.
