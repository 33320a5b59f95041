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

## Measured

`lab/size.sh`, with a ring of seven, development builds, and eight cores of a busy machine, whose load average was 120 to 240. Each figure is one run. The ring carried about 1,000 saves a second at most there, so the target's 5,000 were not tried. Nor were its 5 million files, for want of disk.

| row | files | saves a second | before | after |
|---|---|---|---|---|
| votes after 60 s away | 1 million | 900 to 1,000 | not within 120 s | 24.7 s and 25.4 s |
| votes after an empty disk | 500,000 | 850 | 113 s | 75 s, with one copy |
| the same | 1 million | 100 | 114 s | 120 s, with one copy |
| the same | 1 million | 680 | not run | one copy of 188 s, and no vote within the limit of 200 s |

**What stands in the way.** The replay made about 4,000 updates a second. Its blocks are small, so they run on the loop, which worked for 2.8 s of 9 and otherwise waited for a core or a prefetch. That is roughly 80 µs an update, or 12,000 a second on an idle machine, by arithmetic.
A minute at 5,000 a second would then take 43 s, with little to spare.

A copy of a million files had its map after 15 s, and its content after 112. No thread of the copier was busy for a quarter of that time. Each source reads a refill's chunks 64 at a time, one after another, and a small chunk is a random read.

## Lost servers in a recovery

`recover` asks each server that is named as lost once with full patience. One that is silent is still sent every fence, but gets 200 ms to answer. With three paused servers the command took 84 s, where it had not ended in 110. With three killed ones it took 67 s, which includes rule F9's minute.

We could not reproduce the 115 s that 600 versions without bytes once cost a copy. In the simulator, with two dead members of four, a pass over 10,000 such versions took 7 s. Passing over a source that had been mute for 10 s gained nothing, and was dropped.
The wait is 2 s for each dead source in each of two rounds, and thousands of chunks share it. So it should grow with the dead servers, and not with the versions.

## Next steps

1. Run the rows `away` and `wipe` at full size on an idle machine.
2. Replay a whole range as one job with `Rules::replay_all`, which hashes once. `hold` needs each block's state, so a range would have to become final as one.
3. Let a source have several reads under way for a refill of small chunks (`chunks/src/supply.rs`).
4. A member forgets that a replay left content out once it has checkpointed and restarted. It could then take a new key before its check, though it would not count.
5. Keep fewer final blocks in memory, since the disk has them. They may take 192 MiB of a server's 1 GiB.
6. Replay or copy by which is quicker. A member that is 50 minutes behind a busy ring of few files now replays.

## The simulator

By default its members keep blocks only until the next checkpoint, so that the older scenarios still make the copies that they were written for. Three storms in seven keep the hour.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **R7.** Members keep final blocks on disk for an hour, or up to a day while some server is catching up, in a 64th of the disk and 16 GiB at most.
