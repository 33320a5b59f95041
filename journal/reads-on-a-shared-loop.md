# Reads on a shared loop

**Decided:** a read or a push is first tried without waiting for the device. If that fails, or the push is heavy, another thread does all of its work. A poll visits only the rings that need it.
**Status:** holds. It supersedes the dry runs of reads in [a map larger than memory](a-map-larger-than-memory.md). **Code:** `reads/src/serve/lookup.rs`, `reads/src/serve/cold.rs`, `reads/src/mirror/pushes.rs`, `reads/src/mirrors.rs`.

A secondary's reads part runs on the thread that serves its sockets. It used to wait for the device in three cases: until the disk had been slow for 40 ms in a second, whenever the prefetcher was full, and
for a read that had been held for a header or a round. It also executed pushes of any size.

| option for a cold read | |
|---|---|
| always make a dry run first | Every warm read does its lookups twice. |
| try it; if refused, make a dry run elsewhere and try again | The second try may wait too, since the state moves on. |
| **try it; if refused, have the other thread return the answer** | No cost when warm, and no second try. |

The other thread may miss a node that a later checkpoint has freed. So only a miss in the newest state counts as damage, and that one check may still wait. A read that finds no room is dropped, and not refused: a refusal would
send the overload to the site's member at once, whereas hedges are rationed.

Still on the thread: chunks for downloads and for other servers while the prefetcher is full, the catalog's layout, and a listing that is in memory. A page is bounded by 1,000 items and 1 MiB of proof. On the thread its time is charged to its reader,
and elsewhere a flood of listings could take several cores. We did not time any of this on a cold disk.

## What is left of a read's cost

Runs of 8 s on 32 crowded cores. With the servers on one loop, the secondaries take 1.74 cores at a tenth of the peak, where they took 2.78: 290 µs a read. At half the peak it is 115. The floor of 12 is far off.
Shares of a secondary at 0.7 of the peak, in percent:

| sockets | executing pushes | the right and the sponsor | the proof | certificates | pulled content | polls |
|---|---|---|---|---|---|---|
| 29 | 23 | 7 | 6 | 5 | 4 | 3 |

| tried | gain | |
|---|---|---|
| hash tables for the client's cached nodes | none in `one-cache.toml` (3.1% of the client, then 3.3%); at 0.3 of the peak, 3.3% to 2.5%, on different builds | kept |
| remembering each user's right until a request other than a save or delete | secondaries at half the peak: 3.51, 3.39 and 3.41 cores without; 3.44, 3.24 and 3.38 with | Too little for a cache in access control. It is on the branch `read-permits`. |
| sending every lookup in the chunks' index to another thread | cost 4% of a primary | Now only while the disk is cold. |
| all rings' probes on one beat | not measured | Dropped: in one test a parent that had been left then went on pushing for too long. |

An idle secondary, one of 192, takes 0.13% of a core. It wakes for each empty block of the rings that it follows. We did not put the catalog's followers to sleep, since a parent could then hide a revocation for longer.
