# Crowds and floods

**Decided:** a server closes no connection until its holder has a third of the table. A client asks a silent member about one save at a time. A leader does not aim for
delay that began while its window was full. A label weighs 512 bytes.
**Status:** both targets are still missed. These changes cost nothing at the peak, or in an overload by gateways or of slow disks.
**Code:** `net/src/accept/clients.rs`, `client/src/core/save/probes.rs`, `consensus/src/pool/window.rs`, `execution/src/weight.rs`.

[Credit](credit.md) left two misses untraced. Each figure below is one run on a crowded machine (load 70 to 270), in the dev profile unless it says otherwise.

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
