# Replaying from disk

**Decided:** members keep an hour of final blocks on disk, without their content. A member that is behind replays them, and an empty one copies one state first.
**Status:** holds. **Code:** `store/src/final_blocks.rs`, `consensus/src/replica/{fetch_ranges,serve_blocks}.rs`, and rule R7.

## The problem

Peers kept 15 s of blocks, in memory. After a longer absence a member copied the state in rounds, each for what had changed during the last. A round cost about 1.4 ms for each missed save, on one thread,
so at some hundreds of saves a second no round ever ended within 15 s ([SC2](bugs/SC2.md)). Executing the same save costs 0.4 ms cold, on many threads.

## The choices

| question | chosen | not chosen |
|---|---|---|
| where the blocks lie | Files of 1 MiB for each ring, named by height and time. A start lists the names and reads nothing. A thread of their own writes them, and drops what it cannot keep up with. | The vote log has them already, but also has the keys, which must be shredded, and all rings mixed. One file for all rings needs an index. The pack writer's and the checkpoints' threads can both stall a vote. |
| their content | None. The sender attaches what its packs still have. | With it, each small file would be written a third time, and an erasure would have to find it. A block cannot be cut, since its header has the batch's hash. |
| content that has expired | A block that is over 15 s old may come without it. The member then checks its content, as after any gap. | To refuse such a block sends every ring that keeps no history back to copying. To take an omission only from f+1 peers moves each such range f+1 times. |
| what an erasure does | The bytes were never in the blocks, and a sender leaves them out ([CU2](bugs/CU2.md)). The name and labels leave with the blocks. | Dropping the blocks up to the erasure lets one owner, who erases a scratch version each minute, bring SC2 back. |
| a copy that takes over an hour | Blocks stay for up to a day while a live member is unfit, or a server sends SYNC. The bound in bytes always holds. | Take the map first, and fetch the content while following. That would delete the transfer's refill, but needs a durable "may not vote yet". Not built. |
| when to give up | On a denial, once every peer has failed. Silence only doubles the patience. After 30 s without a final block. | By the gap's age, as before, which needs all members to keep the same time. |

A source also keeps the dead nodes of a state that a member is copying, up to twice its live ones. They used to go after two minutes.

**A trap that we saw before any test did.** A start replays a logged block only if its content is on the disk. A member that had replayed a block without content, and then signed for later saves, would have stopped at that block after a crash, with the saves behind it.
So the log marks such a block as partial.

**A wrong guess** in the first tests: 40 s away from an idle ring is not far behind, since 64 blocks are always in memory.

## The simulator

By default its members keep blocks only until the next checkpoint, so that the older scenarios still make the copies that they were written for. Three storms in seven keep the hour.
