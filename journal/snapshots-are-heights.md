# A snapshot is a name for a height

**Decided:** a snapshot records one height in each ring. A version is set aside for it only when retention would drop that version. Erasure and removal are refused, and no name is used twice.
This holds. The code is in `execution/src/{snapshots,pins}.rs`, `proof/src/state/earlier.rs` and `client/src/handle/{earlier,snapshots,citation}.rs`. The rules are N1 to N6.

## The problem

A researcher could not reread last week's folder without rewinding it for everybody, or cite it without a certificate for each file. A frozen copy cost a request for each file.

## The options

| design | why not |
|---|---|
| Keep the old root of the map | Collection, state transfer and splits would each have to handle many roots, and the root has other projects' files. |
| Copy each file's record | A million edits for a million files. |
| A height, and copy each replaced version at once | This was the first design. The version is then in two places, so it counts twice, and each save does more. |
| **A height, and move a version when it would be dropped** | Chosen. A save that only adds to the history makes the same edits as with no snapshot. |

The client holds the state that is read in one place, its `User`, and takes it from the project's name. So the mount, the library, S3 and the browser each needed a few lines.

## What the first design got wrong

`spec/snapshots.py` and a test of random runs check what replaced each of these.

- **A recovered ring took a lost snapshot again,** when the first ring's decision was passed on once more. By then it had other files. Now the request names each ring's era.
- **A name could mean two snapshots.** If the first ring lost one, the name was free there and taken in the next ring. Now a query names the request too.
- **Erasing left a stub in the snapshot,** which changes it, and makes a stale read wrong. Refusing is what lets a snapshot be read with no fresh round. An owner who must erase removes the snapshot first.
- **S3's rollbacks were forgotten.** A restoration has no bytes of its own, so the version that it stands for must outlast it.

## The citation's id

The first id hashed content roots and version numbers. Those depend on chunking, on encryption and on history, so nobody could compute it from a folder. The id now uses the plain BLAKE3 of each file.
The price is that members cannot compute it: they sign an owner's record of it, and each export checks that record. Having members hash a million records would also have needed a job that spans blocks.

## Costs

`cargo run -p keel-execution --example snapshot_cost` has a million files in memory, and checks no signatures. These are medians of nine in the dev profile, on a busy machine.

| block | no snapshot | 100 snapshots |
|---|---|---|
| take a snapshot | 13 µs | |
| 1,000 saves, in a project with history (three runs) | 55.8, 55.8, 38.0 ms | 56.2, 53.8, 40.1 ms |
| 1,000 saves, with no history, each the first since a snapshot | 30.2 ms | 37.0 ms |

The last row is the worst case: each save keeps a version that it would have dropped, and so costs what a save with history does.

Through the command, `lab/beside-snapshots.sh` finds no cost. It ran a release build of 2972340d on the simulated wide area, with projects that keep their history, as is the default. The two projects took turns, and the machine was busy.

| seconds, in four runs | no snapshot | 100 snapshots |
|---|---|---|
| 26 saves, one by one | 4.14, 4.14, 4.19, 4.20 | 4.13, 4.14, 4.19, 4.23 |
| 10,000 saves at once | 2.06, 2.10, 2.13, 2.15 | 2.04, 2.07, 2.09, 2.10 |

## Not built

Labels that move from one snapshot to the next, and holds that bind an owner. `keel diff` lists both sides, though the feed's walk could skip what has not changed.
