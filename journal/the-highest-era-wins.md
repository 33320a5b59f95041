# The highest era wins

**Decided:** a recovery's epoch leaps with its era, everyone follows an order for a higher epoch, and a server copies out the saves that it loses. It holds. The code is in
`proof/src/consensus/epoch_chain.rs`, `consensus/src/replica/epoch.rs` and `store/src/set_aside.rs`, and the rule is F6.

## The problem

Whoever had followed one end of an epoch refused any other, so two parties with the same evidence could differ for good ([I3e](bugs/I3e.md)). A late order was held off by asking the old members for 3 s, which a
partition or one liar defeated ([KH2](bugs/KH2.md), [KH19a](bugs/KH19a.md)).

## Options

**Rank chains by era, and let epoch numbers repeat.** This was the plan, and it is right in the model. But a search of the code found over a hundred places that order by the epoch: checkpoints, the vote log's replay, fences,
heartbeats, the numbers of the catalog's log, announcements, and each ring's copy of the catalog's committee. Each would have needed the era too, in 41 constructions of one message alone, and each that was missed would have been silent.

**End the newest epoch that anyone has heard of.** It does nothing for a party that is away during the recovery.

**Make the epoch leap.** Chosen. Epochs only rise, so all those places stay right, and no message changes. What breaks is counting from 0 to the epoch, which a search finds: 12 loops.

The leap is era × 100. With 10⁶ the epoch would have overflowed the 32 bits that the catalog's log gives it, three days after a founding. The last two digits say which epoch a reservation is for. Without them, the reservation that completes
a handover would rank below an abandoned one with an era, and no member would take it.

A chain is never cut back. The order is appended to whatever the party has, so two chains may differ in a dropped middle and still end alike. That needs no search for the fork, and the vote log replays as it did.

## What we got wrong first

**Dropping the loser's state on the order.** The first version did. In the simulator the missing members had resumed, and the survivor had caught up with them. The order then reached all four, all four gave up their states, and nobody
had the state that the order names. The ring was gone, at the word of anyone who had the file. The argument on paper and the model both missed this, since neither has states.

So a server keeps its state until the new era has certified a header. If it never can, the next recovery goes on from the highest certificate that the servers hold, and loses nothing.

**Setting aside after any cut.** A thief with a quorum of keys could then make members drop their state with a forged handover. Only an order does that now.

**Pinning the loser's chunks in place.** A pin covers a range, so the ring would collect nothing until an operator acted, and no tool could read the state. Plain files need no tool and no order.

## What is left

- A loser that has had later administrators than the order's does not follow it, or retired keys could take any ring. The next recovery settles that.
- A server whose chain lacks a dropped handover cannot verify a state from that epoch. If the next recovery goes on from there, its joiners need empty disks.
- The copy runs on the store's background thread, and reads the whole state once. Checkpoints wait for it.
- Only versions are set aside: no rights or settings. At first only final blocks were ([OP12](bugs/OP12.md)).
