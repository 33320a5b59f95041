# Splitting a ring

**Decided:** a split is a handover with two successors, which begin with the same state.
**Status:** holds, as rules S1 to S5 of [the protocol](../docs/protocol.md#splits). **Code:** `execution/src/split.rs`, `consensus/src/replica/split.rs`.

**The problem.** A ring must fit on one server and has one leader, so one project could outgrow the system. A split
must work under load, take no longer for a large ring, and break no promise on the way.

## A split is a handover with two successors

The header already named a list of successors, and an epoch chain was already the proof of who may sign. So an epoch chain now
branches. The ring keeps its number and the lower keys. Its *child ring* has the same epoch chain up to the split, so epochs,
heights, catching up, copying, recovery and evidence needed almost nothing new. Both halves begin with the same
state, which is how both halves carry on the outcomes and the rights.

| where the child ring comes from | verdict |
|---|---|
| A new ring, founded in the catalog | The split would need the catalog's quorum, and two rings would have to agree on one moment. |
| Two new rings, and the old one ends | Every client, secondary and disk would start over for both halves, rather than one. |
| **A branch of the epoch chain** | Anyone who can check a handover can check it. The catalog is told afterwards. |

Nobody hands out its number. It is a hash of the parent's number and range, beside the founded ancestor's number. So any
server can trace a child ring from the founding, and the operator can see a clash before anyone signs.

## The nodes

Nodes are stored, and collected, by ring. These options were weighed, and only the last was built.

| option | verdict |
|---|---|
| Copy the nodes, and then begin | The upper half would be down for as long as the copy takes. |
| Cut the tree in two, in one store for the family | The cut is cheap, but outcomes and rights would be shared, and collection would need the reference counts that the map was built to avoid. |
| **Borrow them, and copy in the background** | The split waits for nothing. The family's old nodes are not collected until the copy ends. |

Nodes that are not yet flushed are copied in memory. Shared, they would be flushed for one ring and lost to the other.

A half may split again at once: its middle is sought among its own files ([a busy project](a-busy-project-and-many-rings.md)).

Each half then sheds 2,048 foreign entries a second. That is worked out from the range and the state alone. A note
left by the split would be wrong after a recovery that goes on from a split which was prepared and never certified.

## The chunks

Chunks belong to a project, so two halves on one server share them, and the collector used to skip such a project
for good. Now the first ring that holds part of it walks its neighbours' versions too. The danger is a half that the
chunks part has not heard of, because it is slow to come back. So every seat pins its range when it opens.

## The clients

A task runs in one ring, and begins again when its key moves. A user's floors are by ring, and the plan was to copy
the parent's to the child ring. It turned out that nothing has to be copied: every header of either half is above all that
came before the split. It is enough to refuse the headers of the undivided ring.

## The quota

At first each half kept the whole quota, so every split doubled it. These were weighed, and only the last was built.

| option | verdict |
|---|---|
| Rings tell each other what they hold | The sum is always a little old, so the quota is soft, and something has to carry the news for ever. |
| The client adds up the ledgers before a save | It costs a read of every ring, and binds only honest clients. |
| **Each ring has a part of the quota** | It is never exceeded, and a save asks nobody. One ring can be full while another has room. |

The split halves the room that is left. What a half sheds, or expires on the other's behalf, comes off its part too, so its room is
the same before and after shedding. Setting the quota again divides the room anew. Nothing does that by itself yet, so a project
that only grows at one end is refused halfway to its quota, until an owner runs `keel project set`.

## What it costs

In the simulator, with round trips of 30 to 150 ms and 50 saves a second, the slowest save across a split took 375 ms at
f = 1, 425 ms at f = 2, and 443 ms at f = 2 with a member down. No leader was deposed and nothing was copied
(`cargo test -p keel-sim --test splits under_load -- --nocapture`). It has not been timed on real servers, nor
run on a ring of more than a few thousand files.

## Wrong guesses

- *The header at the split is safe to read from, since both halves start there.* For one key it is. But a listing from it
  also covers the other half, which the user may have seen move on. One storm in 600 showed it.
- *A new seat has no votes to have lost.* It is shown its parent's last certificate, with its own vote in it, and took
  that for a rolled-back disk. Two storms in the first 150 ended without a quorum.
- *A ring that encloses a project may collect it.* A member can be current in the child ring and not yet have seen the
  parent split. This was found by reading, and has a scenario now.

## Left undone

Rings never merge. The middle is by number of files, not by
bytes or load. A child ring stays with its parent's secondaries.
