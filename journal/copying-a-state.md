# Copying a state

**Decided:** a copy descends the Merkle map from a certified root, and stops at nodes whose serial numbers show that it has them. Content follows, from several members.
**Status:** holds, but a copy has [one round](replaying-from-disk.md), and the chunks part now fetches the content: see [one refill](one-refill.md). **Code:** `reads/src/state_transfer/`.

An empty secondary, or a member that lost its disk, takes a certified state from a peer that it does not trust, while the
ring goes on. It descends the Merkle map from the certified root and fetches what it lacks. The question is when it may
stop descending.

| rule | trouble |
|---|---|
| at any node that is on our disk | A broken copy leaves nodes whose content never came. A member would then vote without the bytes. |
| never: walk it all, reading our disk where we can | Right, but a member that was away for a minute reads its whole map, and again in each round. |
| at nodes that this copy has finished | A set that grows with the map, and is empty after a restart. |
| at a stored node whose serial is at most that of a root that we hold whole (kept) | None found. |

Only the last was built. The map numbers its nodes so that a disk can delete them without counting references, and a
dropped node never returns. So a node of the new state that is no younger than our old root was in our old state. That
one comparison replaces the set, and makes each further round of a long copy cost only what changed. After damage, or a
recovery that went back, there is no such root and everything is walked. The first rule's trouble has a test:
`nodes_left_by_a_broken_copy_do_not_vouch_for_their_content`.

**A wrong guess:** that a chunk which the disk says it keeps can be skipped. It may be another part's write that is not yet
synced. The copy now writes it again, and the disk drops the duplicate.

Nodes come from one source, which pins its state. Content needs no pin, so it comes from the three nearest members at
once. A source gives secondaries at most 64 MB/s together, and primaries 512. Both figures are guesses.

Chunks used to be dealt to those three by their hashes. A source that answered just inside its 1.5 s then filled the window, and the other two stood idle.
Each chunk is now asked of the source with the fewest answers to give (`reads/src/pulls.rs`). **Not solved:** the one source of the nodes can still take 2 s over
each window of 8,192.

## Copies that take hours

Three things were changed for large rings (3ae3ca2). They were found by reading the code; the old way was not timed.

- **Nodes first, then content.** The descent used to wait for the content of each leaf, but a source keeps an old state's nodes for two minutes at
  most. A longer copy of a busy ring would have lost its source, and begun again, for ever.
- **A later round skips the versions that are older than the round before.** A changed leaf has about eight, and each was read from our disk again.
- **The window follows the delay.** It was 4 MiB a ring, or 80 MB/s over 50 ms. A fixed wide one would time out on a slow link. It now
  widens until answers are 120 ms late, from 2 to 64 MiB. `docs/scaling.md` at 2972340d has the rate.

**Another wrong guess:** that the second descent could stop at any stored node as old as our root. The first descent may just have stored it, if
we held it in memory only, and then its content need not be durable. `a_wiped_member_copies_the_state_and_all_content_across_a_handover`
failed at once. Fetching such a node now lowers the serial that we trust.

## Measured

`quiet.toml` at half load with 14,000 files (about 120 MB), one run on a busy 32-core machine. The primary at boston was
wiped. It had copied every ring with its content about 1.7 s after it started, and voted under its new key in all of them
about 0.8 s later. Then all 16 secondaries were wiped at once: no read failed, and in those 5 s the p99 excess of saves
was 130 ms, against 72 ms before and 137 ms after. Neither has been measured at peak, or with a large map.

## A chunk that nobody will give

**Decided:** a copy never judges that a chunk is not needed. Once every member has denied having it, but for at most f that have delivered
nothing for 10 s, the copy goes on and leaves the search to the chunks part (`reads/src/state_transfer/refill.rs`).

A version may expire during a long copy, and its chunks are then collected everywhere. The copy used to go on only if *every* member denied
the chunk. With one member silent it asked for ever. In the simulator, three honest members of four then saved nothing for ten minutes.

| option | |
|---|---|
| go on after 2f+1 denials | The f that have not answered may be honest, slow, and the only holders, as after a recovery. Not built. |
| begin again at a newer state, which no longer names the chunk | That would be a proof. But a chunk that is truly lost is named by every state, so it would still wait for the silent member. And on a busy ring something may expire during every round. Not built. |
| wait for a member until it has said nothing for 10 s | Written first, and dropped on rereading: two liars can each deny one chunk and withhold the other, and neither is ever silent. |
| wait for a member until it has *delivered* nothing for 10 s (kept) | Each delivery is progress, so the copy ends. |

Going on deletes nothing. Reconciliation looks for what the ring's *current* state names, every 30 s while it lacks any, and a member that is
leaving keeps its copy until its successors lack nothing. The price is that a member may vote while it lacks a chunk that at most f others have.
That was already so when all denied it.

Each such chunk holds its place in the window for 10 s. Giving one up widens the window, or a copy would get through two large chunks in that time.
At the widest it is 64 MiB, so expired content goes by at about 6 MB/s while a member is silent. That figure is arithmetic.
