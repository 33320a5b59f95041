# KQ2: after a second recovery, a primary accused an honest secondary

**State:** fixed

## How it showed

It was seen twice, and nothing of those runs was kept. Scripted pairs of recoveries did not show it again.

We then simulated 400 random pairs, with servers that were cut off or restarted and jobs that were interrupted, on the code of the first sightings (308ffa30). In one, a follower of the catalog accused its honest parent just after a recovery:
"pushed blocks do not lead to their certificate". The same 400 seeds showed no accusation on the later code, but the cause was still there. A test that aims at it had a primary accuse its site's secondary.

## Cause

A server keeps its last 15 s of blocks for its followers, and forgot them only if its next state did not continue from its *height*. A recovery can drop a follower's last headers, and the follower then copies the state.
If that state was at exactly its old height, it kept the dropped blocks, and pushed them under the new certificate to any follower that was behind. That follower took it for a liar, and left it. Nothing false was accepted.

A primary with no seat in the catalog follows it through a secondary, which is how a primary came to be the accuser. One recovery is enough.

That this was the cause of the first two sightings is likely, and cannot be proved. Two successors of one epoch, which [KH19](KH19.md) allowed and [KH19a](KH19a.md) still can, would by reading bring about an accusation too.

## Fix

`Chain::advance`, in `reads/src/chain.rs`, keeps the older blocks only if the new ones build on the *header* that it holds, or the header is unchanged.

## Cost

One more hash of a header each time that a server's state advances.

## The forks in those runs

Four of the 400 pairs also failed the check "never a fork". Each had lost three of four members, and none was kept. That check allows one final header at each height, whatever its epoch, so it also fails when a recovery
drops a header after warning that it may. That is [K60](K60.md).

To see whether that is all, we simulated 800 new pairs under load. Each recovery followed the loss of two or three of four members, half the time with a server cut off just before. Jobs were interrupted, servers restarted or were cut off
under them, and a third of the jobs had a second administrator's beside them. In half of the pairs, the lost servers could come back during a job. 43 pairs failed the check, and we compared every final header in all 800 with the ring's last epoch chain:

- Each header that had a rival was above a recovery's cut, and every plan for that recovery had said that saves may be lost.
- Each dropped header had become final before the loss, and only on members that were then lost. So none was saved by members that had resumed, as in [KH2](KH2.md).
- No epoch had two headers at one height, and no two servers ended with different successors of an epoch, as in [KH19a](KH19a.md).
- The other 757 pairs dropped nothing, and failed no check of safety.

So all 43 are K60. The first four fit that too, which cannot be proved. In 2 of the 800, each with three members lost, the last recovery ended with an error: versions lacked their content.

## Tests

`a_secondary_pushes_no_block_that_a_recovery_has_dropped` in `reads/tests/reads/following.rs`, with the planted bug `recovery-leaves-dropped-blocks-after-a-copy`.
`nobody_accuses_an_honest_secondary_after_two_recoveries` in `sim/tests/seats/successors.rs` passes without the fix too. Every storm fails on a false accusation.
