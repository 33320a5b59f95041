# Chains that do not grow

**Decided:** a handover carries its order, a decision's proof begins at the ring's *anchor*, chains travel in pages, and the members announce every epoch. These are rules E6 to E9, and they hold.
The code is in `proof/src/consensus/handover.rs`, `proof/src/cluster/decision.rs` and `server/src/propagation.rs`. The model is `spec/epochs.py`.

## The problem

Every proof began at the founding, and only a command announced an epoch. Each of these had a test that was expected to fail.

| bug | what happened |
|---|---|
| G3a | Some 5,000 repairs took a chain past a frame of 8 MiB. |
| K35 | After about 25 epochs of the catalog, a decision's proof passed 48 KiB, and balancing stopped. |
| K39 | A stolen ring could seat any server, and name administrators who made it refuse its recovery. |
| K44 | A follower took ten minutes to find a ring that nobody had announced. |
| KH1a | A survivor refused the links of servers that were added while it was down. |

## A handover carries its order

The field that held a split's order now holds any order, so no old byte changes. Under ruleset 1 the verifier demands one for a change of seats, seating, administrators or anchor.
The cost is the order's size in each such handover. Anyone can pad an order with signatures, so a ring refuses one of over 48 KiB, which could never be announced.

That made K35 worse at first sight. The catalog's own moves are decisions, so its handovers would hold proofs that hold its handovers. A decision's proof therefore leaves the catalog's orders out.
Nothing is lost, since whoever has the catalog's keys can decide anything. The catalog's own decisions begin at its present committee.

## Where a decision's proof begins

| option | why not |
|---|---|
| At the catalog's committee in the ring's state | Clients and joiners verify a chain without that state. |
| Verifiers use their own copy of the catalog's chain | A ring's chain could then not be verified by someone whose catalog is behind, as when the catalog is down. |
| Verifiers check only that a policy exists | A stolen ring could split and move at will. |
| Each decision moves the anchor | A ring with no decision for 25 epochs needs a step of its own anyway, and a split's halves would differ from their parent in one more way. |
| **An anchor that only a step of its own moves** | Chosen. |

A ring that is given a decision pays one more epoch for about every 20 to 25 of the catalog's. The test goes up to 250. The anchor's digest covers the policy, so signing the policy again voids an anchor that stolen keys have forked.

## Pages

A full page is never the last, and its receiver asks again. That took no new message. A liar could always send the start of a chain, so the receivers only had to stop calling it a lie.
A child ring needed more, since it has no replica until its chain is whole. A server keeps one unfinished chain for each primary, and one for each order.

The simulator's test makes 1,213 handovers, of over 8 MiB. Clients, a joiner, a wiped member and a wiped secondary then all get in. Its first version also waited 90 s for the move's command, which did not end in that time.
The joiner had its seat by then, and by reading, the command was announcing all those epochs again, in about 300 requests. The simulator has no members that announce.

## What was deleted

The warning and the refusal to split at half a frame, the warning to renew a policy, the balancer's announcements, and the two special cases in which members announced.

## What still grows

- Servers keep whole chains, and a survey fetches them all, in pages. Rules M3, S1 and F6 read old epochs, so cutting a server's chain was not tried.
- Certificates, invitations and `founding.keel` carry the catalog's chain since the founding. Only the administrators could vouch for a later start. Beginning at the last recovery would bound nothing, since most clusters have none.
- A client's profile keeps a ring's epochs from the first announcement that it read.
- K44 remains if the catalog had no quorum during the whole move.

## Handing out the layout

The plain cure for KH1a was a message with the catalog's proof of the layout. But then any client with the keys of a past epoch of the catalog could give a server a false one.
So `recover` asks the survivors which primaries they know, and has the administrators introduce the rest, with the order that `add` uses while the catalog is down. That is one more file to sign, and only in this case.
The test's recovery took about 15 s. It once missed its 30 s on a machine with a load of 400, just after every member had all its content.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **E7.** The anchor never moves back, so it costs a ring at most one epoch for each of the catalog's.
- **E8.** A liar could always send only the start of a chain, so no other rule depends on pages.
