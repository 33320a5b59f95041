# Leaving a leader

**Decided:** a leader that wakes late resigns, and silence is a *doubt* that lapses when the leader is heard. A witness forwards a save that went to a past leader. A secondary carries a new client's save.
**Status:** holds. [Some targets are missed](#what-is-still-missed). **Code:** `consensus/src/pacemaker/{vitals,health,silence}.rs`, `replica/forward.rs`, `reads/src/courier.rs`.

## The problem

[On separate machines](where-the-time-goes.md) the slowest saves followed whichever primary lost its cores. `lab/stress/stress.py` shows that on one. A leader that froze for 150 ms at a time was never replaced.
One that froze for a second was brought home again and again. A dead one was noticed after 510 ms, and a few saves then waited for 1.4 s.

## What each change gains

Simulated, by `sim/tests/views/sick_leaders.rs`: Boston leads seven members on the lab's round trips, at 40 saves a second. Processors are free. The figures are needless waits in ms, of the first seed.
Each row has one change switched off. They were taken before credit gave way to the rate.

| | killed: longest | silent: p99, longest | frozen 80 ms in 240: p99 | a client that knows a past leader |
|---|---|---|---|---|
| all off | 592 | 449, 592 | 119 | 343 |
| **all on** | **154** | **111, 242** | **44** | **9** |
| no resigning | 154 | 111, 242 | 119, and three changes | 9 |
| no pulses | 153 | 419, 562 | 44 | 8 |
| no notice of a closed connection | 242 | 111, 242 | 44 | 9 |
| a witness ignores whom the client sent to | 154 | 170, 242 | 44 | 344 |
| no advice to the client | 184 | 125, 272 | 44 | 9 |

With all on, freezes of 150, 300 and 1,000 ms each give a p99 of 87 and one change of leader. With every primary noisy, or 5% of the home's packets lost, no leader changes. An idle cluster sends as many heartbeats as before, and no doubts.

On a busy machine, one run each of `first-saves-f2`: the median excess of a first save from a site with no member fell from 233 ms to 29. Separate clients' p99 excess fell from 238 to 68, where shared ones had 29 and 42.
With real processes and one save a second, a killed leader's heir began its view after 147 ms, against 744 (one run each). On an idle link the built-in wide area does not delay a close, which flatters that by up to 50 ms.
The other rows were run at a load average of 150, and were overloaded before their faults began. They show nothing.

## Health

- **Only the loop's stalls count.** The study's trial averaged the whole measured delay, in which lost packets and a slow disk count too. Neither is a reason to move.
- **Each server samples at its heartbeats.** Sampling at every timer would make leaders, which have more, look worse than others who are as noisy.
- **The heartbeat has a figure, and no verdict.** Two thresholds then give the hysteresis with no state.
- **A ban for absence doubles only to 55 s.** Without doubling, a liar that claims health could stall its ring every five seconds. Without the cap, a few hiccups could exile a healthy home for a day.

## Silence

| option | why not |
|---|---|
| heartbeats every 25 ms | four times the idle cost |
| no pulses, and a heartbeat that is 50 ms late | up to 150 ms to notice (by arithmetic) |
| a plain complaint after 100 ms | Complaints last for 1.5 s, so six links that each lose a packet would depose the leader. |
| enter the next view at once | It saves 58 ms by arithmetic, but each lost packet could make a stray. |
| **a pulse at 50 ms from busy leaders, and doubts** | chosen |

A doubt needs a hop to reach the others, so a leader survives about 150 ms of silence and a dead one costs no more.

## Telling the client

Naming the new leader would let a lying witness send the client to its accomplice. It would gain little, since the witness forwards with no detour. So the advice only makes a client at the old leader's site gather votes.

## What failed

- **A full loop looks sick and silent.** On processors 100 and 200 times slower, two trials of overload then lost leaders. A loop that is 80% busy now neither counts stalls nor promises pulses.
  That let a starved leader escape, as [below](#starved-at-its-peak).
- **Pulses by weight** were sent for one large save. That shifted the simulator's random numbers, and `any_two_slow_relays_of_a_chain_are_gone_round` failed for relays 0 and 3. Pulses now go by count, and it passes. The weakness of the detours remains.
- **The rash leader's seed 261** gave 411 ms against its bar of 400 on one base, and 304 on the next, with the same rules. Two changes of view cost the home's saves about 600 ms, as before.
- A copy that was sent as best effort was marked as sent, so its later guarantee never reached the leader. An existing test caught that.

## A queue that drains

Once the rate had replaced credit, `a_copy_behind_links_of_15_mbit_s_replaces_no_leader` and `a_long_overload_of_slow_processors_replaces_no_leader` each lost a leader.
We blamed pulses that queue behind blocks, and then the witness that forwards at once. Both guesses were wrong. With those, silence and health all switched off, each test still failed, on another seed.

The fault was in rule L4. A request's deadline used the delay *of the moment*. In one trace the delay fell from 436 ms to 236, and a request went from 87 ms overdue to 537 between two checks.
So an overload's end, or a dip in a noisy delay, spent an honest leader's grace. Now a request is allowed the longest standing queue that it has met in the last 2 s.

| with the new rules off | the copy, about 30 seeds: complaints, and seeds that lose a leader | the overload, seed 3: leaders lost |
|---|---|---|
| as it was | 18, 1 | 1 |
| a grace that grows with the queue | 8, 0 | 0 |
| **the queue that the request met** | **1, 0** | **0** |
| both | 0, 0 | 0 |

We left the larger grace out, since a liar would get it too and the other change ends the cause. With the new rules on, 90 seeds of the copy and 7 of the overload bring no complaint.
A delay under 100 ms is not remembered, so a healthy ring's deadlines are as they were. The bound of 2 s keeps a long outage from excusing a censor for twice as long again.

## Starved at its peak

A wait for a core counts as busy, so a leader that was starved *and* at its peak looked overloaded, and escaped both rules. That is the case of the separate machines.
The simulator hid it, since it counted no pause as work. It now does. The real loop compares its work's time with its thread's processor time, and has no excuse once it has lacked a core for 5% of 2 s.

Simulated, one seed, for 15 s. The slow processors alone cost a p99 of 112 ms at 86% busy, and 321 at 92%. Each cell has the seconds until the leader goes, and the needless p99 in ms.

| frozen, in ms | 86% busy: before | after | 92% busy: before | after |
|---|---|---|---|---|
| 40 in 120 | 9.5, 327 | 3.0, 227 | never, 621 | 2.3, 501 |
| 80 in 240 | 7.0, 384 | 2.0, 276 | 8.0, 910 | 1.8, 506 |
| 150 in 600 | 7.0, 387 | 1.5, 312 | never, 691 | 2.3, 636 |
| 300 in 3,000 | 6.5, 429 | 6.5, 465 | never, 656 | 5.5, 594 |

At 57% busy it changes nothing. When all seven are starved at that peak, nobody moves. The p99 still holds the seconds before the leader goes, and rare long freezes gain little.

- Taking the waits off the busy share was not built. By arithmetic, a leader that loses a quarter of its time would still reach 80% before each freeze.
- ⚠ The real loop's side has not been measured. A guest kernel that does not account for stolen time counts it as processor time, and there the leader still escapes.
- Waits of under 20 ms each are no stalls, so a leader that is starved evenly still keeps its place.

## Did sending readers away spread a collapse?

On 24 machines we suspected rule L14. We ran a fifth of the peak on one machine, with Boston's and Hamburg's primaries frozen for 40% of the time, and the rule on and off.
Each cell is the cores that the threads for reads took at their heirs, Miami and Bergen, in one run.

| frozen, in ms at a time | L14 off | on |
|---|---|---|
| 150 | 0.086, 0.084 | 0.086, 0.080 |
| 150, and all others for 60 in 500 | 0.076, 0.068 | 0.072, 0.065 |
| 35 | 0.078, 0.081 | 0.086, 0.082 |

The rule moves at most a tenth more onto a neighbour, and the sick members' own threads fall by at most 0.013 of a core. We think that secondaries leave a slow member by themselves. So the rule stays.
These servers shared their cores and had room, so this shows the load that moves, and not a collapse. A guard that kept the readers while the others are noisy too was written, and dropped for want of a gain.

## Reads beside a sick secondary

A frozen secondary held 3% of its site's reads until their hedge, which came after 40 ms. A client now hedges a plain read after 12 ms, once most answers have come within 6.
That took the p99 from 47 ms to 18. Busy servers do not answer so promptly, and tokens still bound the hedges.

## What is still missed

**Reads beside a sick member.** Three in ten of the site's plain reads miss its secondaries' caches. The next member is 36 ms away, so a p99 of 25 is impossible without a second copy at the site. It is 44.
Fresh reads are late in the two or three freezes before the member knows that it ails. Those are about 4% of a run of 20 s, and set the p99. After them it is about 90, against 60.
Only running each round at two servers would hide the first freeze, at twice the attestations.

**A leader that freezes for 150 or 300 ms.** It mostly goes at its first freeze. The 25 to 40 saves that meet that one change are just over 1% of a run of 20 s, so the p99 falls on either side of 100.

**Lost packets.** [A patch](lost-packets.patch) sends on two connections all the time. These are needless p99s in ms at 5% loss, in the ring that the lossy site leads.

| | `stress.py loss-5`, each seed | primaries send, MB/s | simulated excess, with free copies |
|---|---|---|---|
| one connection | 335, 327 | 43 | 203 |
| proposals, forwards and votes twice | 300 | 80 | |
| saves and answers too | 275, 226 | 82 | 146 |
| four connections | | | 95 |

A busy connection is then nearly always waiting for some packet, and blocks form a chain, so two connections are both late. That misses 200 at twice the bytes, which would halve what a narrow link carries.
A full link loses packets too, so a rule that went by TCP's losses would double the load just then. We did not run it on narrow links. A cure needs parity across packets, and so another transport.
In the lab, though not in the simulator, the lossy leader resigns by rule L6 within seconds, as it did before. That helps every other site's users.

**A planned change of leader.** A save that has not been committed when the members leave their view starts again. That loses two hops, and the VIEW-CHANGE takes a third.
Singapore's users also pay 35 ms to reach its stand-in, so the longest wait is 35 + 3 × 75 = 260 ms by arithmetic. It measures 268 to 292, against 250.
We had all members ask for the home at the same second of the wall clock, so that none would leave its view early. It was 277, and we took that out.

A handover within the view would cost one hop, and so about 110 ms there. It would shorten 50 to 80 of a rolling restart's 26,000 saves that are over 150 ms late, and its p99 meets the target without it.
But a client learns the leader from a certificate's view, and terms go by it too. So it needs a new field in headers, a new argument and a new model. We did not build it.

## Attacks on the new messages

| message | attack |
|---|---|
| a doubt, a pulse's lateness, `LeaderReplaced`, a member's `Crowded` and `Farewell` | `FeignSickness` |
| no lateness, and no promise of pulses | `FeignHealth` |
| a carried save, and its votes | `Lie` |
| the leader that a client names to its witness | `a_user_who_lies_to_her_witnesses_changes_no_leader_and_delays_nobody` |

The storms draw the first three, and `Mutate` forges every field.
