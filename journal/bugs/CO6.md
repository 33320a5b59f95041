# CO6: a passing error in reading the map stopped a ring, and its last confirmed saves were then lost

**State:** fixed

## How it showed

A model, testing the core, kept four primaries from opening any file for 0.2 s. All four called their state damaged, and the ring stayed stopped. After a restart it was back before a confirmed save.

## Cause

1. The archive turned any error into a missing node.
2. A damaged member offered no state, so all waited for each other.
3. A checkpoint skipped a damaged ring, and the log was forgotten all the same.

## Fix

1. A read of the map is repeated for 3 s, and then stops the server with its cause. `EIO` gets one more try, and then still means a missing node, so that a bad sector is repaired with no operator.
2. A damaged member offers its newest state.
3. A checkpoint stores a damaged state too. What it lacks is a node of an earlier checkpoint, so the new one is no worse than that with its log.

Reading the store and the log for the same two mistakes gave these, which are fixed too:

| a failed read of | cost | now |
|---|---|---|
| a node or the index, in the replay of the log | the blocks since the checkpoint | They are logged again until the state is past them (`wal/unreplayed.rs`). |
| the vote log | the log and its key | The start fails. |
| a chunk, twice | its entry in the index, for good | It is only marked, in memory, until it is replaced or read. |
| a pack's tail, at a start | its chunks | The stretch stays uncovered, and the pack is not compacted. |
| a segment without a table, at a start | its nodes, since the short table was stored | That table is not stored. |
| a live node, by the collector | that node | The segment stays. |
| an inherited node, after a split | all below it, once the parent was collected | The walk begins again. |
| a lease, while another was added | the longer of the two | The server stops. |
| a content folder's names | a second identity, and so a refused start | The start fails, and changes nothing. |

## What else was considered

- **Not forgetting the log while a ring is damaged.** All rings share the log, a copy may take hours, and a key is erased by forgetting.
- **Pausing between tries after `EIO`.** A bad copy stays listed after its repair, so each cold read of that node would pause.
- **Stopping at the first `EMFILE`.** A burst of connections would then end servers.

## Cost

A bad sector in the vote log now stops the start, and the operator moves the log away. A pack with an unreadable tail is never compacted. Each lookup of a chunk's size takes one more lock.

## Tests

- `sim/tests/lost_data.rs`: `a_ring_goes_on_after_every_member_has_failed_to_read_its_map`, `no_log_is_forgotten_without_the_checkpoint_of_a_damaged_state` and `blocks_that_a_start_could_not_replay_stay_in_the_log`.
- The store's `passing_errors.rs`, and `a_parents_nodes_stay_while_its_child_ring_cannot_read_them`.
- The store's `failed_calls.rs` fails each call on the disk in turn.
