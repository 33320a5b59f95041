# Splitting a ring

**The problem.** A ring must fit on one server and has one leader, so one project could outgrow the system. A split
must work under load, take no longer for a large ring, and break no promise on the way.

## A split is a handover with two successors

The head already named a list of successors, and a lineage was already the proof of who may sign. So a lineage now
branches. The ring keeps its number and the lower keys. Its *offshoot* has the same lineage up to the split, so epochs,
heights, catching up, copying, recovery and evidence needed almost nothing new. The block that splits changes nothing
in the state, which is how both halves carry on the outcomes and the rights.

| where the offshoot comes from | verdict |
|---|---|
| A new ring, founded in the catalog | The split would need the catalog's quorum, and two rings would have to agree on one moment. |
| Two new rings, and the old one ends | Every client, secondary and disk would start over for both halves, rather than one. |
| **A branch of the lineage** | Anyone who can check a handover can check it. The catalog is told afterwards. |

Nobody hands out its number. It is a hash of the parent's number and range, beside the founded ancestor's number. So any
server can trace an offshoot from the founding, and the operator can see a clash before anyone signs.

## The nodes

Nodes are stored, and collected, by ring. These options were weighed, and only the last was built.

| option | verdict |
|---|---|
| Copy the nodes, and then begin | The upper half would be down for as long as the copy takes. |
| Cut the tree in two, in one store for the family | The cut is cheap, but outcomes and rights would be shared, and collection would need the reference counts that the map was built to avoid. |
| **Borrow them, and copy in the background** | The split waits for nothing. The family's old nodes are not collected until the copy ends. |

Nodes that are not yet flushed are copied in memory. Shared, they would be flushed for one ring and lost to the other.

Each half then sheds 2,048 foreign entries a second. That is worked out from the range and the state alone. A note
left by the split would be wrong after a recovery that goes on from a split which was prepared and never certified.

## The chunks

Chunks belong to a project, so two halves on one server share them, and the collector used to skip such a project
for good. Now the first ring that holds part of it walks its neighbours' versions too. The danger is a half that the
depot has not heard of, because it is slow to come back. So every seat pins its range when it opens.

## The clients

An errand runs in one ring, and begins again when its key moves. A user's floors are by ring, and the plan was to copy
the parent's to the offshoot. It turned out that nothing has to be copied: every head of either half is above all that
came before the split. It is enough to refuse the heads of the undivided ring.

## What it costs

In the simulator, with round trips of 30 to 150 ms and 50 saves a second, the slowest save across a split took 375 ms at
f = 1, 425 ms at f = 2, and 443 ms at f = 2 with a member down. No leader was deposed and nothing was copied
(`cargo test -p keel-sim --test splits under_load -- --nocapture`). It has not been timed on real servers, nor
run on a ring of more than a few thousand files.

## Wrong guesses

- *The head at the split is safe to read from, since both halves start there.* For one key it is. But a listing from it
  also covers the other half, which the user may have seen move on. One storm in 600 showed it.
- *A new seat has no votes to have lost.* It is shown its parent's last certificate, with its own vote in it, and took
  that for a rolled-back disk. Two storms in the first 150 ended without a quorum.
- *A ring that encloses a project may collect it.* A member can be current in the offshoot and not yet have seen the
  parent split. This was found by reading, and has a scenario now.

## Left undone

Rings never merge. A quota holds for each ring of a project, not for their sum. The middle is by number of files, not by
bytes or load. An offshoot stays with its parent's secondaries.
