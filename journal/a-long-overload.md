# A long overload

**Decided:** a pacer takes its first rate from what the padding of new connections showed, and on a narrow link grows no faster than bytes are
delivered. A client keeps its window when the leader changes, and a new leader with a long queue asks for no more requests. A member that has just complained of a leader prefers other servers in all its rings.
**Status:** holds for links and disks. [Processors shared by many rings](#what-still-collapses) collapsed until servers shed their backlog: see [G4](bugs/G4.md) and [G5](bugs/G5.md).
**Code:** `crates/consensus/src/pool/pacer.rs`, `crates/net/src/tcp_info.rs`, `crates/consensus/src/pacemaker/next_leader.rs`.

## The problem

On separate machines, 2.7 times what 100 Mbit/s holds replaced 14 leaders in 48 s, and at 40 Mbit/s the ring never settled. The simulator's trials had
lasted 10 s, ramped up, and used no link under 100 Mbit/s. Trials of 45 s that start from idle showed it (`cargo xtask sim trials long:`).
We printed each link's queue and its bytes by kind of message, five times a second, and found three causes.

1. **Every server overshot its link the first time that it led.** Its pacer started at 100 Mbit/s, and doubled before TCP's first feedback came, 170 ms later.
   Behind 40 Mbit/s that left a queue of 360 to 640 ms, in front of the guaranteed requests. The members allow 220 ms until they have heard that the leader is busy.
2. **A new leader reset every client's window to its first width.** All clients then sent their backlog within 200 ms: 340 Mbit/s to the leader and to
   each witness, on links of 40. Proposals and votes waited behind it for 800 ms.
3. **The first block after an idle spell found all earlier bytes newly delivered,** the padding included, because only a write takes a sample. With the stale
   queue that padding leaves on a narrow link, the pacer could "drain" to a rate far above the link's. We found this by reading the code, since the simulator reports bytes as they arrive.

**Our first guess was the least of the causes.** We had blamed the new leader for asking the members for all their requests. That came to 20 to 60 Mbit/s for 400 ms, an eighth of the
clients' burst, and at first we left it. It mattered once a client's first window had grown to 4,096. After a pause of the leader at 40 Mbit/s, one seed then replaced a leader every second. So a leader with 256 requests queued
now asks for no more. Five seeds of six keep the first successor, and the sixth replaces one more leader.

## The first rate

Each figure is of three seeds in the simulator, with the clients' windows already kept. The overloads last 4 s. The step is from idle to 2,000 saves a second on unlimited links.

| | leaders replaced at 40 Mbit/s | at 100 Mbit/s, besides one that is paused | the step's p99 excess, ms |
|---|---|---|---|
| 100 Mbit/s, growing at once | 3, 3, 4 | 0, 1, 0 | 279, 270, 214 |
| at most three times the best delivered, on every link | 3, 4, 3 | 0, 0, 0 | 361, 380, 311 |
| the same, growing more slowly as the queue nears 15 ms | 3, 4, 3 | 0, 0, 0 | 361, 380, 311 |
| **from the padding; on a narrow link at most 1.4 to 1.5 times the best** | 0, 0, 0 | 0, 0, 0 | 234, 236, 124 |
| the same, at most twice the best | 0, 0, 0 | 0, 1, 0 | 234, 236, 124 |

The losing forms were a few lines each, and were not committed. No fixed first rate suits both columns, so the server has to know its link beforehand.
It already sends a burst of 768 KiB on each new connection. This is what `ss -tin` showed after that burst under `--wan packets`, at three primaries:

| link, Mbit/s | each primary's highest delivery rate, Mbit/s | the round trip over its least, ms |
|---|---|---|
| 40 | 19 to 21 | mostly 40 to 150 |
| 100 | 35 to 48 | 1 to 104, and over 15 on at least three paths |
| 1,000 | 75 to 135 | under 5 |

So the queue tells a narrow link from a fast one, and the rate is a safe start. A lying peer can raise the rate with early acknowledgements, so the first rate is at most 200 Mbit/s.
The simulator does not send the padding. It computes what the burst would show on an idle link.

| 45 s at four times the load that is held, three seeds | before: saves a second; leaders replaced | after |
|---|---|---|
| 100 Mbit/s | 377 to 379; none | 377 to 380; none |
| 40 Mbit/s | 75, 84, 140; 20, 20, 3 | 143 to 145; none |
| 40 Mbit/s at f = 1 | 273, 137, 271; 0, 13, 0 | 269 to 274; none |
| disks of 4 MiB/s, which hold about 430 | 302, 385, 422; none | 342, 362, 437; none |

Nothing here was aimed at disks, so that row's difference is chance. On such slow disks the window for heavy users leaves up to a fifth of the disk unused.

Real packets, on a machine with a load average near 100, gave less. At 40 Mbit/s a step to 600 saves a second held 136 a second and lost no packet in one run, and replaced two
leaders in another. With the leader paused as well, the ring changed its view 7 times by the end, against 12 times before. Members measured a second of lag of their own in that run.

## Headroom that was never given up

With the new first rate, one seed of the bulk copy at 500 Mbit/s fell from 2,054 to 1,593 saves a second. The flaw was older. The rate had grown to five times the load, 1,800 Mbit/s, and so was never half in use, and
the pacer ignored a queue of 100 ms for 7 s. Now a queue of 30 ms counts whenever a fast link carries half of its best. The three seeds give 2,124 to 2,139 saves a second, and a light user's p99 excess is 48 to 53 ms, from 51 to 428.

## Liars that swap their rings

A leader that fills its own link is deposed after 2.7 s, for saying "busy" with little work. Its accomplice then got a fresh 2.5 s in the same ring, though it had just lost its own rings
for the same reason. We tried two liars that lead two rings each, in the simulator.

| | liars out of all four rings after | p99 wait from 3 s on, ms |
|---|---|---|
| each ring on its own | 3.9, 5.7, 5.7, 5.6 s | 966, 951, 749, 889 |
| a server deposed for neglect is banned in all rings, and gets no larger slack (not committed) | the same: the rings change their views at the same moment | |
| **a server that we have complained of is chosen last for 10 s** | 2.8, 5.8, 2.8, 2.8 s | 326, 950, 317, 325 |

We did not let a complaint in one ring depose a leader in its others. One hiccup would then move all of an honest server's rings.

## What still collapses

**Processors that many rings share.** With eight primaries confined to three busy cores and 17 rings, goodput fell to a fifth of the load or less, and leaders were replaced throughout. A leader had 150 blocks in
flight after 20 s without a certificate, and still did not say that it was busy, because its ring's window was not full. Each ring's window holds 256 saves or more, and shrinks only when it is full. So 17 rings
let in over 4,000 saves, and the guaranteed shares let in about 900 more. We thought that one window has to cover all of a server's rings, as the pacer does, but [a second try](#short-of-cores-a-second-try) speaks against that.

We tried shrinking a window for any late block while f+1 members report a delay of 400 ms, and did not commit it. In one pair of runs on a crowded machine, one member counted 29 leaders replaced
against 48, and goodput was no better. That is no cure, and may be noise.

The simulator does not show this. `cargo xtask sim trials "four times that in 14 rings"` answered 727 saves a second of 2,040, and replaced no leader, in the one seed that we ran. Its workers, network threads and
other parts each have cores of their own, where a starved server's threads take turns.

### Short of cores: a second try

We ran `peak-updates.toml` with `--any-core`, and after the preload held the eight primaries to three or four cores with `taskset`. The clients and secondaries had four or five other cores.
Four cores held about 1,450 saves a second. The machine was crowded, so only the two runs of a pair, which ran side by side, can be compared.

**Where the time goes.** In the collapse the network's threads took 51 to 60% of the primaries' time, the consensus thread 23 to 31%, and the workers that execute large blocks 2 to 4%. At 1.4 times the load that six cores hold, with the changes below, those were
44, 29 and 10%. No function of Keel's stood out, and signature checks were a small part. The largest single cost was the kernel's clearing of new pages, at about a tenth. The network's share includes the lab's simulated wide area.
In one primary's count of a second's messages, beside 50 to 80 proposals there were 400 to 1,100 saves from clients, 250 to 5,000 offers, 300 to 500 forwards and relays, and 400 to 1,000 requests to attest, though the load has only about 320 fresh reads.
A member's own lag added 300 to 1,700 ms to a save, and the measured delay stood at its cap of 1 s.

We tried these changes, as switches. The servers' are in the commit "Try longer spacing and narrower windows on a server that is short of cores, as switches", and the clients' were one line each.

- **Spacing.** A lagging leader spaces its blocks by its usual lag for each ring that has saves, up to a quarter of the delay that f+1 members report, even when it has a queue.
- **Windows.** While the usual lag is over 5 ms, any late block shrinks the window. Windows start at 1 MiB, and never fall below 512 KiB.
- **Clients.** A client's window narrows at the first retry, and down to 2 saves. A busy leader's save stops at f witnesses. A save is not sent in the second half of its timeout.

| cores; load, saves a second; 40 to 45 s | as it is: saves a second; leaders replaced | changed | then |
|---|---|---|---|
| 3; 4,000 | 354; 69 | windows that fall to 128 KiB, smaller guaranteed shares, and clients | 205; 65 |
| 3; 3,500 | 612; 78 | spacing, and the last of the clients' changes | 507; 78 |
| 3; 1,000 and then 4,000 | 590; 69 | all three | 529; 20 |
| 4; 4,000 | 1,059; 57 | all three | 811; 30 |
| 4; 4,000 | 866; 60 | the threads for the network, reads and chunks at nice 5 | 1,410; 38 |
| 4; 4,000 | 348; 52 | the same | 704; 80 |
| 4; 4,000 | 851; 60 | the same | 1,195; 58 |

**None is a cure, and we kept none.** Together the three changes save half of the leaders or more, but not the goodput. One run with all three did hold 1,600 saves a second on three cores for its last 20 s, with no unchanged run beside it. What we learnt:

- **Narrow windows alone make it worse.** A leader had 26 blocks in flight that held 24 saves, and a block costs the members much the same whatever it holds. The spacing does not prevent that: it stops at 40 ms, is 3 ms while there is a queue, and
  counts busy rings by their certified saves, so it shortens as goodput falls.
- **The lag does not come from the blocks in flight.** With all three changes, one ring's window fell from 258 saves to 42, and its blocks still took 600 to 700 ms, from 240. So we no longer expect one window for all of a server's rings to be enough.
- **The threads' shares look like the place to go on.** The consensus thread gets no more of a core than each of three network threads, which go on reading clients' saves, offers and reads. Giving it priority
  raised goodput by 40 to 100% in three pairs of three. But goodput still fell within 40 s, as many leaders were replaced, and it added nothing to the other three changes. It lets one primary's
  consensus thread go before another's network threads too, which separate machines would not. Reading less from clients while the server lags is not tried.

**A save that timed out did not say why.** A member's "the leader is busy" was left out of the error, and a save that never left its client's window reported that every member had timed out. That is one reason why
so few saves seemed to be told "busy". Both errors now name the members that said so (`client/src/core/save/update.rs`, `queued.rs`). They still come only at the timeout.
