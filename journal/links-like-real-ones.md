# Links like real ones

**Decided.** The lab runs the kernel's own TCP in network namespaces, and shapes its packets in user space (`--wan packets`, in
`crates/lab/src/wan/packets/`). One description of the links (`plan/links.rs`) drives that, `netem` and `builtin`. The report
gains goodput, copies and recovery (`report/content.rs`, `report/recovery.rs`). `keel doctor --link` measures a real path
(`crates/net/src/probe/`).
**Status:** holds. The collapses below are of the protocol of that day.

## The problem

On separate machines with packets of 1,500 bytes, one lost packet in 1,000 left 82% of saves unanswered, and links of 500 Mbit/s
never finished a preload. No run of the lab had shown either. Its links delayed whole frames above TCP, so they had no loss, no
slow start and no limit.

## How to shape packets

| option | why, or why not |
|---|---|
| model TCP inside `builtin` | not built. The collapse came from the congestion control itself, and a model would show only what we put into it |
| netem | kept, but our kernels lack it, and so may a user's. Its rates are tested here, and its delay and loss only as commands |
| a TUN device, a system call for each packet | not built: 1 Gbit/s is 83,000 packets a second, each read and written |
| a TUN device with segmentation offload | chosen |

With offload the kernel hands over up to 64 KiB under one header. Dropping such a burst whole would make a loss 44 packets long. So
the shaper draws each packet's fate, and writes each surviving run under a header of its own. Eight streams through it carried
15.7 Gbit/s between two sites.

A packet's times follow from when it was read, not from when the thread got round to it. A late thread therefore delivers late, but
drops nothing more, and one figure says how far to trust a run. Over 5 ms at p99 voids it.

The namespaces lose their names as soon as they are open, so the kernel removes them with the last process. After Ctrl-C and after
`kill -9`, none was left.

### What made it late

All figures in this entry come from one 32-core virtual machine that others were using, at load averages of 40 to 120, one run each.

| `bulk-copy.toml` + `narrow.toml`, about 100,000 packets a second | lateness at p99 | cores |
|---|---|---|
| nice -20, a round every 100 µs | 7.7 ms | |
| real-time priority | 0.2 ms | 2.2 |
| and a round every 250 µs, with that wait now counted as lateness | 1.3 ms | 1.3 |

A profile of the second row put over a third of the time into sleeping and waking, and a quarter into the kernel's receiving.

`step.toml` stayed void, at 7.3 ms. We guessed that its bursts outran one thread. A trace showed stalls of 5 to 10 ms in reading,
whether a round read 20 packets or 1,700. We took that for the first touch of fresh memory, gave each thread blocks that it reuses
(`buffers.rs`), and the p99 fell to 0.8 ms.

## The collapses, on one machine

This is the protocol of `a9f935e`, which used Reno, in a release build. Waits are the median and p99 in ms, and the network alone costs 66.

```sh
keel-lab run lab/workloads/one-ring.toml lab/workloads/lossy.toml --topology lab/four-sites.toml --load 0.2 --set files=800 \
    --wan packets --any-core
```

| lost, each way | here | leaders replaced | copies (least 4) | on separate machines | leaders replaced |
|---|---|---|---|---|---|
| none | 72, 82 | 0 | 4.00 | 73, 80 | 0 |
| 1 in 10,000 | 156, 1,269 | 3 | 6.1 | 134, 1,890 | 9 |
| 1 in 1,000 | 99.9% unanswered | 60, and 11 in the warm-up | 17.7 | 82% unanswered | 38 |
| the same with BBR | 80, 237 | 0 | 5.5 | 78, 137 | 0 |

The last two rows ran side by side. So did a first try of the first two, which gave 104, 342 and a void run: a crowded machine
shows in the tail.

```sh
keel-lab run lab/workloads/bulk-copy.toml lab/workloads/narrow.toml --set cluster.secondaries_per_site=1 --wan packets --any-core
```

| primaries' links | the copy's goodput | what the link allows | other users' excess: median, p99 | leaders replaced | copies (least 7) |
|---|---|---|---|---|---|
| 500 Mbit/s | 5.1 MB/s | 10 MB/s | 65, 1,020 | 25 | 13.5 |
| the same under `--wan builtin` | 6.1 MB/s | 10 MB/s | 119, 836 | 14 | 11.7 |
| 100 Mbit/s | 0.07 MB/s | 2 MB/s | 70% unanswered | 145 | 139 |

In these runs the copy shared a thread and a client with one lab's other users, and the load ran up to 490 ms late at p99, which
is in their excess. A closed stream now has its own.

**Not reproduced:** the preload of 24,000 files at 500 Mbit/s, which never finished on separate machines. Here it took 12 s with 1 leader
replaced, and 11 s with 8 at an MTU of 60,000. Those machines' limiter may queue differently; we did not find out. At 100 Mbit/s the
same kind of collapse is complete. Three more runs were thrown away, because the machine's disk stalled for minutes.

`step.toml` gave a p99 excess of 2,507 ms over its 10 s of load, with 5 leaders replaced.

`keel-lab large lab/workloads/lossy.toml --set faults_tolerated=1 --megabytes 500 --wan packets`, with BBR and a development build,
saved at 68% of eight plain BBR streams, and read from cold at 79%.

## Counting copies

The contract counts a save's copies until its certificate exists. That needs a record of every copy of every save on every machine,
and a time for the certificate that no one process knows. We count bytes instead: each frame knows how much content of saves it
carries, and the count rises when the frame is written to its connection. That includes copies sent after the certificate, so it
errs against Keel. A quiet run gives 1.00 by clients and 3.00 by servers.

The echo used to move every bar by its own lateness. On a limited link it waits in the queue that Keel fills, and would excuse Keel
by Keel's own excess. It now moves no bar when a workload has loss or limits.

## Rates without packets

Under `builtin`, one primary's link is used by frames that a dozen other processes delay. They share one atomic number for each link, in
a mapped file. A file lock would have let a paused server stop everybody.

## Measuring a real path

A server could answer probes itself, but then any stranger could fill its link, or the probe would measure the server's throttle. So
`keel doctor --listen` is a separate far end, which stops after ten minutes and works before there is a cluster. Loss is counted with
paced UDP, since TCP's retransmissions include the losses that its own queue causes. Over the shaper, at 500 Mbit/s and 0.1% lost, it
read 423 and 402 Mbit/s, and 0.10% and 0.11%. The headers take 3.5%, and we put the rest down to slow start in a run of 5 s.
