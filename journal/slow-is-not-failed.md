# Slow is not failed

**Decided:** a member that is behind times only a lack of progress, never counts its own disk against a peer, and leaves a slow source only for one that may be quicker.
**Status:** holds. **Code:** `consensus/src/blocks/ranges.rs`, `reads/src/state_transfer/`, and rule R7.

## The problem

Each member's disk gave 500 reads a second, in a ring of 3 million files that took 60 saves a second. One member had missed a burst of saves, and one of its three peers lacked those blocks.
It replayed nothing for 45 s, and then began 11 copies and dropped 26 sources in 140 s ([SZ2](bugs/SZ2.md)). Every peer was honest, and working for it.

## What was wrong, and what it is now

| before | now |
|---|---|
| A range that took over 2 s was asked of another peer, and the late answer was thrown away. So slow disks read the same ranges again and again. | A late answer counts. A peer is given twice as long as its last range took. Only the lowest range is asked of a second peer. A source queues each range once, and reads the lowest first. |
| One denial ended the replay, once the other peers were late. | It ends at once only if all but f peers have denied, and those have never sent a range. Otherwise the slow ones are asked again. |
| It also ended after 30 s without a final block, though our own disk might be the reason. | The time in which we execute a range does not count, and any range starts the 30 s anew. |
| A copy's request was due 2 s after it was sent, behind up to 31 earlier ones. | Its time begins when the one before it is answered. |
| An answer waited for our own disk to read the children of its nodes, and that time counted against the source. Other reads of the walk blocked the thread that serves readers. | An answer is taken at once. The walk has its next 256 nodes read side by side, on another thread. |
| A late source was dropped, and the next copy began with all of them and the same 2 s. | A member notes twice the wait as that source's delay, and gives each source twice the best other's, up to 30 s. |

A follower still leaves its parent after 2 s, since it has others.

## What we did not choose

- **To ask others for all of a late peer's ranges,** as before. That was the first version, and it passed on real servers. In the test, each peer then had over 30 s of ranges to read that had come already.
- **One patience for all peers, raised by late answers.** A liar could raise it to 30 s, and then hold up every range.
- **To count any node as progress.** A liar could then send one node every two seconds, for ever.
- **To excuse a source while its answer waits for our disk.** A liar could keep such a message waiting.

## What it costs

A liar that withholds ranges while f or more others deny them delays the copy by up to 30 s, if it has sent one range. If all honest sources were once slow, a liar may be as slow for the rest of that copy.

The replay is no quicker than it was. It still needs nearly four reads a save, so a member whose disk is slower than its ring never returns.

## Tests

`a_replay_goes_on_from_slow_peers_though_another_lacks_the_blocks` in `sim/tests/seats/long_absences.rs`.
In `reads/tests/reads/copying.rs`: `a_copy_waits_for_a_slow_source_if_no_other_is_quicker` and `a_copy_does_not_hold_its_own_slow_disk_against_the_source`.
