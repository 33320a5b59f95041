# Pacing by what TCP delivers

**Decided:** a server paces the proposals of all its rings at one rate, which it finds from the queueing delay and the delivered
bytes that its kernel reports. A busy leader that works hard gets one larger slack, in place of three kinds of extra grace.
**Status:** holds. [docs/inside/leaders.md](../docs/inside/leaders.md) states the policy.
**Code:** `crates/consensus/src/pool/pacer.rs`, `crates/net/src/tcp_info.rs`, `crates/consensus/src/pacemaker/deadline.rs`.

## The problem

After [the last redesign](a-leader-on-a-full-link.md), a bulk copy replaced no leader in the simulator and up to 24 on separate machines.
We sampled `ss -tin` on the leader twice a second, behind a link of 100 Mbit/s. Half a second into the copy, its round trips were 55 ms
over their least and no more, and each connection for proposals had retransmitted 350 to 650 packets. The connections for votes were
losing packets too.

So the real link had a buffer of 50 ms and **dropped** the rest, where the simulator's link made senders wait and lost nothing. The
window could not keep inside such a buffer, for three reasons.

- Its first size was 640 ms of that link, sent at once.
- It aimed at what the members allow, which is the time with the f nearest members silent. At Boston that is about 100 ms of queue.
- It could not aim lower. A block's time includes syncs, threads and lost packets, and a tight target would close the window for any of those.

The simulator's links now drop a packet of each connection that finds the queue full. Without the pacer, four times what 100 Mbit/s
holds then replaces 8 leaders there.

## What we tried

Sixteen virtual machines at eight sites, packets of 1,500 bytes, and `bulk-copy.toml` for 20 s. Each row is one run. "Others" is the
p99 excess in ms of the users who are not copying, and then that of their worst home or site. The first three forms were not committed.

| | link, Mbit/s | the copy, MB/s | others | leaders replaced |
|---|---|---|---|---|
| the window alone (02c861d) | 100 | 0.76 | 1,346; 1,953 | 11 |
| a pacer that cuts its own rate when it sees a queue | 100 | 0.85 | 188; 332 | 0 |
| | 500 | 7.58 | 60; 131 | 0 |
| the same, growing as CUBIC does | 500 | 7.10 | 175; 240 | 0 |
| **a pacer that falls to the delivered rate** | 100 | 1.20, 1.17 | 194, 204; 245, 300 | 0, 0 |
| | 500 | 8.03 | 57; 76 | 0 |
| the same with seven mechanisms off, the larger slack among them | 100 | 1.03 | 387; 760 | 3 |

**Cutting the rate blindly oscillates.** A full buffer shows 50 ms whether the sender is 10% or 200% over. Each cut took the last as
the link's capacity, so the plateau of CUBIC's curve came too low, and the pacer reached the real limit at full speed: it swung
between 284 and 628 Mbit/s. While a queue stands, the rate at which bytes are acknowledged *is* the capacity. With that figure the
rate stays between 356 and 454 Mbit/s, and the queue under 25 ms.

**Other signals, which we did not build.** Echoes of heartbeats are portable, but they wait in a busy server's mailbox and behind lost
packets, so a shortage of cores would look like a full link. The socket's unsent bytes, our guess last time, say nothing: `ss` showed
almost none during the overflow, since BBR had put everything into the link's buffer. `TCP_INFO` costs the project its only `unsafe` block.

**What the pacer costs.** A server that has never been loaded starts at 100 Mbit/s. In the simulator a step from idle to 2,000 saves a
second has a p99 excess of 275 ms with the pacer, and 166 without. At a quarter of the peak, the median excess was 22 to 24 ms against 20.

## Room for bursts

At the whole peak the pacer cost more. Its rate settles at about twice the load, so a few large saves, or the backlog after a pause of
a thread, wait for a link that has room. These are single runs on separate machines with unlimited links, where noise is large.

| `peak.toml`, 10 s | excess: median, worst p99 (ms) |
|---|---|
| the pacer as it was | 50, 277; 35, 123 |
| its first rate made 20 times as high, which all but switches it off | 38, 126; 31, 83 |

We guessed that noise in the round trips was making the pacer cut its rate, and wrote a gentler cut. Then we logged it: no primary saw
a queue of 15 ms at any time. So we dropped that change.

| `peak.toml`, 30 s | excess | in the simulator |
|---|---|---|
| no pacer (02c861d) | 31, 71 | |
| until a queue is seen, the rate grows to five times the load (83512e9) | 27, 80; 30, 83 | a ramp to four times what 100 Mbit/s holds replaced a leader |
| until a queue is seen, a burst may be 70 ms long (c48cc25 has 60) | 35, 142 | no leader replaced |
| **five times the load, once the link has delivered 200 Mbit/s** | 28, 86 | no leader replaced |

We also tried, on the same machines, a first growth that doubles in 110 ms, for the step from idle. It overshot the tunnels' limit, and the
p99 excess rose from 347 to 709 ms. Shorter spacing of syncs and longer rests of the threads gave nothing that we could tell from noise.

## What still collapses

- **A stampede on links of 1 Gbit/s.** With 12,000 separate clients at the peak, a pause of 2 s sends reads to the primaries. They then sent
  781 MB/s, which is about all that their links carry, replaced 38 leaders, and never recovered. On unlimited links the same run recovered in 6.6 s.
  Answers to reads [are now paced too](pacing-answers-to-reads.md). That needed a figure
  from the connections for votes, since a primary that leads nothing writes no proposals, and its figure would go stale.
- **A long overload of a narrow link.** With packets of 60,000 bytes, 2.7 times what 100 Mbit/s holds replaced 14 leaders before it settled
  at the link's rate. With a balancing policy and 40 Mbit/s, on a crowded machine, it did not settle. [A later entry](a-long-overload.md) has the causes.
- **A leader that fills its own link** keeps its lighter rings for up to 9 s, and hands rings to its accomplice, since each ring has its own list of deposed leaders.
  [The same entry](a-long-overload.md#liars-that-swap-their-rings) mends part of that.

## The client's side

| tried | what happened |
|---|---|
| Narrow the client's update window by Little's law whenever a busy leader's answer is late | A lost packet looks the same as a queue. With 1% lost, 577 saves a second of 1,000 were answered. |
| Never narrow it while the leader has room, and give the leader room for 4,096 | Thousands of waiting saves all retry. On short cores goodput fell from about 2,200 to 1,470 a second. |
| **Halve it when a save reaches its second retry under a busy leader** | 1,772 a second there, which is 89% of the load that is held. |
| A witness of a busy leader drops the requests that it cannot guarantee | Clients sent them again: 2.6 times the least copies. An imitating leader also kept one save for 11 s, since no member held it. |
| **The witness keeps them, and only stops their clocks** | 1.5 times, and 0.7 s. |

## Each mechanism switched off in turn

The simulator ran 32 trials for each switch: attacks and faults at three seeds, two attacks at 1,000 saves a second at two seeds, and
seven shortages at one seed. Figures are p99 excess in ms unless they say otherwise.

| switched off | what missed it | |
|---|---|---|
| the pacer | four times what a link holds: 8 leaders replaced | kept |
| the window | four times what the cores hold: a light user 9,969 against 899 | kept |
| the second window, for heavy users | nothing there, but a flood on separate machines: 881 and 7 leaders replaced, against 214 and 1 | kept |
| the members' delay in the window's target | 1% lost: 175 saves a second of 1,000 | kept |
| the echoes of heartbeats | 1% lost: 5 leaders replaced | kept |
| a member's own lag | stalling disks: the leader replaced in each seed | kept |
| f witnesses after a late save | the searching leader: 773 against 236 | kept |
| a second try with f witnesses | four times what the cores hold: a leader replaced | kept |
| forwarding at once after neglect | slow by 300 ms: 926 against 111 | kept |
| relayed samples | censors: a wait of 2.3 s | kept |
| relayed overdue requests; no fresh grace for an accomplice; the charge for a spell | the rash leader at 1,000 a second: waits of 3.3, 3.1 and 3.7 s, against 1.9 | kept |
| narrowing the update window | four times what the cores hold: 1,484 saves a second against 1,772 | kept |
| the larger slack | nothing there, but probably the last row of the first table | kept |
| sending requests ahead of a planned change; offering saves to a member that turned one away | nothing. These trials have no planned change, and none has thousands of clients in overload | kept |
| judging hard work against the best leader, and lowering that standard | nothing | **deleted** |
| waiving hard work while the member measures delay | nothing | **deleted** |
| shrinking the window when heartbeats queue; forgetting an unused window; growing a late window | nothing beyond the noise | **deleted** |

The pacer also replaced the two discounts on grace, a new leader's extra grace, its smaller first window, and the client's second timer.
We did not switch off rule L7's limits or the backoff, each of which has a test of its own.

## What a review found

A reader who had not written the change attacked it in the simulator. Each row is now a test. The trials had missed the first two
because all their saves are of 4 KiB and their loads are steady.

| attack | what happened | the fix |
|---|---|---|
| A copy of 300 saves of 64 KiB, at f = 2 behind 100 Mbit/s | 17 to 19 leaders replaced, and 35 to 53 saves unanswered. A share of 96 KiB let in two requests of 72 KiB, and twelve of them take the link for 400 ms. | A request must fit in the share whole. That alone replaced no leader, but the copy took 22 to 26 s: one such save is a block of 31 ms, which queues behind itself, and the pacer took that for a full link. With that time left out, 11.5 s. The second fix alone is enough at 100 Mbit/s, but at 70 it replaces 8 leaders. Limiting relays by weight did not help. |
| Eight saves of 16 KiB every 400 ms, behind 40 Mbit/s | Each burst waited 50 ms for the pacer, so the leader said "busy" without hard work, and was replaced. | A queue behind the pacer counts only once the leader works hard. |
| A burst to the leader, then 100 requests to the other members alone, with no retry | The busy leader asked for none, nobody named them again, and the leader was replaced 2.5 s later. | A member names its requests again while one is overdue with no excuse. |
| f members say that an idle leader is busy | Clients believed them, so an update window that had once narrowed would never grow again. | The leader says so too, and a client needs f+1 members. |
| Saves that will be refused | The pacer was charged for content that is not sent. Anyone could so use up its rate, or grow the rate past the link's. | The pacer is charged for the block as sent. |
| A link falls below half of the pacer's rate | The rate is then never half in use, so nothing lowered it. We saw this in a test of the pacer alone. | Losing a lead while TCP shows a queue halves the rate, down to 100 Mbit/s. |

**Wrong guesses.** We thought that the healthy peak had become slower with the last redesign, from 120 to about 180 ms. On these
machines that same code gave 55 ms, so most of it was the machines. We also thought that a leader's window was the one mechanism
needed. It is still needed for processors, but on a link it did harm: the simulated bulk copy is 6% faster without it.
