# A busy project, and many rings

**Decided:** the window for heavy users allows for half of the server's lag. A new leader's windows start from what the ring has lately carried. A client
may have 4,096 saves open. A server that lags spaces its blocks further.
**Status:** holds, but for the spacing of blocks, which [one tick](one-tick.md) replaced. The bars for a burst and for a ring that moves are missed. **Code:** `consensus/src/pool/window.rs`,
`consensus/src/pacemaker/mod.rs`, `client/src/core/save/window.rs`.

Unless it speaks of processes or machines, a figure is from the simulator, at f = 2 with the home in Tokyo and saves of 4 KiB, and is of one seed. Times are the p99 excess in ms.
The variants were switches in one build, which we did not keep.

```sh
cargo xtask sim trials burst: project: "six rings" --seeds 1    # about 10 CPU-minutes
```

## One project starved

`hot-project.toml` had never been carried. Its saves waited 234 ms at first, and 21 s at the end. We suspected the splits and moves. The simulator shows
such a decline with neither: one ring, 2,000 saves a second, and disks whose syncs take up to 40 ms longer whatever the load.

All of a project's users have one sponsor, so a project counts as heavy from about 800 saves a second. Once the server lagged by 15 ms, the window for heavy users allowed
for no delay at all. Every block was then late, and each late block closed the window a little. The lag had another cause, so it stayed, and the window
fell from 8 MiB to 1.3 MiB in 8 s while the ring's thread was 6% busy. The fall begins only when the window is nearly full, which is why light loads never showed it.

| the heavy users' window allows for | 2,000 a second | a step to 4,000 a second, from a first window of 12 MiB |
|---|---|---|
| none of the lag | 5,060, and 498 saves unanswered | 8,031, and 10,819 unanswered |
| **half of the lag** | 111, and none unanswered | 649, and none unanswered |

The measured lag is the worst of the last 400 to 800 ms, and a block meets about half of that. Allowing for all of it would make this window the same as the other, which
[cost other users 881 ms](pacing-by-what-tcp-delivers.md) under a flood on separate machines. That flood has not been run again, and we expect it to cost them somewhat more than before.
Half is no cure for a larger lag. From the usual first window of 3 MiB, the step to 4,000 a second lags by 200 ms, and is held to 1,971 a second.

## Splitting and moving under load

A ring of 2,000 saves a second splits, and its upper half moves to other servers, two seats at a time. The figures are of the worst 200 ms at each step, and then of the two spans after that.

| step | windows start at 3 MiB | at twice what the ring had in flight, and at least 12 MiB |
|---|---|---|
| the split | 345, 279, 134 | 268, 198, 24 |
| two seats move | 201, 170, 124 | 204, 124, 15 |
| the leader's seat moves | 360, 310, 313 | 323, 306, 216 |
| the new home member takes the lead | 390, 375, 265 | 348, 344, 266 |

We kept the start from the ring's load, but not the 12 MiB: see below. What is left is the handover itself, since no block follows a handover until it is certified, and the pacer of a server that has never led.
With five such steps in 25 s, the whole run's p99 is 262 (298 before), against a bar of 150.

A half also could not split again until it had dropped the other half's entries, at 2,048 a second. By arithmetic that is 50 s for a ring of 200,000 versions, and each refused split
kept the ring from moving for five periods. The middle is now sought among the ring's own files, by a binary search for its range's bounds.

## With real processes

Two runs of `growing-project.toml` at `--load 0.08`, with 32 primaries, 32 projects and rings split above 30 updates a second, shared one machine with much other work. **Neither was carried.** Both kept every promise.

- In the first, the lab got 5 cores, and its bare echo ran 374 ms late at p99. Members entered the same view up to 10 s apart, 337 leaders were replaced, and the hot project had no answer for 78 s.
  So larger blocks do not save a cluster that is this short of cores.
- In the second, the lab got 12 cores. For 90 s the p99 excess of each 5 s was 46 to 295 ms. The project ended as nine rings, led by all four primaries of its home, and each split took 1 to 3 s.
  In the last 20 s the waits grew to many seconds. The machine's load average had nearly tripled by then, which we take for the cause and have not shown.

## A burst

A ring that holds about 16,000 saves a second gets 8,000 a second at once. No leader was replaced in any variant.

| | one user at home | 100 there | one at the farthest site | 100 there |
|---|---|---|---|---|
| a client may have 512 open | 1,372 | 850 | 3,442 | 926 |
| **4,096** | 702 | 863 | 1,269 | 942 |
| and a first window of 12 MiB | 476 | | | |
| and a first window of 48 MiB, and a pacer that starts at 3 Gbit/s | 276 | 278 | 767 | 329 |

The first row's bursts lasted 3 s, and the others 2 s. The client's window grows only while the leader is not busy, and a burst makes the leader busy, so one client stayed at 512 for over a second at a time.

A count alone is too loose a limit. 4,096 saves of 64 KiB are four times what a connection queues, so the client dropped its own messages. Behind 500 Mbit/s at f = 1,
that copy took 25.5 s, and another user's slowest save took 2.4 s. With at most 32 MiB open, the copy takes 14.6 s and that save 0.37 s. With 8 MiB they take 14.3 and 0.17 s, but a burst
from the farthest site needs about 10 MiB in flight.

**The bar of 300 ms is missed.** The last row holds nothing back, and so shows what TCP's slow start alone costs. A larger first window has a price elsewhere: beside a bulk copy on a link of
500 Mbit/s, another user waited 414 ms with 6 MiB and 386 with 12, against 107 with 3. A ring keeps its windows and its pacer's rate while it is idle, so only its first burst under a leader should wait this long.

## Many rings on small machines

On 32 separate primaries with under a core each, an update cost 4.8 ms of their time, and on eight it cost 2.5 ms. With more rings, a block holds about one save, and it costs each member
some 25 messages and 8 signature checks whatever it holds. The spacing of blocks followed the number of busy rings, and so allowed a server about 700 blocks a second on any machine.

Six rings on the same seven servers, whose cores are 20 times slower than usual:

| the spacing of blocks is at least | 800 saves a second | 1,200 | 1,600 |
|---|---|---|---|
| 1.4 ms for each busy ring | 1,444 | 5,071 | 654 answered a second |
| 4 or 5 times the usual lag of votes | 82 | | 145 |
| 8 times that lag | 78 | | |
| **that lag for each busy ring** | | 99 | |

A fixed multiple would also slow a single ring on a disk that takes a few ms to sync, where there are no cores to save. The lag is a mean, since the worst of late would turn each hiccup into half a second of long waits.
On cores that keep up, the lag stays under 1.4 ms and nothing changes. So this rule does not lower what a cluster with spare cores uses.

**A wrong guess.** A leader with a queue sends its next block after 3 ms, however small the last was. We expected that to deepen an overload, and tried hurrying only after a full block. No figure moved.

## A thousand processes

Nothing here lowers their cost. With 32 primaries and 96 secondaries, and an eighth of `quiet.toml`, a primary took 13% of a core and a secondary 2%. Each server then has about as many rings
as among 1,000, so that is 34 and 15 cores there. The profiles are flat: waking threads is the largest part, and signatures are about a sixth of a secondary.

Half of the secondaries' pushes go to a ring's second follower at a site, which nobody reads while the first is well. Pushing to that follower a few times a second would save most of its cost.
It is not built, because a follower tells a parent that lags by comparing headers within 100 ms, and would need a second rule.
