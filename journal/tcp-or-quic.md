# TCP or QUIC

**Decided.** Keel stays on TCP with BBR, with two additions. Connections for votes and batches restart BBR every 5 s, which keeps
them out of its `PROBE_RTT` state (`crates/net/src/probe_rtt.rs`). A new connection for batches between primaries is taken through
slow start with 1.5 MiB of padding (`crates/net/src/padding.rs`). We also built QUIC, and two cures for a lost packet in TCP. Commit
`771518c` has them all, chosen by `KEEL_TRIAL`, and `65a2fc8` removes them.
**Status:** holds.

## The problem

With one packet in 1,000 lost, BBR ended the [collapse](links-like-real-ones.md), but missed the bar of 125 ms at p99. We had
three suspects: a lost packet holds up all that follows it, `PROBE_RTT` all but stops a connection for 200 ms in every 10 s, and a cold
connection starts with a window of ten packets.

## What we built

| `KEEL_TRIAL` | what it does |
|---|---|
| `quic` | quinn, for votes and batches between servers, with the same pinned keys, reader and memory budgets. Each vote has a stream to itself, which goes first, and each ring has a stream for batches. It uses quinn's BBR, with a first window of 1 MiB. |
| `quic,delay` | The same with our own congestion control. It shrinks the window when the round trip is 25 ms over its least, and takes off only the lost bytes for a loss. |
| `restart` | Switches a socket to Reno and back every 5 s. The new BBR keeps the window, and has 10 s until its first `PROBE_RTT`. |
| `warm` | Sends padding of 12 KiB, then 24, and so on to 768, when a connection opens. |
| `chase` | Sends a tiny frame 5 ms after the last write, so that TCP sees a lost tail in one round trip, without its probe timeout. |
| `twice` | Sends each vote on two connections. |

## The figures

These are release builds under `--wan packets`, with one secondary a site, on one 32-core machine that others were using, at load
averages of 20 to 220. Each figure is one run. A † marks a run whose load ran 4 ms or more late at p99, which shows a shortage of cores.
We threw away 27 more runs, in which the machine was overloaded. Trust only large or repeated differences.

```sh
keel-lab run lab/workloads/one-ring.toml lab/workloads/lossy.toml --topology lab/four-sites.toml --load 0.2 --set files=800 \
    --set cluster.secondaries_per_site=1 --wan packets --any-core
```

Waits are the median and p99 in ms, of which the network alone costs 66. Cores are those of all four primaries.

| | 1,000 a second | cores | the same, 1% lost | cores | 3,000 a second | cores |
|---|---|---|---|---|---|---|
| the bar | 80, 125 | | any, 300 | | 80, 125 | |
| CUBIC | collapsed | | | | | |
| BBR | 75, 190 | 2.2 | 119, 266 | 1.7 | 105, 210†; 102, 210† | 2.9 to 3.2 |
| `restart` | 74, 120 | 2.1 | 117, 179 | 1.6 | 89, 139; 95, 143; 91, 135; 100, 170† | 2.8 to 2.9 |
| `restart,chase` | 74, 118 | 2.2 | 118, 181 | 1.6 | | |
| `restart,twice` | 73, 115 | 2.4 | 108, 154 | 1.8 | 87, 128; 99, 176† | 2.7 to 3.1 |
| `quic` | 74, 115 | 2.8 | 109, 160 | 2.2 | 83, 121; 100, 196† | 3.1 to 3.7 |
| `quic,delay` | 73, 114 | 2.9 | 105, 139 | 2.2 | 90, 131; 99, 169† | 3.0 to 3.3 |
| **what we kept** | 74, 120 | 2.3 | 121, 192 | 1.6 | 90, 136 | 2.8 |

At 3,000 a second two pairs ran side by side: `quic,delay` gave 90, 131 beside 95, 143 for `restart`, and `twice` gave 87, 128 beside
91, 135. QUIC's 83, 121 had the quietest machine of that column.

The next table has the p99 excess in ms. For `quiet.toml` with `lossy.toml`, it is that of the worst home or site in 30 s. For
`step.toml` it covers the first 2 s. That workload's preload opens the windows, so we also ran it cold, with `--set files=8`.

| | `quiet.toml` | cores | `step.toml` | the same, cold |
|---|---|---|---|---|
| the bar | 150 | | 300 | |
| CUBIC | 258† | 3.4 | 2,382†, and 5 leaders replaced | |
| BBR | 96† | 3.6 | 128†; 131† | 1,335† |
| `restart` | 70 | 4.5 | 109† | 1,309† |
| `restart,chase` | 73 | 4.6 | | |
| `restart,twice` | 54† | 4.6 | | |
| `warm` | | | | 82† |
| `restart,warm` | | | 105† | 34 |
| `quic` | | | 153† | 2,645†, and 13 leaders replaced |
| `quic,delay` | 77† | 4.6 | | 159† |
| **what we kept** | 75 | 4.6 | 38 | 56; 68 |

No other run in these tables replaced a leader, but for CUBIC's collapse. There the ring answered 430 saves a second at first, 93 after
22 s, and then none, and we stopped the run. **So without BBR, a path that loses one packet in 1,000 cannot carry 1,000 saves a second.**
It carried the 285 updates a second of `quiet.toml`, which several rings share.

## Why TCP

- **`PROBE_RTT` and slow start were most of the tail, and TCP can avoid both.** `ss -tin` caught a leader's connection going from a window of 5,299
  packets to 4 under load.
- **QUIC's streams gain little.** A ring's blocks form a chain, so a lost packet holds up that ring's later blocks under any transport.
  QUIC frees only the votes, and `twice` gains much the same. With many rings, where we expected most of it, it was no better.
  It took 5 to 12 ms off the p99 at 0.1% lost, for a fifth to two fifths more CPU on one ring.
- **QUIC would be a second transport,** beside the TCP of clients and bulk content, with a UDP port to open and a second door to
  defend. With quinn's BBR it collapsed at a cold step, and we did not find out why. Our own control was never tried on a full link.
  We did not run the hostile tests over QUIC.
- **`twice` was better in every comparison but one on a crowded machine,** by 5 to 25 ms at p99. But it doubles the messages that a busy primary
  has most of, and it alone meets no further bar.
- **`chase` did nothing that we could measure.** We had guessed that lost tails mattered most under a light load. We now think that the next message
  usually follows soon enough, and that another member fills the quorum when it does not.

QUIC has one real advantage: it needs nothing of the kernel, so it would help an operator who cannot allow BBR.

## What BBR keeps while idle

All of its window. On loopback, a window of 326 packets was still 326 after 12 s of silence, where CUBIC's fell from 634 to 10.
Linux skips its slow start after idleness for BBR. So padding is sent once, and members' heartbeats keep the connection open.

What we kept staggers the padding by up to 2 s and spaces it by 300 ms, so a connection is ready within about 4 s. With primaries on links of
100 Mbit/s, and half of `quiet.toml` begun without a warm-up, the p99 excess was 70 and 55 ms with it, and 55 and 77 without.

## What is left

- **At 3,000 a second both bars are missed.** Each of the leader's connections loses about nine packets a second, and each loss holds its
  blocks for a round trip. Only redundancy in the content would avoid that wait, such as a block cut over several connections with one more for
  parity. We did not build it.
- A restart puts BBR back in its first phase, which is its most aggressive. On a full link (`bulk-copy.toml` with `narrow.toml`) we saw no difference: 5.1 MB/s and
  30 leaders replaced, against 5.2 and 28. But both runs were collapsing for other reasons. We did not measure how it shares a link with others' traffic.
- By our reading of BBR, losses on a lightly used connection can wear its window down towards twice what it carries. Nothing pads it again.
- The restart relies on how Linux's first BBR starts, and no test in the suite can see `PROBE_RTT`. The lab's run above shows it.
