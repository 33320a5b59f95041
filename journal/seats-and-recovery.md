# Moving seats, and recovering a ring

**Decided:** the administrators' orders carry their own proof of authority, a joiner asks for its own seat, and a recovery takes the highest prepared header that a survivor holds.
**Status:** holds, as rules M1 to M6 and F1 to F5 of [the protocol](../docs/protocol.md#epochs), but a recovery no longer skips an epoch after a handover ([B2](bugs/B2.md)), and the fenced members agree on its successor first ([KH2](bugs/KH2.md)). The fence had a hole: see [writing the protocol down](writing-the-protocol-down.md). **Code:** `consensus/src/replica/membership.rs`, `admin/src/recover/mod.rs`, `proof/src/cluster/proven_order.rs`.

**The problem.** A ring's members must change when a server is lost, and a ring that has lost f members and a
site has no quorum left to agree on that. Both need the administrators' authority, in a form that a ring's
execution and every client can check.

## Where the authority comes from

| option | verdict |
|---|---|
| A record in the catalog, brought in with its proof | The catalog is a ring too, and the same flood may have taken its quorum. |
| Each ring keeps the administrators' keys in its state | Every rotation must reach every ring, and a client cannot read the state of a ring that is down. |
| A proven order that carries its own chain from the founding | Chosen. It is checked knowing only the cluster's id. |

For that, the id commits to the founding administrators apart from the rest of the founding document, so that a
proven order opens a few keys and not a list of a thousand servers.

The weakness is that a chain cannot show that it is the newest. Servers refuse a proven order that leaves out the
administrators they know from the catalog, but a client checks an old recovery by the keys of its time. So
each epoch now names the administrators that it knows of: see [keys-that-are-stolen-later.md](keys-that-are-stolen-later.md).

## The joiner asks for its own seat

"Joiners copy the data before the handover is proposed" could be a duty of the operator's tool. Instead the
request that ends the epoch is signed by the joiner, which makes it only once it has caught up. It is an ordinary
request, as is the one for a new voting key, so the leader is timed on it like any other.

## Recovery takes the highest header that is *kept*

The design says "the highest prepared header". But a member can know of a prepared header whose blocks it has not
fetched yet, and those blocks may have drowned with the site. Members therefore track the highest prepared header
whose chain they hold. A signer of a certificate held its chain, so nothing saved is above that. The tool then
waits until f+1 survivors hold the chosen header before anyone signs it, in case the one that showed it lies.

## Wrong guesses

- We first let any header of an older epoch be the parent of a new epoch's first block, reasoning that members vote
  only for descendants of the epoch's start anyway. A test of the rules failed, rightly: execution should not lean
  on agreement for that. A recovered committee now names its parent's hash.
- We meant a server to erase its voting key whenever it left any ring. But one key serves all of a server's rings,
  and it cannot vote in the others until they admit the new one. In a ring of four that has already lost a site,
  that would have cost the quorum for good. A server erases its key when it has left its last ring.

## What review and the first runs changed

The first version of all this was written without being run. Reading it against the reads and chunks parts showed these,
each of which now has a scenario in `crates/sim/tests/seats/`:

- **A recovered ring could not start.** Its new members copy a state from before the recovery, and the copier turned
  down every offer from an epoch that had ended.
- **A joiner that caught up by blocks never got the large content,** since the chunks part worked only for members. It now
  works for guests too, and a joiner asks for its seat only after a reconciliation.
- **A ring could not grow.** A proven order swapped one member for one, and 5 and 6 are no sizes for a ring. It now names
  the whole next membership. Each joiner reports ready, and the last one's request is the handover.
- **An epoch could get two successors.** If the highest prepared header is a handover, someone may hold its certificate
  and be in the next epoch already, for good. We thought of letting a recovery override a handover, but a server sends
  only what follows the requester's epoch, so such a client would never be shown it. Instead the recovery takes two epochs.
  The first has members who do not exist, so that a liar who passes on only that one can start nothing. For the same
  reason, a recovery that is run again uses the order that it signed the first time.

The jobs are ordinary async functions over a four-method `Line`. The simulator polls them, so the code that
`keel admin` runs is what a quarter of the storms run.

## A recovery whose header is a split

Whoever held the split's certificate was in two halves, and could not follow an order for the undivided range. In the simulator, a liar that showed the certificate after the order was signed left the ring stopped.

| option | verdict |
|---|---|
| Let the second order widen the lower half again | Those who saw the split keep a child ring that never runs, pins its chunks, and has the number that the next split needs. The split's batch has also halved the project's quota. |
| Go on from the header before the split | The split's batch may hold saves, and the certificate's holders still part ways. |
| The administrators complete the split, and then recover each half | Chosen, as rule F5. Both sides have the same committees, and a child ring that has certified nothing could be recovered already. |

The cost is a child ring whose first state has no certificate, so it starts from its parent's last final state and executes the rest again. Reports carry the successors, of which the header has only a hash.

## Members that had not heard of their epoch

A reader who had not written the recovery attacked it, and lost a save with one faulty member. The plan counted as survivors only the members that reported a replica of the ring. So if a split was shown to the operator alone,
the child ring's one survivor was the server that showed it. Only that server was fenced. The parent's fence then told the honest members of the split, and they certified a save in the child ring after its recovery order was signed.
A recovery that is run again had the same hole, if the first order had not reached its new members.

Now a member that shows the committee's voting key is a survivor, with or without a replica. We first also let a fence open the missing replica. No test needed that, since the parent's fence or a fenced member's
heartbeat opens it. We did not make the operator spread the epoch changes before it plans, because planning must change nothing.

F5 itself held at f = 2, against false successors in a report, and when the operator stopped after the first order and the survivors lost power. These are now tests in `sim/tests/seats/recoveries.rs`.

## After the starved storm

[A storm on a starved machine](the-independent-check.md) showed two weaknesses. Both were reproduced in the simulator. The storm itself was not run again on a starved machine.

**`recover` shrank rings that were only stalled.** Now a ring in which a quorum answers keeps its size, and a missing member keeps its seat if nobody can take it. If liars have stopped the ring, shrinking was worse than useless, since two
of them could end up in a ring of four. The operator who knows the liars names them, and the ring may then shrink. We did not simply refuse, because filling even some seats can outvote a liar.

**A new epoch began under the leader that had just been deposed.** We first blamed view 0, but views carry on across a handover. The cause is that the first view is in the handover's hash, so it is fixed when the handover is *proposed*, and rule E2 certifies
that same header under a later leader. The members cannot start in the certificate's view, because a header may have certificates from several views. So they start as before, and at once ask for the certificate's leader, by ordinary complaints.
They stop asking when the epoch certifies a block. It needs no timer, and costs one change of view. A recovery did start in view 0. It now starts under the survivor nearest the home, and passes over the leader under which a quorum saved nothing.

## How a retired ring is kept from passing as current

The catalog keeps each ring's newest committee, and a client starts its epoch chain there instead of at the founding.

| who tells the catalog | verdict |
|---|---|
| The administrators, by an order | Another round of signatures after every move, and an interrupted job would leave it undone. |
| Anyone, by showing the epoch changes | Chosen. The catalog checks them from the committee that it last recorded. |

| if the catalog has no recent header | verdict |
|---|---|
| Refuse to use any ring | One ring's outage would stop all 12,000 users. |
| Go on, and ask again in a minute | Chosen. A thief then needs 2f+1 old keys *and* to keep the client from the catalog. |

A client asks before it first uses a ring and hourly after that, and a secondary at its own site can answer. It also
asks when an operation is 2 s late, which is how it finds a ring whose members have all changed. The record lists the
ring's recoveries too, or a client that starts there could not tell that it had seen more than one kept.

The catalog's own members have [keys that are erased with each epoch](keys-that-are-stolen-later.md). An invitation carries
the catalog's epoch changes, so a new user starts from the present.

## What it costs

In the simulator, with round trips of 30 to 150 ms and no limit on CPU or bandwidth
(`cargo test -p keel-sim --test seats -- --nocapture`, at 8b1b60d):

| | f = 1 | f = 2 |
|---|---|---|
| longest save in a rolling restart of every member (110 and 129 ms before it) | 414 ms | 392 ms |
| longest save, half of them 200 kB, while the leader's seats move | 603 ms | 655 ms |
| from a quorum's return to the next save | 368 ms | 412 ms |
| `recover`, from its survey until the new members have all content | 8.9 s | 10.5 s |

In the lab, once each: `quiet.toml` at half load, in a development build, on a machine with three times as much work as cores.

- **Draining a primary** of 14 seats and 169 MB took 10 s, and broke no promise. The p99 excess of saves was 165 ms meanwhile,
  207 ms before and 529 ms after. So the machine's noise was larger than the move, and whether a move keeps within 150 ms is
  not shown. The copy was also far too small to meet its pace for long.
- **SIGTERM to a leader.** It exited within 1 s. The longest stall around it was 306 ms, and the worst save's excess 128 ms.
  Some reads were 1.1 s late. We did not find out why; secondaries do lose their parent without warning.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **E3.** The listing in a member's own state can be old but not false, and after a recovery the member may need a server that only that lists to finish R1.
- **M1.** A joiner's state counts as recent within 3 s and 9 s, so that no stamps that H3 lets through keep it out.
