# Changing the view, and coming back to a chain

**Decided:** one unsigned complaint serves every reason to change the view, votes are never sent again, and a member that was fed a fork may rejoin its view.
**Status:** holds, as rules V1, C3 and P2 of [the protocol](../docs/protocol.md). For the present timers, see [docs/inside/leaders.md](../docs/inside/leaders.md). **Code:** `consensus/src/pacemaker/view_sync.rs`, `consensus/src/pbft/`.

## One message for every reason to move

**The problem.** A ring changes view when its leader is dead, slow or censoring, when a leader resigns, when a
new leader never starts, and to go back home. Each could be a protocol of its own, and they would interact.

**What we built.** A member says "I would rather be in view w", and goes on voting. Asking for a view counts
for the lower ones too, and a member enters the highest view that 2f+1 have lately asked for, or that f+1 have
entered. Every case is then only a choice of w: the next leader that is fit and not banned, or home's next view.
Members need not agree on who is banned. If they differ, the ring moves to the lower choice.

Nobody enters a view on their own timer, so a member that is cut off cannot run ahead. We thought that nobody would
then need to be fetched back. The simulator showed that lost complaints alone can leave one member in a later view
for good, so the others now skip to their leader's next view to collect it ([bugs-found.md](bugs-found.md)).

**Complaints are not signed.** With signatures, a member that leaves could prove to the rest that they should
too. Without them, liars can complain to one member only and draw it out of the view early. That takes f+1
honest complaints first, the member's move counts as a standing complaint, and the ring then runs only for as
long as the liars themselves vote. We judged that cheaper than a signature, at up to 80 ms, on every complaint.

**Heartbeats.** Timing requests alone finds a dead leader late. By our arithmetic for the farthest ring: the client
waits 300 ms before it shows the request to all, the members 400 ms more, and the change itself and the first
certificate take 450 ms. That is over the bar of a second. So primaries send each other a heartbeat ten times a
second, from the thread that runs agreement, and 350 ms of silence is a complaint. The heartbeat also says how far
each ring has got, which is how a starved member learns that it is behind.

## A leader that gives way sends its requests ahead

A rolling restart stalled one project for 525 ms. A leader that resigns already goes on proposing until the view changes. But what it
still held then waited for the statements to reach the new leader, and for the new view to come back, before it was forwarded. Now it goes
with the leader's statement, and is in the first block. The same holds when a ring goes home after the restart, which was the slower change.

In the simulator, on the lab's map, a user at the home saved 50 times a second while the home stopped and came back. Worst of three seeds:

| home | longest wait, before | after | longest gap between answers, before | after |
|---|---|---|---|---|
| Tokyo | 467 ms | 412 | 215 | 210 |
| Singapore | 470 ms | 413 | 215 | 211 |

A server also no longer stops while a member is a stray ([bugs-found.md](bugs-found.md)). The 525 ms has not been measured again.
We first had every outgoing leader do this, deposed or not. Then
`a_leader_cannot_keep_its_backoff_by_making_some_blocks_slow` failed, and we did not find out why.

## Votes and proposals are never sent again

A lost vote needs no repair, because a certificate on a later header makes the earlier ones final. A lost proposal
shows up as a missing parent, which is fetched by hash. So a leader whose pipeline is late simply proposes
another block, empty if need be.

## A member that was fed a fork can rejoin the view

The design has a member vote along one chain in a view. Taken strictly, a leader could put f honest members on a
fork and lose their votes until the view ends, and a member that caught up by a copy could not know whether its old
votes were on the chain.

So the tip may also move to any header that is prepared in this view and at least as high (rule P2). Suppose two
conflicting headers were prepared in one view. An honest member voted for both, so between those votes it moved its
tip to a third header, prepared already, from which its second vote descends. That header is at least as high as its
first vote and does not descend from it, so those two conflict as well. We have swapped one of the pair for a header
that was prepared strictly earlier, and that cannot go on for ever.

The first exhaustive model did not have this rule. `spec/model.py` now does.

## The voting key lives in the vote log

It is the log's first record, and is written again at each checkpoint. There is then no way to lose the votes and
keep the key, and replacing the key is plain protocol logic that the simulator runs.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **H1.** Views that prepare and never commit can still lengthen the chain, which is why a leader that is far past the last certificate proposes only one block.

## Who leads next

- A member asks for the nearest leader that is fit, not banned, not suspected in another ring, well, and keeping up. It sends that leader its waiting requests as it enters the view.
- A replaced leader is banned for 3 s if it was down or resigned, and for 55 s if it did not serve. The ban doubles each time, up to 55 s and a day.
- Once the home member has kept up for 2 s, is well and is not banned, the members ask for its next view.
- A member that has entered a view which the others never did is a *stray*. After 2 s the others join it, under their present leader.
