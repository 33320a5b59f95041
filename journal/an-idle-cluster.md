# An idle cluster

**Decided:** the balancer's surveys wake no ring, and its members report only what is news. Two primaries that share only rings with no project send one heartbeat a second.
**Status:** holds. **Code:** `admin/src/balance/news.rs`, `admin/src/survey.rs`, `consensus/src/heartbeat.rs`.

## The problem

[Placing by load](placing-by-load.md) leaves all groups but one idle at a light load, so a wide cluster should cost little more than a narrow one. But nobody had measured a wide one with balancing on.
With 32 primaries, 96 secondaries and next to no load, the servers took 2.5 cores, where a build from before it took 1.1. Both ran under a profiler, on a busy machine.

- Any survey brings a ring with no project back to a block each second, and seven members each survey every 3 s. So no ring ever [rested](rings-with-no-project.md).
- Each report is an update of the catalog, which every server executes, and that runs the planner. A step grows with the cluster, and so does the number of servers that take it.
- A catalog with updates is not idle, so each of its followers probed twice a second, and not every 8 s.
- An idle primary sent 70 heartbeats a second, and woke for as many.

## Reports

| option | verdict |
|---|---|
| The catalog runs the planner less often in a larger cluster | It changes execution, delays every decision, and leaves the catalog busy. We estimate 4 cores at 1,000 servers. Not built. |
| Report only while the load is above what one group takes | A cluster with 300 TB is always above it. That would have helped only the lab. |
| **Report for 20 rounds after news, and for 6 rounds in each 100** | No rule changes. News is a primary's load that has moved by an eighth of a group's, a silent primary, a decision or a new policy. |

Below half of a group's load nothing is decided, so no change there is news. The routine rounds are on the clock, since a decision needs reports from 2f+1 members at once.

**The price.** A load that creeps over a limit, or a seat whose rest has ended, may wait five minutes for the routine rounds. A cluster whose load keeps surging still reports in every round.

**A wrong guess:** that a silent primary could count as news like any other. While a cluster starts, some primary is always silent, and reports then went on for 20 rounds.

## Heartbeats

A flag in the heartbeat would let a liar put off its own deadline. So each side works the rule out for itself: if every ring in a heartbeat has never had a project, it counts for 900 ms longer.
The sender still sends ten a second while it is watched, unsettled or unfit. So the two can disagree only when the receiver knows of a first project, and the sender is behind.

Only [the record of peers](../crates/consensus/src/pacemaker/peers.rs) changed, by dating such a heartbeat later. The price is that a paused leader of an unused ring is found 0.9 s later.
