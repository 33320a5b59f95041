# The field's own words

**Decided:** code and documents use the word that the field has for a thing, and each word has one meaning. Keel invents no metaphor.
**Status:** holds. **Code:** everywhere. [The glossary](../docs/protocol.md#glossary) has the terms, and commit 639a613 has most of the renames.

**The problem.** Keel had grown a private language of dozens of metaphors, such as seal, pass, depot, census and offshoot. A reader who knew PBFT had to learn it first,
and some words had several meanings: "standing" was both a message between members and a client's opinion of a server.

## What was renamed

Older commits, and the names of some tests and planted bugs, still have the old words.

| where | old → new |
|---|---|
| crates | `ring` → `consensus`, `tree` → `reads`, `depot` → `chunks`, `rules` → `execution` |
| agreement | seat (the state machine) → replica, head → header, parcel → full block, pulse → heartbeat, quorum (the proof) → quorum certificate, ballot → vote target, standing (the message) → sync info |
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

**What went wrong.** A script did the first pass, and it changed prose as well as code. It turned the head of a file into a header, and a "keeper" that meant a committee into a floor store.
Only reading every file found those.
