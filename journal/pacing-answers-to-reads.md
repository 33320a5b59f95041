# Pacing answers to reads

**Decided:** a primary sends answers to reads at a rate that falls while its votes meet a queue, and accounts share that rate. No rate is configured.
**Status:** holds. It ends a lasting collapse in a small lab, where recovery still takes up to 13 s against a bar of 10. [docs/inside/leaders.md](../docs/inside/leaders.md#getting-out) states the policy.
**Code:** `reads/src/serve/pacer.rs`, `reads/src/serve/answers.rs`, `machine/src/tcp_feedback.rs`, `net/src/tcp_info.rs`.

## The problem

After a pause of 2 s, 12,000 separate clients on links of 1 Gbit/s [never recovered](pacing-by-what-tcp-delivers.md#what-still-collapses). A late read goes to a member. The
answers fill the member's link, where votes, pushes and pulled content then wait too. So every secondary is late, and the next read goes to a member as well. TCP does not break that loop:
each answer fits in the first window of a connection of its own, so readers do not slow down when packets are lost, and the few connections between servers do.

This is the same collapse on one machine, at 3.5% of the load:

```sh
keel-lab run lab/workloads/peak.toml lab/workloads/campus.toml lab/workloads/stampede.toml --topology lab/four-sites.toml \
    --set faults_tolerated=1 --set projects=8 --set users=420 --set files=5000 --set duration_s=30 \
    --set network.primary_mbit_s=80 --load 0.035 --sharing user --wan packets --any-core
```

Each figure is one run, on a machine that others were using, at load averages of 35 to 125.

| | recovery, s | leaders replaced | packets dropped by the primaries' links |
|---|---|---|---|
| no pacing (c5beee9) | never; never | 24; 26 | 172,000; 200,000 |
| earlier forms of the pacer | 4.5; never; 5.2; 8.7 | 5; 21; 5; 9 | 8,000; 10,000; 24,000; 23,000 |
| the present form | 12.8; 12.7 | 16; 14 | 34,000; 37,000 |

In the paced run that never recovered, saves were seconds late before the pause, the load itself ran 1 s late, and the links were 60% full. We blame the machine's cores.
We cannot tell the forms apart with so few runs. In the two runs where we logged the pacer, queues stood for several seconds after the pause with answers at their least rate or below it.
In the last row, servers sent each save's content 8 times in the worst 5 s, where 3 is the least. So we think that changes of view take the rest of the time. We have not traced that.

The simulator did not show a lasting collapse with one ring and 1,200 clients. It does show what a flood of reads costs, and that is a test.

## Where to hold answers back

| option | |
|---|---|
| decline reads while TCP shows a queue | Not built. A download that fills the link would be sent across an ocean, and a flood would have everyone's reads declined. |
| keep reads in the mailbox | Not built. A fresh read costs nothing when it is taken, so a flood of them would be answered all at once, a round later. |
| pace the writes of clients' connections | Not built. A save's certificate would wait behind answers, stale answers would still be sent, and the simulator would need a copy. |
| **queue finished answers in the machine** | Every kind of read passes there, with its size and its sponsor. An answer that is dropped has cost its processor time. |

## Finding the rate

The leader's pacer falls to the rate that TCP delivered. No such figure can be trusted for thousands of readers, so this pacer has only the delay.

- **One rate that is cut and regrown** (the commit "Pace a primary's answers to reads by the queue that its votes meet") used 46 to 59% of a model link, with queues of 200 ms. The cuts that drain
  a queue were kept after it had drained. With the estimate apart from the draining, it uses over 90%, with queues under 50 ms.
- **The kernel's smoothed round trip lags** by most of a second on an idle ring's ten heartbeats a second, and the model's queue then reached seconds. The sampler undoes the smoothing.
- **A receiver that is short of cores acknowledges late,** and the lab's figures jumped between 2 and 50 ms. So each period takes its quickest vote.
- **Votes also meet the queue of the site's link,** which local readers never reach. The round trip of a local download bounds the queue on the server's own link, so the pacer takes the smaller of the two. Only unit tests cover that case.
- **A download pauses while its answers queue,** and a cut from that period's use took the rate to 40% of the link. A cut now starts from recent use.

A cold read of 500 MB from the site's member, with no secondary and a link of 1 Gbit/s, took 4.4 s without pacing, 5.9 and 6.5 s before that last change, and 4.6 s after it.

## What an attack on the first form found

Each of these has a test in `answers.rs`, which failed.

| fault | mended by |
|---|---|
| One chunk closed the limit for 84 ms, on an idle link of any speed. | Small answers bypass the limit, with a quarter of the rate. |
| A user's small read waited behind all the chunks of that user's download. | Chunks have a backlog of their own. |
| The rate grew by one step in each poll, and at the least rate a chunk put the next poll off by 840 ms. So 60 MiB took 33 s after a queue had gone. | The pacer is polled in each period while answers wait. |
| A read of an outcome shows no right, so a stranger's flood had it declined. | Strangers share by connection. |
| A flood kept its 96 MiB when a second sponsor halved the share, and so filled the room that was meant for its sponsor's other users. | That room is counted apart. |
| For the same reason, floods under one sponsor after another added up to 96 MiB times the harmonic sum. | A limit on the total. |

In the simulator, beside a download of 60 MB from a member behind 1 Gbit/s, the slowest small read fell from 108 to 7 ms for the same user, and from 61 to 7 ms for another user.
Behind 100 Mbit/s that download took 7.4 to 8.2 s before, and takes 8.6 s now, where the link allows 5 s. We think that each chunk's own queue cuts the rate. That is not mended.
