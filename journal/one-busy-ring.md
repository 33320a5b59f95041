# One busy ring

**Decided:** a ring's blocks still execute one after another, on one worker. A large block's map and content are hashed on helpers beside it. Blocks may be full, and the verifier remembers a signature for as long as its request queues.
**Status:** the helpers were replaced in [a primary's cost](a-primarys-cost.md), which also built the first two items of "Not built". The rest holds. **Code:** `proof/src/map/open.rs`, `proof/src/verifier.rs`, `consensus/src/replica/propose.rs`.

Shares are from `perf`, on a crowded machine, with saves of 4 KiB at f = 1. Other figures are single runs.

## What bounded it, in the order found

1. **The verifier forgot new signatures.** Its cache keeps 97% of its room for entries that were used twice. Once full, it dropped a new one after 2,000 more. So a request that queued was checked again, alone, on the loop: 20% of that thread,
   which lengthened the queue. Now seven eighths hold the newest, and that check is gone from the profile.
2. **A block stopped at 145 saves.** Its limit was in weight, which counts 8 KiB more for each save than the batch's limit does. The worker ran for a third of its time, and waited for the loop after each block. We had suspected the window and the
   pacer, and a line printed for each block showed both with room for over 400. Blocks may now be three times as large, and a finished job starts the next without a poll.
3. **Hashing was 45% of a worker:** sealing the map 38%, and content 5%. Sections are independent, so they are sealed side by side. On an idle machine, offered 35,000 saves a second, the busiest worker fell from 69% of a core to 53%, and all
   workers together rose by a third.
4. **Repeated lookups.** A writer's right and sponsor were 7% of the leader's consensus, and are now read once for each state. A witness looked each request up twice.
5. **The leader's loop,** which is the bound now. At 35,000 it took 87% of a core and the witness's 76%, and the load was not carried.

## What is left on that loop

Percent of it: taking a request in 24, of which the content's hash 7 and admission 5; answering and leaving the pool 13; encoding frames 8; handing content to the store 4. No part is large.
The next step is to carry a request's id and its content's hash from the threads that check its signature, and to prove outcomes on a worker.

## What did not help

- **Copying a node once.** An open node now reads its unchanged entries from the sealed one, and a lookup keeps no path. `map_speed` showed 30 to 36 µs before and 28 to 31 after, for batches of one, and nothing for larger batches.
  The time is in hashing (35%) and in cache misses. We kept it, since sealing side by side builds on it.
- **One rayon pool for all jobs.** Each job woke several threads, which spin and yield before they sleep: 27% of the workers' time on one ring, and 10,000 runs a second at 0.45 of the peak. Jobs are back on plain threads, and only a change of 512
  insertions forks. The figures of item 3 are from before that.

## Not built

- **Our own batch equation, with keys decompressed once.** We estimate a fifth off a batch of votes, which is under 1% of a primary. That does not pay for cryptography of our own.
- **Hashing 8 or 16 nodes in one vector.** We estimate a fifth off execution. BLAKE3's crate has no public call for inputs of different lengths.
- **A faster signer.** A server signs once a tick, which was under 0.5% of its profile.
