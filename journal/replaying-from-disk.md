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
| content that has expired | Any certified block may come without it. The member then checks its content, as after any gap. | To refuse such a block sends every ring that keeps no history back to copying. To take an omission only from f+1 peers moves each such range f+1 times. |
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

## A replay within its memory

The bench is one member of four, with 5 million files and 1 GiB, that replays 299,000 random saves from idle peers. It has eight cores of a busy machine, a release build without LTO, and a disk image in memory. Each line is one run, and adds to the one before.

| change | updates a second | most memory |
|---|---|---|
| before ([SZ2](bugs/SZ2.md)) | 15,000, until it was killed | 1,230 MiB |
| The first checkpoint comes after 4,000 updates. A replay pauses once the next is due, and keeps its blocks meanwhile. A range counts 1 KiB for each entry. No recent blocks are kept. | 7,600 | 725 MiB |
| It pauses only at two checkpoints' worth, and its checkpoints are not paced. The store is quicker, as below. It always prefetches. | 13,200 | 830 MiB |
| the same with no prefetch, which is how the fault across epochs showed | 5,100 to 5,500 | 760 MiB |

**The checkpoints' thread** took 55 µs an update, and now takes 25. It looked every new node up before writing it, which a serial number above the archive's newest makes needless. And the places in memory were a B-tree that called `memcmp` at each step, and are now buckets.
**The collector** took 35 µs an update, and takes 13 to 21. It read the list of places once for each live node, and now reads it once in all. Both gains hold for every member of a large ring, and a start with 4 GB of nodes fell from about 3 s of processor time to 2.
Syncing in pieces of 2 MiB, and not 512 KiB, gained nothing.

**The limit is now the one thread that executes,** at 58 µs an update, and busy for four fifths of the time. Its profile is flat, and mostly copying, laying out and hashing nodes. A save changes three trees: the files, their history, and its length.
Random saves among 5 million share only the top two or three levels, which a block already copies once. So fingers into the map, or hashing a whole range at once, could save a third at most, by a count of nodes. Neither was built. Sealing the three trees on three threads is the next thing to try.

**The disk** reads 16 kB and writes 7.5 kB for each save, on every member. Seven members at 5,000 saves a second so need about 100,000 reads a second, which is all that our virtual disk gives. That is why the first runs at this size carried under a third of their load.

**An empty member** took 22 s for the map, and then fetched 55,000 small chunks a second from three idle peers. No thread was busy for over three fifths of that time. Nearly half of the busiest was `memcmp` on hashes, which now compare by their first eight bytes, and a missing chunk was looked up three times, and is now twice.
Each small chunk is still three messages. We did not measure those two changes by themselves.

**With a ring of seven** on those eight cores, which carry far less than 5,000 saves a second, a member voted 31.5 s after 60 s away at 2,000, in 922 MiB. An emptied one voted after 233 s at 500, in 998 MiB, and 198 s of that were its one copy.
Its replay then made only some 3,600 updates a second. We did not find out why. Its blocks were small, and the cores were shared with six busy members. The full load is yet to be run.
A drain took 150 s, or 1.10 times its copy, and a split settled in 43 s.

## Lost servers in a recovery

`recover` asks each server that is named as lost once with full patience. One that is silent is still sent every fence, but gets 200 ms to answer. With three paused servers the command took 84 s, where it had not ended in 110. With three killed ones it took 67 s, which includes rule F9's minute.

We could not reproduce the 115 s that 600 versions without bytes once cost a copy. In the simulator, with two dead members of four, a pass over 10,000 such versions took 7 s. Passing over a source that had been mute for 10 s gained nothing, and was dropped.
The wait is 2 s for each dead source in each of two rounds, and thousands of chunks share it. So it should grow with the dead servers, and not with the versions.

## Next steps

1. Replay while the content is still being copied, so that no backlog builds up meanwhile.
2. Seal a block's trees on several threads.
3. Ask for a refill's small chunks, and send them, many to a message.
4. A member forgets that a replay left content out once it has checkpointed and restarted. It could then take a new key before its check, though it would not count.
5. Keep fewer final blocks in memory, since the disk has them. They may take 192 MiB of a server's 1 GiB.
6. Replay or copy by which is quicker. A member that is 50 minutes behind a busy ring of few files now replays.

## The simulator

By default its members keep blocks only until the next checkpoint, so that the older scenarios still make the copies that they were written for. Three storms in seven keep the hour.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **R7.** Members keep final blocks on disk for an hour, or up to a day while some server is catching up, in a 64th of the disk and 16 GiB at most.
