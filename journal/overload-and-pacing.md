# Overload, pacing and TCP

**Decided:** under overload, requests queue where users can take turns, and a server spaces its blocks by how many of its rings are busy.
**Status:** mostly superseded: the policy by [a leader on a full link](a-leader-on-a-full-link.md), and the choice of Reno by [TCP or QUIC](tcp-or-quic.md). **Code:** `consensus/src/pool/`, `consensus/src/replica/proposer.rs`.

All the figures on separate machines here are single runs of `peak.toml`, 20 to 30 s long, on 24 virtual machines
whose hosts took 3 to 36% of their time. They were good enough to find causes. [Earlier figures](earlier-figures.md) has the results.

## Honest leaders were being deposed

**How we knew.** The first run on separate machines carried the peak, with an excess of 38 ms at the median, but the
worst home's p99 was 293 ms and two leaders were replaced. The next three runs replaced 6, 7 and 5. On one machine short
of cores, throughput fell to a tenth, and clients sent 160 MB/s for 20 MB/s of saves.

**Wrong guess: hiccups.** We gave leaders a second of credit for being late ("Forgive a leader a little lateness").
Five were still replaced. The logs then showed when: in the preload, which floods the rings. A leader put up to 80 MB in
flight on cold connections. Members saw votes before blocks and fetched those blocks as well. Clients found their saves
late and sent each to all seven members, who each forwarded it. Every remedy was more load.

The credit also failed the simulator's attack tests, since whatever is forgiven an honest leader is a gift to a slow one:
the searching leader's excess rose from 189 to 426 ms, and a censored save waited 2.4 s. So credit now covers only the
requests beyond a user's guaranteed two.

**What worked** was to make overload queue where users can take turns, and nowhere else.

- The leader has a window of work in flight, which doubles while blocks return on time and halves when they are late.
- Each member marks a few requests as guaranteed. The leader takes those first, and is always timed on them.
- A client has a window of open updates for each ring. It narrows only when f+1 members say "busy".
- A member does not fetch blocks while proposals are still arriving, and blames nobody while its own disk or clock stalls.

After that no leader was replaced, in the preload or the run. The price is a slower flood: the preload took 20 s, not 9.
On a quiet 32-core machine at full peak, where both versions were short of cores, the old one left over half the reads
and over 1% of the saves unanswered and replaced 45 leaders. The new one replaced 2, and its p99 for plain reads was
173 ms, but its slowest saves took 10 s.

## BBR stops for breath

Timing each proposal's arrival showed a p99 of 10 to 30 ms, and then every few seconds one link at 250 to 390 ms. BBR, the
kernel's default there, cuts a connection to four packets in flight for 200 ms every ten seconds, to measure the round trip.
We infer that this was the cause, from the size and the spacing. With Reno the worst was about 110 ms, and usually under 40.

Reno is the worse choice on a path that loses packets, which ours did not, so the operator can override it. We did not try
CUBIC: an unprivileged process could not select it there.

## Spacing

A block, a sync and a signature each cost the same however little they hold, and every member, secondary and lab checks
each signature. With a fixed 5 ms between blocks and 2 ms between signatures, the cluster and its load took 25 cores
at 60% of the peak.

The spacing now follows the number of busy rings, so that a server's total stays about level: 3 ms between blocks with one,
10 ms with seven. Syncs are spaced, rather than signatures, so there is one sync for each signature. Fresh reads' rounds fall
on the same ticks in all rings, and a busy thread naps for up to a millisecond, so that nobody has to wake it.

| one crowded machine, 60% of peak, one run each | cores | writes a second | excess: median, worst p99 |
|---|---|---|---|
| fixed spacing | 25.6 | 24,800 | 64, 192 ms |
| by load | 23.0 | 16,100 | 38, 92 ms |

Twice that spacing saved no more CPU at full peak (28.1 cores against 28.6, with data in memory) and cost 14 ms.
That variant was two constants, and was not committed.

## Not worth it

- The AVX-512 back end of the curve library: 42 µs a signature against 46. Keeping keys parsed gained as much, with no
  special build.
- Optimising across crates: no gain that we could see in the one pair of runs that had it.

## Our own defences were the next two faults

- **A slow leader hid behind "overload".** At peak with `slow-leader.toml`, the p99 excess was 2,652 ms and nobody was deposed,
  though the simulator showed 368. A server counted itself at capacity from 7,000 units of work a second, and the peak is about 6,100
  with bursts above that. Members then said "busy", and clients waited 2 s before showing a save to them. The threshold is now
  11,000, and a client waits longer only if the leader says "busy" too. The p99 became 224 ms, and the worst site's 564.
  That threshold suited one size of cluster, and has since gone: see below.
- **The busiest ring starved.** On a machine short of cores, a few saves in a hundred waited 13 to 16 s. Followers said "busy" to
  the *copies* of late saves, and clients took that as a reason to send the leader less. They now narrow only if the leader agrees,
  and the leader's window no longer shrinks for the first 100 ms of lateness. The p99 fell to 1.1 to 5.7 s, in shorter runs.

Reno against BBR on `one-ring.toml`, one run each: an excess of 17 and 30 ms at the median and p99, against 35 and 65.

## No figure for capacity

A constant for capacity is wrong on every machine but one. It did three jobs, and each now rests on something measured.

| job | now |
|---|---|
| allow for a slow pipeline | the *drag* that each member measures (now `consensus/src/pacemaker/delay.rs`) |
| time only the guaranteed requests | the ring certifies a whole least window in a save's time, or our own votes are usually late |
| say "busy" to copies, so that clients send less | that, and the leader's heartbeat says that its queue is long (in a file that 6ef84ab removed) |

Our first try also said "busy" whenever the member itself was behind. On a saturated machine that was always, nobody forwarded anything,
and a slow leader had a p99 of 12 s. The leader's window now ignores lateness that the drag explains, up to 400 ms, so a machine that is
slow for everyone no longer starves its busiest ring.

An update waits for its client's update window for as long as the ring is overloaded. After a minute at twice the capacity, each would have been let
in just before its deadline, and the ring would have worked only for callers that had gone. One with under a sixteenth of its time left now
stays out. We found this by reasoning, and it has a test but no run.

On one quiet 32-core machine, with an early form of 07db25f, one run each:

```sh
keel-lab run lab/workloads/one-project.toml --set duration_s=30 --set warmup_s=2 --remove-data
keel-lab run lab/workloads/one-ring.toml --load 8 --set duration_s=10 --set warmup_s=2 --set files=16000 --remove-data
```

- **One project.** The p99 excess was 28 to 33 ms before the burst. The burst's slowest save took 2.3 s, at about 15,000 a second. Other users'
  p99 excess was 122 ms in the worst 5 s, and 140 on the same ring over the run. No leader was replaced.
- **40,000 a second on one ring.** It answered 19,400 a second at first and 16,000 eight seconds later, and in the end every save. No leader was replaced,
  and the largest primary took 452 MB. The highest load that is *held* for 30 s was not measured on that machine; 15,000 had been for 5 s on another.
