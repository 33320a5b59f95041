# One fair rate

**Decided:** each member computes a rate from its saves' whole delay, and a client keeps to the word of f+1 of them. What the rate does not allow waits in the client.
It replaces [credit](credit.md), the door and the probes of [crowds and floods](crowds-and-floods.md).
[A room for each sender](a-room-for-each-sender.md) has since replaced its refusals. The last table here is current.
**Code:** `consensus/src/rate/`, `machine/src/inbound/stamps.rs`, `client/src/core/save/{turns,words}.rs`. Rule L10 of `docs/inside/leaders.md` states it.

## The problem

Every earlier mechanism began when a server read a save. In an overload the backlog stands before that, in sockets and links, and retries add to it. A model's study measured 35 messages read
for each certified save, against 3.2. It also tried one rate that the leader names, which cured most of that, and left liars, sponsors, copies and the first second open.

## Who names the rate

| option | verdict |
|---|---|
| The leader, in its heartbeat, held to rule L5 | Not built. L5 excuses a leader that certifies 8 MiB of weight a second. Four leaders on one core certify a third of that each, and the leader of a quiet ring far less. They are excused today only by the members' delay, which a working rate removes. So honest leaders would be replaced for doing their job. |
| **Every member by itself, and the client takes the (f+1)th lowest** | Chosen. A witness sees the same lateness as the leader, and all members see the same certified blocks. A liar's word then does nothing, so nobody need be replaced for it. A leader can only bring a rate about by real lateness over 160 ms, for which rules L4 and L5 replace it. A change of leader keeps the rate. No heartbeat changes. |
| The client, from its own waits and a published share | Not built. It needs no stamps and no push. But a client cannot tell a change of leader from an overload, and one that saves every few seconds learns too slowly. |

Independent controllers drift apart if they integrate. So the rate has almost no memory: it is the heaviest sponsor's certified weight a second, divided by the sponsor's heavy users, times a
function of the lateness. The certified rate is the ring's capacity for as long as there is a queue, so it is the integrator, and all members share it.

"Heavy users" is (Σx)² / Σx² over the sponsor's users. If each keeps to the share divided by that, their sum is within the share, whatever their number.

## Stamps

A client stamps each copy with its own monotonic clock, and a connection's quickest copy counts as on time.

- **A median over the requests' authors was our first design, and is unsound.** A lying leader can replay other users' signed requests to a witness, with any stamp, before their own copies come. So the stamps are read
  in the inbound queue, which knows whose *connection* it is, and each sponsor has one vote.
- **The median alone misses one heavy gateway,** whose backlog is in its own line. So a connection's own lateness counts too, against itself only.
- **Stamps also tell a surge from a stall.** After a pause many saves are read at once, but no more were *sent* in any 40 ms. Only a surge starts a rate at once.

## Steps, and what each gave

In the simulator: one ring at f = 1, processors 40 times slower, 400 clients that give up as a gateway does, and a step from 250 to 5,000 saves a second. It carries about 850. One seed each.

| step | the first second's p99, s | the worst second, saves | words a second | leaders replaced |
|---|---|---|---|---|
| a rate once saves are 160 ms late, as target over lateness, pushed at each doubling | 5.3 | 246 | not counted | 1 |
| and lateness foreseen from the pool's length, in a surge | 5.0 | 313 | 3,500 | 0 |
| and the rate smoothed over 0.3 s, with a gain of 0.7 | 3.6 | 476 | 1,000 | 0 |
| and a surge starts it at 32 ms late, at twice the share, with one push at most for each save allowed | 2.3 | 810 | 350 | 0 |
| and it starts at the share itself | 1.9 | 807 | 400 | 0 |

What went wrong on the way:

- **The words were the load.** With 1,000 clients and four rings, members sent up to 24,000 words a second for 1,500 saves.
- **The last of a backlog are the latest,** when a new save would no longer wait. Their waits kept the rate at an eighth while the ring stood idle. So a measured wait is capped by the time that the pool would take to clear.
- **Smoothing the rate itself** held a burst on an idle ring back: it began at 7 saves a second, and took 1.3 s to reach what the ring certified. Its p99 excess was 1,228 ms, where the test allows 1,000. Only the multiple is smoothed now.
- **"No certificate for a second" is no stall.** On a network that is 2 s late, certificates come in bursts, and no rate ever began. Only the lack of a quorum counts.
- **A quick verdict accuses the honest.** With 32 refused saves a second as the limit, two of the simulator's trials blamed honest clients, after a pause. It now takes 2,048 beyond twice the rate.
- **A user's connections each got her whole rate,** so a job on 100 machines would have had 100 shares. This was found by reading. The rate is divided by her connections.

## Introductions

A client introduced its user to each server and ring after 2, 4, 8 s and so on, so a user who saved seldom sent one for each save. Now an answer that shows a right ends that, until the connection ends.
In the trial above, 400 clients sent 0 to 1 reads a second for 850 saves. An operation that is 2 s late for no known reason starts them again, since a shared connection's known users may all have been revoked.

## Real processes

`lab/stress/stress.py overload`, 141249c0 against 5cf2256a, in the development profile on an idle machine of 32 cores, with four rows side by side. **Each figure is one run of one seed.**
"Carried" is the old build's ramp: 2,114 a second through gateways, 1,394 for the crowd, and 1,281 behind narrow links. An *impatient* crowd gives up as a gateway does.

| row | within 2 s, % (90) | p99 wait, s (2) | p99 to a failure, s (2) | failed as unknown | normal after, s (3) | leaders replaced |
|---|---|---|---|---|---|---|
| gateways, 2× | 93 → 101 | 5.8 → 3.7 | 1.9 → 1.0 | 1,077 → 0 | 2 → 3 | 0 → 0 |
| gateways, 4× | 64 → 84 | 21 → 4.6 | 1.9 → 1.0 | 891 → 0 | 3 → 3 | 0 → 0 |
| gateways, 10× | 40 → 59 | 28 → 8.5 | 27 → 1.0 | 302 → 0 | 10 → 7 | 0 → 0 |
| impatient crowd, 2× | 10 → 101 | 29 → 3.4 | 30 → 1.0 | 575 → 0 | over 15 → 3 | 0 → 0 |
| impatient crowd, 4× | 0 → 80 | 30 → 5.4 | 30 → 1.0 | 7,798 → 0 | over 15 → 2 | 0 → 0 |
| impatient crowd, 10× | 0 → 16 | 30 → 15 | 30 → 1.0 | 72,086 → 0 | over 15 → 10 | 0 → 0 |
| crowd that waits, 4× | 0 → 17 | 46 → 57 | 36 → 60 | 2,482 → **24,071** | over 15, both | 0 → 0 |
| narrow links, 4× | 5 → 95 | 25 → 4.7 | 1.9 → 1.0 | 57 → 0 | over 15 → 2 | 7 → 3 |
| hot project, 4× | 56 → 74 | 24 → 3.7 | 1.9 → 1.0 | 122 → 0 | 6 → 1 | 0 → 0 |
| two users, 4× | 87 → 105 | 12 → 1.5 | 1.9 → 1.0 | 1,254 → 0 | 0 → 0 | 0 → 0 |

Beside the hot project, its ring's other users failed 811 saves in 1,000, and now 1. Beside two heavy users it was 44, and is 0. In the hot project's row both builds answered only 80% of "carried" at all.

**Floods got no better, and may be worse.** The others' p99 excess was 459 and 358 ms beside small saves and labels, and is 539 and 533. The target is 150. That was not traced.
The flood lasts 15 s, and a connection is blamed only after 1.5 s, its stamps' lateness, and 2,048 refusals. Until then every save of hers costs a signature check, which credit spared.

### Why the first second was worse than in the simulator

A trace showed a rate 110 ms after the surge, so detection was not the cause. In the lab each user saves to about ten projects, where the simulator's had one. Three things let saves past the rate:

- A line with no debt sent at once, and there were 4,000 lines for gateways and 20,000 for the crowd. A new line now begins at a random part of one save.
- A project that was new to a client had no word. It now borrows the highest of the ring's others.
- When a rate was lifted, or lapsed because the client had no turn for 10 s, all that had waited went at once. That is the likely cause of the waiting crowd's unknown outcomes. It now leaves by a window that doubles, and words are repeated unasked.

**The gain of those three changes is not shown.** Each has only reasoning behind it, and two have a test of the client. Their only real runs were on a machine with a load average of 150, where the load itself ran up to 1.5 s late.
There gateways at 10× got 31% within 2 s, against 88% before them in a calmer minute. Nearly half of a crowd's saves failed even before the overload, with these changes or without. The old build's ramp could not be run there either. That was not traced.

On that machine we also ran f = 2 once, with eight primaries on two cores, gateways at four times 1,500, and a leader killed 10 s in. It answered 82% of that figure, which was set by hand, and 56% within 2 s.
Every failure was "not saved", 99% of them within 1 s, and every promise was kept. Three leaders were replaced, counting the killed one's rings. It took 12 s to be normal again, and hundreds of saves a second still failed at half the load.
That last fault matters most: while noise keeps saves late, the rate stays near what is certified, and nothing shows that the ring could do more.

### A crowd that waits cannot meet the targets

Four times the load for 20 s leaves 60 s of work, and a request lives for 60 s. A client that keeps every save must so answer late, fail late, or both. Serving the newest first would
meet the 2 s for those that are answered, but would starve the first files of a copy. So such a crowd can only be promised the ring's full rate, and failures that say "not saved".

## Crowds that save to many projects

The first simulations had one project. With three rings on the same four servers and 15 projects, the simulator shows what real processes did.
The load there is 300 saves a second, and then a multiple of 600 for 12 s. A *crowd* is 800 clients, and *gateways* are four clients of 100 users each.
[The patch](one-fair-rate.patch) applies to de8b3ac3, and has that driver and a switch for most variants below. **Each figure is of one seed,** and a small change moves it by a tenth.

| before → after | answered within 2 s, a second | p99 wait, s | outcomes unknown |
|---|---|---|---|
| gateways, 10× | 772 → 965 | 6.6 → 4.7 | 0 → 0 |
| gateways, 4×, f = 2, a leader killed | 603 → 724 | 4.6 → 4.1 | 0 → 0 |
| one hot project, 4× | 1,076 → 1,066 | 1.4 → 1.5 | 0 → 0 |
| impatient crowd, 2× | 516 → 777 | 4.8 → 2.5 | 0 → 0 |
| impatient crowd, 4× | 345 → 812 | 8.2 → 4.6 | 0 → 0 |
| impatient crowd, 10× | 162 → 476 | 29 → 7.7 | 910 → 0 |
| crowd that waits, 4× | 139 → 362 | 54 → 42 | 1 → 0 |

Three changes were kept. Each one's gain is for the crowd at 10×, beside the other changes of that moment.

| change | why | by itself |
|---|---|---|
| A member's highest word holds for the projects that it has not named, in all rings. | A client saves to each project seldom, so most of its saves had no word. | 516 in time. With words for one ring only, 176. With none, 168, and 4,900 unknown. |
| A user's projects in one ring share one window. | Each line could have one save open, however low its rate. | A p99 of 20 s became 7.8. For gateways, 824 in time became 1,018. |
| Under a rate, the first retry waits 2 to 4 s, and later ones three quarters of the save's age. | In the collapse, members read over twice as many offers as saves to order. | 209 in time became 296 with the later pauses, and 463 with a first one of 4 s. |

### What was dropped

| tried | what it gave |
|---|---|
| **Only a quarter of a held-back client's saves have a witness.** | It gained 3 to 8% among honest servers, and was landed before the simulator's tests had all run. It failed the test that kills a leader. On three seeds it cut that test's saves in time from 542, 563 and 619 to 449, 461 and 357, and a light user's leader was replaced on all three. We take it that witnesses must see an overload to name a rate. |
| A first retry after a fixed 4 s. | A lone save under a rate that was about to end waited that long, and failed a test. So the pause follows the rate. |
| A gateway earns two saves for each outcome, beyond 32 open for a project. | Nothing beyond the noise: a p99 of 2.6 s against 3.6 in one pair of runs, and 3.8 against 2.6 in the next. With 160 pairs of gateway and project, real processes still sent 6,100 saves in the first second. |
| Every reply repeats the words for the ring's other projects. | 1,018 in time against 1,012. |
| A surge is counted over 320 ms, and not 40. | At 2× the p99 fell from 2.7 s to 1.7. At 10× the first second's rose from 1.9 to 3.2. Both windows together were not tried. |
| Users are remembered for 2 or 16 s, a floor of 3%, or a gain of 1. | Worse, or within the noise. |
| Half the target. | 541 against 463. But a leader could then bring a rate about without being replaced. |
| Fewer pushes to connections that are idle. | 605 to 663 against 492 at 10×, and up to 12% less at 2×. |

### A rate that starts on noise

On 24 noisy machines a rate began at a peak that the ring carried. We tried starting it only at twice the lateness. The simulator shows no gain from that.
Slow disks, and freezes of 100 to 300 ms on every primary, gave much the same waits with either start as with no rate, for as long as the ring kept up.
Just beyond that point no rate answered 232 a second in time, today's start 921, and the later one 866. So the start is unchanged. Clients that freeze were not simulated.

### A hot ring's leader resigns

On a shared core, that leader's passes are the longest, at 20 to 56 ms. So it ails by rule L11, resigns, and its heir does the same: 4 to 12 changes in 20 s. Two cures failed.

- **Count a starved loop as full while a surge is held to a rate.** Still 12 changes. The loop's busy share falls to 60 or 70% in exactly the seconds that have the stalls.
- **Count no stall under 80 ms then.** The hot project had 2, 0, 2 and 0 changes. But a flood, which had replaced no leader, now replaced 4 to 10.
  The resignations that we looked at fit one cause: a member with no rate goes on counting, and looks sick beside those that have stopped.

The next try should leave the figure true, and excuse only the resignation.

## The targets

`stress.py overload`, in the development profile. **The machine had a load average of 70 to 180 on 32 cores,** and the load itself ran up to 1.7 s late. So these are no benchmark.
A ramp there found 970 a second, which flatters every row, so "carried" is the idle machine's figure from above. Crowds warmed up for 40 s, and not 8.

**No run is of the final code.** Both builds have the second cure above. Build A also has the sampled witnesses and the fixed 4 s, and B has neither. Each figure is one seed.

| row | build | within 2 s, % (90) | p99 wait, s (2) | normal after, s (3) | leaders replaced (0) |
|---|---|---|---|---|---|
| gateways, 2× | A | 97, 96, 87 | 1.5, 1.5, 1.5 | 1, 1, 1 | 0, 0, 0 |
| gateways, 4× | A | 93, 107, 93 | 1.7, 1.7, 2.0 | 2, 2, over 10 | 0, 0, 0 |
| gateways, 10× | A | 25, 109, 92 | 8.1, 3.6, 2.6 | 3, 3, 2 | 0, 0, 0 |
| | B | 43, 71, 88 | 5.8, 4.6, 4.6 | 2, 2, 2 | 4, 0, 0 |
| impatient crowd, 2× | A | 94 | 2.0 | 2 | 0 |
| impatient crowd, 4× | B | 39 | 5.9 | over 10 | 2 |
| impatient crowd, 10× | A; B | 98; 41 | 7.6; 7.9 | 3; 8 | 4; 0 |
| narrow links, 4× | A | 114, 118 | 3.8, 2.7 | 2, 2 | 0, 0 |
| hot project | A; B | 84, 83, 73; 79 | 2.4, 4.2, 2.5; 1.7 | 1, 0, 2; 1 | 2, 0, 2; 0 |
| two users | A | 107 | 1.9 | 0 | 0 |
| gateways, 4× of 1,500, f = 2, a leader killed | A; B | 120; 87 | 2.6; 2.8 | 2; 12 | 15; 13, three of them for the kill in A |

Whether B is worse than A, or had the busier minutes, is not known. Its load mostly ran later. The simulator puts them 3 to 8% apart.
Failures came within 1.3 s at p99, except in the three runs whose load was over a second late. None left its outcome unknown. The lab's checks of promises held wherever we read them.

| missed | figure | the limit, and what shows it |
|---|---|---|
| a p99 of 2 s at 10× | 2.6 to 8.1 s | No client holds back before the first word. In one run 6,100 saves got in during the first second, which is 3 s of work. From the sixth second on, the p99 was under 1.9 s. |
| a crowd is normal after 3 s | 2 to over 10 s; over 7 in the simulator | The words are load. After the overload a member still had 3,500 listeners, and its stamps' lateness swung between 0 and 370 ms at half the load. The rate ends only after 1.5 s under 80. |
| a crowd that waits | 42 s, simulated | See above: the work outlasts the requests. |
| a cold crowd | a quarter of the clients wait for 20 to 30 s | The script's warm-up opens 8,000 connections at 2,000 saves a second, which is itself an overload. With 8 s of it, 984 saves failed before the overload, and 52% were in time. With 40 s, none and 86%. New connections still arrived 40 s in, so we suspect the handshakes. |
| beside a hot project, no failure and 300 ms more | 0, 2, 9 and 0 in 1,000; 0.9 to 2.3 s in its ring | The rate aims for 160 ms of lateness in queues that all share. The simulator's neighbours fail nothing, at a p99 of 0.75 s against 0.18. |
| beside a flood, 150 ms | a median of 0.7 to 1.7 s, and over 1% of some site's saves fail | The five cores were starved. 569b872d had a median of 0.7 s and a p99 of 3.0 there, **with no such failures:** it lets saves wait where the rate fails them. A connection is blamed only after seconds, which alone is over 1% of a run. |
| fewer named durations than 474 | 561 | The rate has 6, and these changes added none. The rest came with other features. |

## The known issues

None can leave.

| ids | why |
|---|---|
| G4b, K24 | Their tests in the simulator pass. But real crowds still miss, as above. `G4b.py` was not run. |
| G5b | Both tests in the simulator pass. `G5b.py` exited with 2, since the machine did not carry its load. |
| JA11 | No leader was replaced on narrow links, but the first saves still wait for seconds. |
| K29 | Its test still fails as expected. Pulls, prefetches and relays know no account. |
| K36, K45, K70 | Their tests still fail as expected. They are a joiner's copy, one slow server, and a start on starved processors, and no rate reaches those. |
| K73, K42, K39, KH20d | They are memory, handshakes, a stolen ring and an owner's many keys. No save queues in any of them. |

## Next steps

1. Three seeds of every row on an idle machine, with the final code, and `G4b.py` and `G5b.py`. Floods first, beside 569b872d.
2. Excuse a resignation in a surge, as above.
3. Count a cold crowd's handshakes that begin and that end. One address has 1,024 places, and a handshake is safe for only 400 ms, so on a starved core they may displace each other.
4. One word for a connection, in place of one for each project. That would cut the pushes several times over.
5. Floods: refuse a hoarder before her signature is checked. Remember an offender by her key, without letting her get a shared gateway blamed.
6. `a_leader_that_hides_the_rate_does_not_let_an_overload_in` has little room: three seeds gave 476, 727 and 305 against its 450, near the final code. Trace the third.
7. A copy keeps 64 files or more in flight, so under about one save a second some expire as "not saved". It should wait before it signs them.
8. A device's key counts as a user of its own, within its sponsor's share. A lying leader can replay a user's requests on many connections, and so divide her rate at the members that it reaches first.

## The rate, step by step

| step | rule |
|---|---|
| lateness | The time from a save's sending to its certificate, less the network's and the measured delay. That may rise only slowly if twice as much was sent as the member has ever settled since. The client's stamp shows the part in links and sockets. It counts in full only against its own connection, and each sponsor has one vote on the part that all share. |
| start | At once in a *surge*, when twice as much is sent as is usual and as is settled. Otherwise after 1.5 s of lateness over the target, which is 160 ms. A ring with no quorum starts none. |
| share | Each sponsor may have what the heaviest now gets certified in any of the member's rings. That is divided by the number of her heavy users, and by each user's connections. A sponsor who asks for under half of that has more. |
| correction | The share is scaled down, to an eighth at most, while lateness is over the target, and up while it is under. |
| end | After 1.5 s of prompt saves, or at twice the share. A client forgets a word after 10 s, with its connection, or once the member has given one that is 3 s newer. |
| other projects | A member's highest word holds for the projects that it has not named, in all its rings. So while a connection has any rate, it is told which of its projects have none. |
| at home | A gateway opens 64 saves in a ring, and two more for each outcome. A line saves up to two turns. In one ring, a user keeps open what her rates send in half a second beyond the network's time. She retries after 2 to 4 s, and then ever more seldom. What has waited leaves gradually when the rate ends. |
| in doubt | If under f+1 members name a rate, each save goes to one more witness. |
| ignoring it | A member does not read the connections of an account's group while they have brought 512 saves to a pool, and what was settled in the last 0.8 s. That room shrinks to 32 if it holds most of the pool, and others are 25 ms later than usual. |

## Why a backlog waits in the clients

A backlog waits in the clients, where it costs the ring nothing. A leader queues a fraction of a second of work, and keeps no more in flight than
its members certify in time. So its delay is the members' own, which they measure, and one deadline can tell a liar from a busy leader.
