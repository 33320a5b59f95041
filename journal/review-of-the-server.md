# A review of the server

This review is model-made, by a model that wrote none of the code. It covers the changes from b206da83 to 40fb9c10 in `store`, `chunks`, `consensus`, `reads`, `net`, `server` and `sim`, but not pushes and errands. Nearly all of it was reading. No real cluster ran.

## Faults in the code

**A stale table could hide synced chunks.** A pack's number is used again once the newest pack has been compacted away. The old table was removed with no sync of its folder, so on a file system that does not order such changes, a power cut could bring it back. The restart trusted it, and never indexed the new pack's first chunks. The removal is now durable before the pack is made, for one more sync in 128 MiB. Checking each listed chunk's label at the restart would also do, but tables exist to spare those reads.

**A secondary with a full disk stayed full.** A restart used to empty the cache, and so made room for the state. Once the cache outlived restarts, nothing did. A start on a nearly full disk now drops it. Evicting while the server runs would be better, and is not built.

## Tests that had become weaker

| test | what had happened | now |
|---|---|---|
| the two `..._once_power_cuts_on_starved_processors_are_over` | K67 and K71 were closed because these began to pass. The simulator counted clients' messages towards a primary's tick, which the server had since stopped doing. | The simulator follows the server. Both bugs are open again, and each test tries twelve speeds. |
| `a_repetitive_file_under_many_names_...` | Its planted bug survived, and was removed. The test dropped every chunk, and the refill passes a walk that waits for its index, so the slow walks held nothing up. | It also drops one data chunk. The bug is planted again, and caught. |
| `receipts_that_were_too_slow_...` | Its lease rose from 10 minutes to 48 hours. The second request, under the same tag, was then a renewal, and took 0 s even with the planted bug. | Each round has its own tag. |

With the server's pace, and the load shifted by under a millisecond, four of seven runs lost one or two saves, and two failed one or two reads. Before one tick, every run lost 9 to 35 saves, so most of the gain is real. The tests of G4b and K24 passed in all seven.

In five seeds the second receipt takes 8 to 100 s. With the planted bug it takes 713 to 951 s, or a round does not end. Under the old lease the first round could outlast the lease itself, for which nothing is promised.

## Tests that are as strict as before

- The ports in `net` and `server` keep their bounds. Those of turns no longer run real tasks, so only the lab's floods show that the loop charges each step.
- The filters in `sim/tests/retention.rs` and `reads/tests/reads/copying.rs` lose the same messages under their new names.
- `reads-are-not-prefetched` is still caught.
- `own_member`'s longest wait follows from the round trips, and the first formula wrongly counted the faulty member in a quorum. Its limit of 204 ms on the median was fitted to the result. That still fails a client which keeps paying the hedge of 150 ms, and no document promises more.

## Suspected, and found sound

- A publication does not move content behind the collector's walk, since staged versions come first in it.
- The sweep reads its pages ahead, but the store checks leases and pins again at each discard.
- A copy ends only after a sync that covers its last order.
- The batch of votes keeps one claim for each signature, but the memo is keyed by key, digest and signature, so a replayed signature gains nothing.
- A vote reaches the signer only after its sync.
- A resting ring's 4 s stay below the 5 s of T3, and an older parent only widens the gap that a restore shows.
- A member's fresh read runs the same round as a secondary's, and the client checks it.
- A server in service refuses a stamped greeting.

## Left open

- `Store::write` may block the loop, so a hung disk stops a primary's reads as well as its votes. No test shows it.
- The simulator's loop still has its own queues and network threads, so it flatters a starved server.
