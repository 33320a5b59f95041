# A floor names a term

**Decided:** each header names its term, the state lists the ended terms, and each answer proves that it descends from the user's floors. This holds. The rules are T3 to T5 of [the protocol](../docs/protocol.md#histories), the model is `spec/history.py`, and the code is in
`execution/src/terms.rs`, `proof/src/state/terms.rs` and `client/src/core/floors.rs`. Kafka's consumers detect a truncated log by its leader's epoch in much the same way.

## The problem

A floor was a height. To see whether a recovery had dropped it, a client compared a lineage and eight committees' names with cuts that the catalog announced. That missed losses ([K60f](bugs/K60f.md)), reported false ones ([K60g](bugs/K60g.md)), and needed the catalog.
If all disks were put back there was no recovery at all, and a user read other bytes under her own number with no error.

## The list

| option | result |
|---|---|
| Key it by the term's name | It needs a second index to drop the oldest, and "not listed" cannot be told from "too old". |
| **Key it by falling first height, with only ended terms** | Chosen. One seek gives the term that had a height. No entry means that the height is before the list. Term 0 needs no special case. |
| Name a term by its view | The model fails in two steps: a restored ring reaches the same view again. |
| Put the first height in the 8 bytes | Only 24 bits of hash would be left, which a leader can grind. |

## Carrying the proof

A lookup of its own would add a round trip at each change of leader, which is when saves are slowest. So a request names its floors, and the nodes for them follow the answer's own in the same proof. No reply has a new field.
A save's request grows by 17 bytes, and a read's by 28. In the floor's own term a server does one comparison, and sends nothing more. Each block reads one more key. None of this was timed.

The verifier takes those nodes as a bag, by hash. It so needs no agreement on which floors were asked about, and can go on in a second request if it has over eight.

## When a loss is certain

The first plan called any header of the floor's era a loss if it was high enough and lacked the floor, and any lower one old. Both halves were wrong.

- After a restore, a stale secondary still has the abandoned history. A user of the new one would be told of a loss by a replay.
- A ring that was put back by a day stays below the floor for a day, and its users would only see timeouts.

A later stamp on a lower header nearly settles the second, but a ring's time can fall back (H5), and then an ancestor has the later stamp. So the stamp is only a hint, which makes the read's next request fresh. A fresh header settles both.
A server therefore answers a fresh read whatever its floor. At most four requests of a read are made fresh, or a liar could starve a plain read that has no quorum.

A floor keeps its epoch too. Without that, the thief of an ended epoch's keys could certify a list that has the floor's term.

## Several processes

Floors of two terms merge only on a proof. A gateway that never reads some ring would so collect one floor for each term from the profile's other processes. A three-way merge ends that, but a stale read of the disk could then drop a floor.
Instead a floor notes up to eight marks that it was proved to descend from. That is only a cache. An accepted loss is kept for good, or a busy gateway would write the lost floor back.

## Results

The model finds no flaw in 4,150 trees of four steps, or 67,586 of five, and a counterexample for each of 12 weakenings. 300 new seeds of the simulator's disasters, from 9200000, passed.

With every message 2.5 s late, leaders keep changing (K41), and one test's seed then had a save time out after 30 s. Terms were suspected. In 8 seeds of 10 saves, 5 timed out with terms and 2 with terms switched off.
Two of the seeds gave the same waits either way, to the second, through up to 7 views in one save. The others parted ways after some saves, since hashes and sizes differ. So a change of term adds no round trip, and the timeouts are K41's.

A floor of Keel 0.1 is in term 0. If its profile knows of a cut below it, it gets a term that no ring has. A cut that the profile had not heard of by then is not reported.
