# The field's own words

**Decided:** code and documents use the word that the field has for a thing, and each word has one meaning. Keel invents no metaphor.
**Status:** holds. **Code:** everywhere. [The glossary](../docs/protocol.md#glossary) has the terms, and commit 639a613 has most of the renames.

**The problem.** Keel had grown a private language of dozens of metaphors, such as seal, pass, depot, census and offshoot. A reader who knew PBFT had to learn it first,
and some words had several meanings: "standing" was both a message between members and a client's opinion of a server.

## What was renamed

Older commits still have the old words, and so do the journal's accounts of code that has gone since.

| where | old → new |
|---|---|
| crates | `ring` → `consensus`, `tree` → `reads`, `depot` → `chunks`, `rules` → `execution` |
| agreement | seat (the state machine) → replica, head → header, parcel → full block, pulse → heartbeat, quorum (the proof) → quorum certificate, ballot → vote target, standing (the message) → sync info |
| liveness | watch → pacemaker, drag → measured delay, patience → grace, stretch → backoff, bench → ban |
| signing | seal → batch signature, veil → presigned commit, pass → delegation |
| epochs | lineage → epoch chain, succession → epoch change, seating → member change, mandate → proven order, offshoot → child ring, roster → directory file |
| reads | holder → read server, holding → mirror, place → topology, elder → candidate, copy → state transfer |
| chunks and the network | census → reconcile, fill → backfill, shelf → local chunks, clearance → purge, strand → stripe |
| the client | errand → task, knowledge → cluster view, gate → update window, keeper → floor store, voucher → save proof |
| the simulator and the lab | mischief → fault injector, weather → network faults, witness → vote monitor, sighting → observation, breach → violation, roll call → barrier |

Hash domains, flags, the names of metrics and events, and files on disk kept their names. Two kinds of flood in the lab's workloads changed with their messages: they are now `heartbeats` and `forged_sync_infos`.

## Where we departed from the proposal

The work began from a proposal with a table of names. We followed most of it.

| the proposal | what we chose | why |
|---|---|---|
| genesis | founding document | It is plain English, and an operator's file is named for it. |
| `BlockWithContent` for a parcel | `FullBlock` | It is the field's word for a block with its bodies. |
| status for a pulse | heartbeat | It is the field's word for a periodic sign of life, and `keel status` already means something else. |
| garbage collection for the census | reconcile | The pass fetches the chunks that are missing, as well as collecting those that are not needed. |
| replica for every seat | both | A *seat* is a server's place in a committee, which can move to another server. A *replica* is the state machine that fills it. |

## How we knew that nothing changed

The renames have commits of their own, and we compared the simulator's digests before and after. They stayed the same, except for the seeds in which the forger is active.
The forger orders the kinds of message by the names of their variants, so new names made it draw other forgeries.
With the old names put back in the forger alone, all of 24 seeds had their old digests.

**What went wrong.** A script did the first pass, and it changed prose as well as code. It turned the head of a file into a header, and a "keeper" that meant a committee into a floor store.
Only reading every file found those.

**A newcomer's reading** then followed a save, a read and a view change through the documents and the code. It found that the tour skipped the files that join its steps and had no view change, that
[leaders.md](../docs/inside/leaders.md) used "neglected", "relay" and "window" without defining them and never said who leads next, that the list of departures from PBFT lacked eight, and that nobody had been through the comments of `proof`.

**Words that still have two meanings.** A *member* of a ring, and of a group or project. A *child* ring, and a follower's child. To *hold* a block, and a read or request that is held back. A *ticket* for a sync, for a request, and in an invitation.
To *prepare* a header, and the client's `prepare`, which signs an update. The two meanings seldom meet in one file.

## The terms in PBFT and in the code

| term | in PBFT | in the code |
|---|---|---|
| ring | the replicated service | `RingId` |
| member | replica | `Member`; its state machine is a `Replica` |
| leader | primary | |
| view | view | |
| update | operation | `Op`; with its content, `Update` |
| request | request | `Request`; with its receipts, `Entry` |
| outcome | reply | `Outcome` |
| key | | `Key` |
| content | | `Content` |
| state | service state | |
| header | digest | |
| block | | with its content, `FullBlock` |
| height | sequence number | |
| to hold a block | | `BlockTree::holds` |
| candidate | | `BlockTree::candidates` |
| orphan | | `Orphan` |
| prepared | `prepared` | the proof is a `QuorumCert` |
| certificate | `committed-local` | `Certificate` |
| final | committed | |
| tip | | `VoteState::tip` |
| lock | the set P | `Pbft::lock` |
| base | the set O | |
| statement | | `Statement`; what it says is its `Claim` |
| batch signature | | `BatchSignature` |
| vote log | message log | `wal/`, `keel_store::log` |
| heartbeat | | `Heartbeat`, `Progress` |
| witness | | `Intent::Witness` |
| snapshot | stable checkpoint | `Snapshot` |
| mirror | | `Mirror` |
| follower | | `Parent`, `Feed` |
| fresh read | | `Recency::Fresh` |
| delegation | | `Delegation` |
| floor | | its term and height are a `Mark` |
| epoch change | | `EpochChange`, `EpochChain` |
| order | | `Order` |
| proven order | | `ProvenOrder` |
| provisional | | `Committee::is_provisional` |
| reservation | a ballot, in Paxos | `Reservation` |
| watermark | | `Watermark` |
| joiner, leaver | | `MemberChange` |
