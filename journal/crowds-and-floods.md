# Crowds and floods

**Decided:** a server closes no connection until its holder has a third of the table. A client asks a silent member about one save at a time. A leader does not aim for
delay that began while its window was full. A label weighs 512 bytes.
A turn's charge is capped, and fades. A crowd's saves are kept, and its clients rest.
**Status:** a crowd keeps its goodput. It does not recover in 10 s, and floods miss their target: see [what is still missed](#what-is-still-missed).
**Code:** `net/src/accept/clients.rs`, `client/src/core/save/probes.rs`, `consensus/src/pool/window.rs`, `execution/src/weight.rs`,
`machine/src/inbound/{door,turns}.rs`, `machine/src/flow/{group_fair_queue,credit/client}.rs`.

[Credit](credit.md) left two misses untraced. Each figure in the first two parts is one run on a crowded machine (load 70 to 270), in the dev profile unless it says otherwise.

## One user's flood

The others' p99 excess should stay under 200 ms. Under `quiet.toml` and `flood-by-user.toml` for 39 s, a release build gave 1,089 ms, and replaced two leaders.
`--stages` put 884 ms of the slowest saves' 1,196 in the proposal's hop. That hop took 3 ms during the large saves, and up to 2 s once the labels began.

- **The window fed itself.** Its target includes up to 400 ms of the members' measured delay. A flood causes that delay, so the target rose with the queue.
  Now the target may only fall while a block that filled the window is in flight, unless the leader's link or disk is full.
- **Labels were too light.** The cluster got through 45,000 small saves a second, but only about 1,500 to 3,000 with 400 labels, which weighed as eight small ones. Decoding
  them took a fifth of the primaries' time. Weight also ends a batch, and stored blocks must replay, so that limit keeps the old figure.

The shorter trial sends `saves`, `large_saves`, `labels` and `shares` for 3 s each. Its p99 is not comparable with that of the whole flood.

| build | p99 excess, ms | leaders replaced |
|---|---|---|
| 9ac4fb50, release | 1,901 | 16 |
| before these changes, release, under perf | 1,763 | 6 |
| before these changes | 2,276 | 3 |
| labels at 512 | 1,347 | 2 |
| that, and no fetch until proposals trail by 2 s | 1,081 | 5 |
| that, and instead a window that decays and shrinks when it is not full | 887 | 0 |
| that, and instead no measured delay in the target | 319 | 0 |
| **that, and instead no delay that began under a full window** | 308 and 380 | 0 and 0 |

We guessed at a regression since 9ac4fb50, which had given 280 ms on an idle machine. On the crowded one it is no better.
With no measured delay in the target, a network that is slower than configured would hold the window at its floor, so we chose the last row.
It has that cost only if the network slows under a standing backlog. The window's change was not run without the labels'.

**The whole flood still gave 748 ms,** with three leaders deposed during the labels, and two returns home. A build ran beside it. Two leads remain.
A member that lags fetches blocks that are already in its sockets, which was over a third of the decoding. And labels could stay encoded, with no allocation for each.

## 3,000 separate clients

`lab/overload.py --separate 3000 --carried 1800 2` answered 23% with a release build. Handshakes took 42% of the primaries' time, and every close in the
profile was an eviction. Above 2,048 connections, a holder of a third of them lost its oldest, and all unknown clients are one holder. A busy server is slow to read
introductions. So it closed the client that had waited longest, which dialled again and displaced the next.

With that fixed, handshakes took about 2% or less. The rows are at twice 1,800, which is probably more than the dev profile carries.

| change | answered |
|---|---|
| no eviction while places are free | 63% |
| and a time to retry that grows with the connections refused, up to 5 s | 22% |
| both, and the door ignores the wait before a connection's first turn | 42% |
| both, and eight times the clients' part of a pass | 44% |
| all four | 49% |

The noise is as large as these differences: the primaries had a whole core in the first row, and 0.9 in the others. With 0.8 of a core, the first change alone answered
24% at twice 1,100, and was failing before the overload began. Four trials at once, on four cores each, starved even the first 5 s, and showed nothing.
Only the first change is kept. The longer retry cannot work yet, since a refusal reaches its client seconds late.

Counting each server's messages showed what remains:

- **Reading is the bottleneck.** A connection waits 7 to 20 s for its turn. Its client has heard nothing, so it keeps all its credit, and adds saves and witnesses.
- **Repeated offers outnumbered saves** by up to seven to one. With fewer probes they fell from about 2,100 a second to 900, and no more was answered.
  That trial backed off a lone save too, which broke the test of its retries. The rule that is kept lets one save go on asking, and has had only unit tests.
- **The door starves the ring.** Every message is late, so only the 64 late updates a second get in, while thousands are refused. A refusal costs a read and a write too.
  The next thing to try is to let late saves in while their ring has room, and to give a client that has heard nothing a small first credit.
- **Introductions** are repeated for each server and ring. The thread that answers them took a tenth of the primaries' time.

## What those four changes cost

"Idle" below means an idle but slow machine of 32 cores, a release build without LTO, and up to six trials side by side. Each figure is one run.
The window's and the probes' changes were switched off and on in one build.

| idle | off | on |
|---|---|---|
| the peak: median and p99 excess, ms | 39/74, 44/81 | 43/80 |
| overloaded by gateways: saves a second | 2,090 | 2,130 |
| the same, with syncs of 100 ms | 2,320 | 2,390 |

## A turn that was charged for a wait for a core

Some saves timed out with no word from any member, while others took a second. A connection's turn was due at the virtual clock plus the *wall* time of its last step.
One preemption of 10 ms is hundreds of ordinary steps, so that connection waited for hundreds of rounds of 3,000 others. Votes suffered in the same way.

- **A cap that shrinks with the number of senders** was our first try. It gained nothing (42% against 44% of 2,000, idle). Smaller charges also slow the virtual clock, so
  whoever was charged before the crowd came starved as before.
- **Kept:** the clock also moves by an eighth of all senders' time together, and a step counts as at most 0.25 ms for votes and 1 ms for a client.
  In a flood of large saves and labels, the slowest 1% spent 777 ms before the leader's queue, and then 122 and 165 (crowded machine, with the changes below too).
  The price is that a flood of long steps is charged too little. Its gain for a crowd was not measured alone.

## Keeping a crowd's saves

At four times the load, one server refused about 4,500 offers and 700 saves a second, and let 20 to 100 saves in. Refusing a gateway is cheap, since one read serves many saves.
Refusing a crowd costs a read and a write for each, at every retry. These are saves answered a second, of 4,800 offered by 3,000 clients who give up as a gateway does
(dev profile, crowded machine):

| change | answered | median wait 10 s later, s |
|---|---|---|
| none | 820 | 13 |
| the shrinking cap | 640 | 0.5 |
| and two late messages of each sender get in, and a refused client stays away four times as long, with the rest below | 850 | 1.2 |
| instead four get in, with the rest below | 1,080 | 0.6 |
| sixteen get in, with fewer introductions and reads of the layout, and no early fetch | 1,580 | 17 |
| and a client opens no more saves, and tells no more members, while f+1 are silent | 1,620 | 10 |
| and the word of a crowd, with credit by lateness and rests | 1,540 | 0.5 |
| and four times the clients' part of a pass, and room in the pool for each user's first save | 1,260 | 0.9 |

So the door gives the goodput, and the word gives what recovery there is. The rule of silence gained little, and would slow a client that is cut off from two members, so it was dropped.
Credit by lateness for *all* clients made gateways hoard (median waits of 9 to 15 s, against 0.7). So it applies only in a crowd, which twenty gateways never are.
The rest is a window of under one save, as in the Swift congestion control.

With the code that is kept, idle. The ramp carried 904 and 967 a second with a median wait under 1 s, and answered about 1,300 at most.

| 3,000 clients | offered | answered | median wait 10 s later, s (0.15 to 0.2 before) |
|---|---|---|---|
| that wait | 2,800 | 1,420 | 2.1 |
| that wait | 5,600 | 1,240 | 14 |
| that give up | 2,800 | 1,380 | 0.45 |
| that give up | 5,600 | 1,200 | 6.8 |
| that wait, before the door and the rests, on another such machine | 8,000 | 890 | 20 |

400 waiting clients that offered 2,400 got about 1,700. `audit/bugs/G4b.py` no longer showed its bug in two runs, nor `G5b.py` in one. One run of each had the window below.

## A window that aims at the least delay

A log of the window showed that the first fix leaks. Delay enters the target whenever the window is not quite full, and floods in other rings cause it too. The target rose from 209 to 361 ms,
and the window from 3 to 17 MiB. A fixed window of 2 MiB gave a p99 excess of 188 ms where the code gave 505 (the short flood, crowded), but would bound a busy ring.
The branch `crowd-window` aims at the least delay of the view, and learns a lasting delay from blocks at the window's floor.

| idle | kept | `crowd-window` |
|---|---|---|
| one user's flood, on 16 cores: p99 excess in ms, leaders replaced | 904, 6 | 351, 0 |
| the guests' flood | 766, 1 | 394, 0 |
| the peak: median and p99 excess | 50/100 | 52/93 |
| one ring at 27,500 a second | 35, and over 1% unanswered (not traced) | 35/63 |
| syncs of 100 ms: saves a second | not run | 1,950 |

**It is not landed.** It starves a busy project on lagging disks in the simulator (429 ms against a bar of 150), and fails the window's test behind a link, since it learns its own queue on the way down through the floor.
The next step is to keep the disks' measured lag in the target, and to learn at that floor only while no link is full.

## What is still missed

- **Recovery, and refusal within 2 s.** The first word reaches a client after its first turn, seconds into the overload. What began before that waits, by design, and is many seconds of work.
  Clients that are no gateways go on adding to it for 15 s. At four times the load that is more than their 30 s of patience can clear.
- **Floods,** for the reason above. The worst part is the labels. One user's flood gave 631 ms and 8 leaders replaced before the turns' and the door's changes, and 904 and 6 after: no gain is shown.
- **Named durations** were not reduced.

The branches `crowd-knobs`, `crowd-knobs-2` and `crowd-knobs-3` have every switch, and list the trials in `lab/trials.txt`.
