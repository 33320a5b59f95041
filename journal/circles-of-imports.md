# Circles of imports

**Decided:** what two files both need lies in a file below both. A module's files may still add methods to the type in its `mod.rs`. It holds, but for the circles in the last table.

In Keel 0.1, 15 files of `consensus` imported each other in a circle. The new loop left three, and new features had brought the whole tree to 28 circles. Most had one cause: a type or a constant was defined where it was first used.

| crate | files in the circle | what moved |
|---|---|---|
| `reads` | 15 | The context held the prefetcher, which looked into the mirror. Its caller now plans the lookups, in `prefetch_plan.rs`. |
| `client` | 6 | The two default timeouts went to `handle/mod.rs`. |
| `cli` | 5, 2, 2 | `show.rs` takes two types from their own crates, and two helpers moved down. |
| `proof` | 5, 3 | What all lookups share went to `state/reading.rs`. |
| `mount` | 5 | The trait that reads a source is beside the source. |
| `consensus` | 3 | The results of jobs went to `replica/output.rs`. |
| `execution` | 3 | `Write` has its own file. |
| `sync`, `chunks`, `http`, `store` | 2 or 3 | One item in each. |

We did not part each of the replica's files into its state and its methods. That would make seven more files, and put each rule away from its fields.

| left | why |
|---|---|
| `net` (8, 3, 2), `server` (2) | They were being changed for speed. |
| `keel`, `mount`, `store`, `sync`, `execution` (2 each) | The two files call each other, so no move of one item parts them. |
| `sim` (6), `sync` (5), the outside checker (2) | They were not looked into. |
