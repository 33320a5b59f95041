# Rings with no project

**Decided:** a ring with no project certifies a header every four seconds, and not every second. New projects are still spread over all groups.
**Status:** holds. **Code:** `machine/src/idle.rs`, `consensus/src/replica/propose.rs`, `reads/src/follow/parent.rs`.

A cluster of 256 primaries is founded with 513 rings, and 256 projects leave about 350 of them empty. Figures are the servers' cores, in single runs on 32 crowded cores. *Light* is `peak.toml --set files=6000 --load 0.05` with 32 primaries.
*Large* is `quiet.toml --load 0.5` with 128 projects, 128 primaries and 368 secondaries.

| first, the bounds | light | large |
|---|---|---|
| as it was | 6.5 | 11.6 |
| no rings of f = 1, all of which were empty | 6.1 | 9.6 |
| every project in the first group | 4.9 | 8.4 |
| that, and no empty ring at all | 4.3 | |

So an empty ring cost about 15 ms a second, half of it at its followers.

## Sleep or rest

We meant an empty ring to make no blocks at all. But a new header is the only proof that a ring is alive. The status, the health page, the alerts, a joiner, a follower's search for its ring and rule R1 all rest on one, and each would have needed an exception.
At four seconds none does but the leader's deadline and the follower's patience, and three quarters of the cost is gone. Five is the limit, since a longer gap begins a term.

| | light | large | large: saves' excess, median/p99 |
|---|---|---|---|
| every second | 6.4 | 10.8 | 4.0/17.4 ms |
| **every four** | 5.9 | 8.8 | 3.2/10.4 ms |

A request is proposed at once as ever, so a first project waits no longer. `keel status` waits for each ring's next header, and a member that has started is absent until it votes. So either one brings the ring back to a block each second, for 1 s and for 8.

The price, in a ring with no project only: a leader that sends heartbeats and no blocks is replaced up to 3 s later, a member whose votes do not count is reported after 20 s in place of 5, and a follower's evidence of an old disk may be 3 s older.

## Each group in its turn

Empty blocks fall on the clock's multiples of their interval, to share syncs and packets. With projects in one group, about 500 rings were unused, and all made their blocks in the same instant.
On one machine that stalled every save for over 100 ms, every 4 s. Groups share nothing but the machine, so each now has its own tenth of a second. A turn for each ring or leader would have lost the sharing, and was not built.

| 1,000 processes on a quiet day, for 9 s; three runs each, in turn, on an idle machine | p99 excess, ms | servers' cores |
|---|---|---|
| in one instant | 141, 129, 117 | 10.0, 8.1, 9.2 |
| in turns, with [the same day's other changes](a-flat-profile.md) | 8.2, 8.5, 33.5 | 9.0, 9.1, 9.1 |

## Filling one group first

It saves a quarter of the cores at light load, and we did not make it the default. It is on the branch `fill-first`.

- A project is made empty and grows later. Without a signed balancing policy nothing moves it, so the first group would get all the data.
- Opening a group for each so many projects does not help. The peak's 120 projects are the whole consortium, so any number that packs them also packs 300 TB.
- Opening a group once the others are half full helps only the projects that are made after that.
- With a policy it would be safe for space, but the balancer spreads load slowly. It also made saves slower here: 4.7/14.2 ms against 3.6/9.4 in light, since the busier servers have a longer tick.

On separate machines the cores that it saves are idle anyway.
