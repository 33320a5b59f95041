# The Merkle map

**Decided:** a ring's state is a copy-on-write B+tree of Keel's own, with 16 entries to a node and a serial number in each.
**Status:** holds. **Code:** `proof/src/map/`.

Every answer is a proof against a ring's map, every member and secondary applies every update to it, and it
must outgrow memory. At 5,000 updates and 60,000 reads a second we wanted an update for about 25 µs, a proof
for 5 and its check for 10. Listings need keys in name order, which the hash-ordered tries (jmt, nomt) lack;
the one ordered crate that we tried took 27 ms for a batch of 50. So it is our own copy-on-write B+tree.

## How wide a node is

`cargo run --release -p keel-proof --example map_speed -- FILES`, with the two constants changed. An update
is all that a save does to the state, its outcome included. Each time is the best of three runs, in µs, on a
machine so busy that runs differed by up to 45%. The sizes are exact.

| fanout, leaf bytes | files | update alone | in batches of 10 | of 1,000 | prove | verify | proof, bytes | flushed per update, bytes |
|---|---|---|---|---|---|---|---|---|
| 8, 1,024 | 100,000 | 30 | 20 | 18 | 4.4 | 6.4 | 3,061 | 1,512 |
| **16, 2,048** | 100,000 | 31 | 20 | 16 | 3.2 | 8.0 | 4,538 | 2,080 |
| 16, 8,192 | 100,000 | 31 | 20 | 20 | 3.2 | 8.2 | 4,860 | 2,401 |
| 32, 8,192 | 100,000 | 36 | 23 | 16 | 2.8 | 10.5 | 7,714 | 3,173 |
| 8, 1,024 | 1,000,000 | 41 | 32 | 30 | 7.4 | 8.5 | 3,561 | 2,162 |
| **16, 2,048** | 1,000,000 | 46 | 29 | 27 | 6.1 | 10.2 | 5,034 | 2,985 |
| 16, 8,192 | 1,000,000 | 45 | 26 | 24 | 5.7 | 10.4 | 5,507 | 3,435 |
| 32, 8,192 | 1,000,000 | 53 | 31 | 37 | 5.1 | 14.3 | 8,717 | 5,180 |

Width hardly changes an update. It trades the size of a proof against the number of nodes. 32 loses.
8 is a real rival, with proofs 30% smaller, but it has about twice the nodes, and a disk pays by the node: an
index entry, a deletion, a cold read. We kept 16 on that argument. **It was not measured on a disk**, and is
worth trying again if proofs ever fill the links.

The targets hold at 100,000 files, except for an update alone in its batch. At a million they are just missed.

## Deleting nodes without counting references

The disk no longer keeps lists of what to delete, but [its collector](the-map-on-disk.md) rests on the same serials.

Nodes are stored by hash. If two live nodes could be equal, or a dropped one could return (grant a right,
then take it away), then deleting "what the new root lacks" would lose data. Reference counts would cost a
write for every child of every new node. Instead each node carries a serial number, one more than the last
made: 8 bytes, and no hash ever repeats. The price is that a root depends on the history and not only on the
contents. A B+tree's shape does already, and all replicas have the same history.

## Smaller choices, reasoned and not measured

- **A proof is a sequence, not a set.** The verifier takes the next node and checks its hash. No node is used
  twice, so even a graph that liars certified costs time in proportion to the proof, and each query has
  exactly one proof, which the fuzzer checks.
- **Three sections for each project.** The design gave each project one nested map. But a stranger is shown
  the proof that they have no right, and its leaf could have held file names. History is apart so that
  listings never step over it, and a new file writes one leaf.
- **Nodes are never merged,** only dropped when empty. Nothing removes scattered keys in bulk yet. Old
  outcomes go by cutting the tree's left edge once a second, which rewrites one path however many there are.
- **A page ends on the size of its proof,** 1 MiB, as well as on its count. Otherwise a million deleted files
  would make one page cost a million steps.
