# On separate machines

**Decided:** these questions go to separate machines, since one machine of 32 cores cannot answer them.
**Status:** measured. Every run kept every promise, and the targets for speed are missed. `git show 569b872d:docs/understand/benchmarks.md` has the commands. **Code:** `lab/machines.py`.

## The questions

On one machine the servers and the load share the cores, the data is in memory, and no packet leaves the kernel.

| | what one machine showed | what it leaves open | the fewest machines |
|---|---|---|---|
| 1 | The peak has an excess of 28 ms at the median and 61 ms at the worst p99, with 24 servers on 16 cores. | Is it 25 and 75 ms when each primary has 4 cores and a disk? What do two slow leaders cost at the whole peak, and a lost site beside a liar? | 24: at each site a primary of 4 cores, its secondaries on 3, its users on 4 |
| 2 | One ring holds 36,000 saves a second. | What does it hold on 4 cores a primary, with disks, and is that 2.5 times what etcd holds there? | 4 primaries of 4 cores, and 6 for secondaries and users |
| 3 | 32 primaries cannot have 4 cores each. | Do they hold 75,000 updates a second, within a p99 excess of 150 ms? | 32 of 4 cores, and about 40 for secondaries and users |
| 4 | Large files share one disk and one memory bus. | Are 1 GB/s saved and 10 GB/s read, with small saves' p99 excess under 150 ms? | those of question 3, and more readers, since a machine moves about 0.5 GB/s |
| 5 | 1,000 processes carry only a quiet day. 12,000 separate clients need more descriptors than a process may have. | Do 1,000 servers carry the peak for them, lose a site with a stall under 1 s, repair themselves, and pass a whole audit? | about 40 of 8 cores, with some 40 servers on each of 24 |

## The machines

They were shared virtual machines, joined by tunnels that delay packets in user space. Three things about them colour every figure.

- **The network costs as much as Keel.** At the peak a busy primary used 1.4 cores, and the tunnel, the virtual link and their kernel threads 1.2. That follows packets more than bytes: the tunnel took 0.45 of a core at a twentieth of the peak, and 0.6 at all of it.
- **The hosts take cores away,** in bursts, and from a different machine in each run. *Taken* below is the mean over the run, at the primary that lost most.
- **Threads queue while cores idle.** With the machine 35% idle, a primary's loop ran for 0.55 s a second and waited for a core for 0.33. The link's threads waited for 1.3 to 1.9. We did not find out why the kernel leaves them there.

The clocks were 70 to 95 ms apart, and drifted by 2 ms a minute. `--stages` then followed a tenth of the saves. From the ring's runs on, we set the clocks first.
The script's first bound on the clocks' difference included the links' delay, which gave the first run's check a slack of 218 ms. It now takes the middle of the fastest exchange.

## 1. The peak

At 2972340d, for 30 s. Times are in ms.

| | excess: median, p99, worst p99 | leaders replaced | taken |
|---|---|---|---|
| the peak | 65, 346, 1,167; clients gave up on 56 saves | 1, and 3 before the run | 1.0 |
| again | 50, 145, 208 | 0 | 0.5 |
| again | 51, 172, 350 | 0, and 2 before | 0.5 |
| with tracing and a profiler | 69, 394, 760 | 1, and 1 before | 1.4 |
| 59e05953, on the same machines | 70, 231, 351 | 0 | 0.3 |
| a twentieth of the peak, for 10 s | 7.9, 20, 21 | 0 | 0.9 |
| two slow leaders | 66, 557, 1,523 | 2 | 0.3 |
| a site lost beside a liar | 71, 168, 268; a stall of 1,411 | 7 | 0.5 |

The slow leaders' worst figure came in the first 5 s, before they began. Under the attack it was 534 to 650 in each 5 s.

**The median is many small waits.** With the clocks set, 97% of the saves could be followed:

| stage | the middle half | the slowest 1% |
|---|---|---|
| the client, and the leader's intake | 6.4 | 60 |
| waiting for a block | 5.7 | 13 |
| two executions | 6.3 | 14 |
| the proposal's hop | 9.4 | 20 |
| two syncs, and waiting for them | 10.3 | 15 |
| two hops of votes | 14.6 | 92 |
| the certificate and the answer | 6.5 | 35 |
| all else, most of it a longer route | 4.7 | 15 |

A bare echo is about 1 ms late each way, so the wire explains some 5 ms of the 64. Each hop also waits for the receiver's next pass, and passes lengthen as the loop waits for a core.
So the median follows the loop's share of a core, and the virtual network competes for that.

**The tail is one disturbed primary.** In that run Boston lost 0.9 of a core. Votes into it were late by 13 ms at the median and 100 to 160 at p99, and votes out of it by 5 and 30. Its consensus part never paused for more than 31 ms, no echo was over 29 ms late,
and each sender's delays came at different times. So the votes waited inside the server. Its fair queues charged a sender by the clock, and a step that lost its core cost that sender many turns. "Forgive a connection the step that lost its core" bounds the charge.

| tried, for 15 s | median, p99, worst | taken |
|---|---|---|
| nothing | 60, 151, 223; 63, 222, 314 | 0.5; 0.9 |
| CUBIC in place of BBR | 62, 175, 252 | 0.5 |
| and the data in memory | 60, 409, 664 | 0.7, and 2.7 from a machine of users |
| CUBIC, with idle cores kept spinning | 71, 203, 310 | 0.7 |

We had suspected BBR's pacing and its `PROBE_RTT`. `ss` showed windows of 183 to 278 packets for 21 to 26 in flight, pacing at 3 Gbit/s or more, and nothing sent twice.

A second cluster tried switches in the loop, in two rounds of 10 s each. *Wider* gives servers eight times the time in a pass, gives clients 4 ms, caps a turn's charge at 200 µs, and writes in the middle of a pass.

| | first round: median, p99, worst (taken) | second round | primaries' cores |
|---|---|---|---|
| as it was | 54, 134, 211 (0.4) | 44, 107, 136 (1.3, in Singapore, which has few seats) | 11.5, 10.3 |
| wider | 60, 169, 243 (1.2) | 63, 200, 279 (1.6) | 11.0, 10.4 |
| wider, with no helper threads | 49, 94, 112 (0.1) | 60, 120, 137 (0.5) | 9.4, 9.4 |
| wider, with half as many blocks | 51, 118, 139 (0.5) | 59, 484, 1,204 (1.2) | 10.5, 10.0 |
| wider, always with helper threads | 51, 106, 120 (0.7) | 57, 145, 184 (1.4) | 10.8, 10.6 |

After the first round we took the wider turns for a clear gain. The second showed that the p99 follows what the hosts take more than any switch. No switch moved the median toward 25.

## 2. One ring beside etcd

The benchmarks have the table. **The leader's link is the limit.** Six plain TCP streams from its machine to the other three carried 370 MB/s, with nothing else running. 25,000 saves a second need 307 MB/s out and 102 in, for their content alone.
Offered 17,500 to 25,000, the ring answered 16,000 to 17,500, and in three of four such runs a bare echo was over 230 ms late at p99. The leader's loop used 0.5 to 0.6 of a core, and its process 1.8.
Keel adds to that: at 12,500 to 15,000 it sent each save 5.8 to 6.1 times, where 4 would do.

With the kernel's stock buffers, Keel answered all of 15,000 a second (141 and 541 ms). It gave up on 17% of 10,000 in a run in which its leader lost 1.3 cores.
Our first runs of etcd were unfair: a new group for each rate, stock buffers and 3 s of warm-up. It then failed 7% to 100% of the writes at every rate from 5,000. The table's runs have larger buffers for both, and warm etcd up at 1,500 a second.

## 3. Thirty-two primaries

| offered a second | answered | median excess | primaries' cores: all, busiest | sent, MB/s | leaders replaced | taken |
|---|---|---|---|---|---|---|
| 15,000, at 112773c0 | all, at a p99 excess of 110 | 33 | 33, 1.3 | 785 | 0 | 2.4 |
| 20,000 | 97% | 55 | 37, 1.5 | 1,002 | 1 | 1.8 |
| 30,000 | 88% | 119 | 42, 1.7 | 1,377 | 2 | 2.1 |
| 45,000 | 71% | 243 | 43, 1.7 | 1,851 | 11 | 2.6 |
| 75,000 | 41% | | 44, 1.6 | 2,159 | 13 | 2.5 |

No policy balanced the rings. The answers level off at 31,000 a second. Nearly all the rest were never sent, since their gateways gave up on a busy ring.

The 32 are four groups of eight, and the busiest group has about 30% of the updates. So 20,000 a second already give it more than the peak's 5,000, and its loops were as busy as in question 1.
75,000 would give each of its members 22,000 executions a second, with 140 MB/s in and as much out. That is more than one ring of four reached on these machines, so the target needs more groups or a cheaper update.
In every run some primary lost about half its cores.

## 4. Large files

On 32 primaries, 32 secondaries and 40 machines of users, 1.2 GB/s of saves and 12 of reads were offered in closed loops. Within the 20 s, 0.74 and 7.9 GB/s of those due were answered. Counting saves from the warm-up, the goodput was 0.95 GB/s.

- **Reads are limited by the machines' links.** Secondaries sent 265 MB/s each on average, unevenly, against the 370 of plain TCP. The busiest used 0.56 of a core for Keel, and 0.72 for the tunnel. We did not try more of them.
- **The saves that failed had two sick machines in common.** The primaries in Bergen and Lisbon of one group each lost 2.5 of 4 cores, so its rings had no healthy quorum. They gave up on chunks as overdue, and 4 large saves of the run and 3 of the warm-up timed out after 49 to 97 s.
  We did not trace why those did not finish once the load had ended.
- **Small saves** had a p99 excess of 184 ms, where the bare echo's was 142. So they probably wait in the tunnels' queues.

A first run, on 72 machines, added small saves to `many-large-files.toml`. Its reads then drew the new small files, and moved 0.19 GB/s. It saved 0.68 GB/s, with all answered, and a p99 excess of 152. `large-beside-small.toml` skews the reads to avoid that.

## 5. A thousand servers and 12,000 clients

One run of 45 s at 71bbed62, on 80 machines with 400 cores. That is more than we planned, since each lab's 300 clients got a machine, for their descriptors: the busiest had 10,532 connections. Boston's 125 servers and its users were killed at 15 s.

**It did not collapse, and it was not carried.** Of 2.58 million operations, 3,584 got no answer, and 17 of those were saves. The policy made 484 decisions, the last of which ended 80 s after the loss. All members then voted in all 513 rings. The audit ran to its end, and every promise was kept.

| from | 0 s | 5 s | 10 s | 15 s | 20 s | 30 s | 40 s |
|---|---|---|---|---|---|---|---|
| saves' median excess, ms | 1,307 | 821 | 150 | 134 | 86 | 78 | 82 |
| p99, s | 9.2 | 9.3 | 10.5 | 11.5 | 10.8 | 9.6 | 8.9 |

**We gave the load too little.** A lab's clients share one thread, on a machine of 2 cores with its tunnel. The three such threads that we sampled ran for 0.7 of the time, and waited for a core for the rest. The lab began operations 3 s late at p99.
After 20 s, 7% of the creates and saves took over 2 s. Half of those came from one machine in Seattle, all of whose saves were that slow, whatever their project. Miami's saves to its busiest project were 38% more, from all its machines, so that ring may have been slow as well. We did not trace it.
The stall of 8.6 s came after the load's end. This run does not show what stall the site's loss itself caused.

Primaries took 60 cores, secondaries 47 and clients 31. A primary had up to 7,230 connections, and the largest took 431 MB. The next run should give separate users several threads a lab, and 4 cores.

## Not done

No question was repeated on the round's last changes to the loop, which end at b720e317. The attacks, and questions 2 to 5, have one run at each load.
