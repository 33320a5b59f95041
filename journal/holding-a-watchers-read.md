# Holding a watcher's read

**Decided:** an idle watcher makes one fresh read at a time, which the server holds until there is news or its clock shows an even second (rule Y3).
**Status:** holds. **Code:** `reads/src/serve/watchers.rs`, `client/src/handle/feed/mod.rs`.

An idle watcher asked five times a second, with a round of attestations of its own every 2 s. 12,000 of them would equal the peak's reads.

| 375 idle `keel watch` of 8 projects, at 8 sites | all servers' cores | without the watchers, before and after |
|---|---|---|
| before | 0.99 | 0.30, 0.31 |
| held | 0.34 | 0.31, 0.31 |

That is 0.69 cores against 0.03, in one run of 20 s each, on a busy machine. In both, a save reached all 47 watchers of its project within 1.5 s.

The beat is the server's, so all watchers of a ring share one round however their own clocks are set. The price is that a liar can hide a change for 4 s, and not 2. A beat of 1 s would keep the old bound, at about twice the cost.

The server runs each held lookup again when the root has changed, at most ten times a second. Looking at the blocks' keys would be cheaper, but a cache has no blocks, and a publication or a rollback names none of its files.

A watcher whose last round had news asks as before, so a busy folder costs no more. So does one whose server twice fails to hold it. `Feed::pause` still returns every 200 ms, since a sync has timers of its own.

Not done: a mount still begins rounds in advance while it is seldom used.
