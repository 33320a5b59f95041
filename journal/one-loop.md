# One loop for each server

**Decided:** one thread owns a server's connections for votes and batches, and runs its main machine to completion in passes. Other threads take what may wait for a device, and help only once the loop is full.
**Status:** holds. It replaces the threads of [links, lanes and threads](links-lanes-and-threads.md) and the turns of [a stampede](a-stampede.md). **Code:** `server/src/main_loop.rs`, `machine/src/inbound/queue.rs`, `net/src/sockets/`, `net/src/session.rs`.

## The problem

At a tenth of the peak, one save ran the primaries' threads 243 times. Each message went from its socket's task through admission and a mailbox to its part's thread, and the answer through an outbox's task.
Two rounds of tuning gained nothing, since every saving was spent on more wake-ups. A model cluster whose servers were single loops, with Keel's own execution and proofs, held five times the load.
Putting tokio's tasks on one thread had been tried, and did not hold twice the load.

The model had no guards. Most of the work was to keep each of them without the semaphores and tasks that they were made of.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Where does a primary's reads part run? | On its own thread, woken after the loop has read and after it has polled. | On the loop: its first cold read, a full prefetcher or a full write queue would stall every vote. Lending the machine to a thread only for risky inputs: a poll can read content too, so nearly every input is risky. Neither was built. The thread costs about a tenth of a primary, work included. |
| And the chunks part? | Its own thread. | It hashes every uploaded byte, and its index has no read that does not block. |
| Handshakes and dialling? | Tasks on one tokio thread, which hand the socket and the TLS session over. | A second copy of name look-ups, racing addresses and the limits on handshakes, for work that is off the critical path. A dialled link keeps a sleeping task, which redials, pads and closes it when idle. |
| Bulk content? | Side threads that run the same `Sockets` as the loop. | The first stripe used to share the votes' threads. Many slow downloads never widen their links, so all of them would have been encrypted on the loop. |
| A message that finds no room? | The inbox gives it back. Its connection waits in one line for each account and lane, and only the first is tried again. | A timer for each connection: with doubling pauses, whoever succeeded last tries soonest, so a flood's connections would beat a newcomer's. |
| Signatures on other threads? | The message takes its place in the queue at once, and holds up its own line until the checkers drop their shares of it. | Queueing it after the check: parallel checkers would reorder a client's saves and a leader's blocks. |
| Timers finer than mio's millisecond? | `ppoll` on the epoll descriptor. | A timerfd costs a call for each change of deadline. |

Memory for arriving frames is the one guard whose order changed. Semaphores served waiters first come, first served. Now each waiter tries again after a quarter of its wait so far. A line would deadlock there, since the
frame that holds an overdraft may stand behind one that needs it. The budgets and passes are the same.

A full pool of a part's queue had the same weakness, so a group with under 256 KiB queued may now go over it by an eighth.

## What each step gained

Waits are the median/p99 excess of small saves, in ms. "Old" is 59e05953 with the mended measure. "Light" is a twentieth of the peak.

These are single runs on a crowded machine, and only steered the work:

| build | light: servers' cores; runs of threads a second; wait | 0.4 of the peak on 8 cores |
|---|---|---|
| old | 6.1 to 9.8 cores | not run; 37/88 at 0.137 |
| the loop alone, with the old spacings | 5.2; 35,000; 4.1/16 | 222/663 |
| with the tick, and the same day's changes to consensus, the map and fresh reads | 4.5; 22,000; 7.0/16 | 48/89 |
| with turns that do not allocate | | 50/97: no gain that one run could show |

So the tick buys its capacity with about 3 ms at light load, there.

On an idle machine of 32 cores, with the loop and the tick, three runs each in turn:

| | old | new |
|---|---|---|
| light: median | 9.4, 5.1, 4.7 | 5.7, 6.1, 5.4 |
| light: servers' cores | 7.7, 7.7, 7.2 | 3.9, 4.0, 3.8 |
| the peak on 16 cores: median | 386, 177, 171 | 83, 166, 83 |

On such a machine, with everything in this entry, one run each. The floods ran beside a quiet day, for 12 to 26 s:

| | old | new | p99 of plain reads: old, new | leaders replaced: old, new |
|---|---|---|---|---|
| flood by a user | 16/468 | 12/280 | 212, 82 | 0, 0 |
| by guests | 23/678 | 22/757 | 295, 82 | 2, **5** |
| by a stranger | 9.8/32 | 10.5/34 | 73, 76 | 0, 0 |
| by a member | 32/92 | 35/101 | 73, 75 | 2, 2 |
| by a secondary | 4.8/8.4 | 5.9/12 | 72, 73 | 0, 0 |
| 12,000 separate clients, a fifth of the peak, 8 s | 19; over 1% unanswered | 18; over 1% unanswered | | 0, 0 |
| 1,000 processes | not run | 8.7/130, on 22 cores | | |
| the peak on 16 cores | not run | 72/146 | | |

Every run kept its promises. Nobody has traced the guests' replaced leaders, or the unanswered operations of the separate clients.
At the peak the servers use 15 of their 16 cores, and each stage of a save waits for one. The loops of primaries take 4.6, their other threads 5.0, and secondaries 5.5.
The gain of moving connections to helpers has not been timed by itself.

## The whole, on an idle machine

Three runs of each build, in turn, on 32 cores of an AMD EPYC. The old build is `740aee4a`. This is `a77bd349`, which has the loop, the tick and fresh reads at the member:

| | old | new | bar | |
|---|---|---|---|---|
| a twentieth of the peak: median excess, ms | 9.4, 5.1, 4.7 | 5.7, 6.1, 5.4 | no longer | missed |
| the same: servers' cores | 7.7, 7.7, 7.2 | 3.9, 4.0, 3.8 | half | missed, narrowly |
| the same with 32 primaries: servers' cores | 12.0, 10.7, 11.3 | 6.9, 6.7, 7.2 | 0.4 times | missed |
| the peak, with the servers on 16 cores: median excess, ms | 386, 177, 171 | 83, 166, 83 | 25 | missed |
| the same: worst p99 excess, ms | 11,308, 453, 535 | 194, 2,270, 398 | 75 | missed |

An hour later, at `d1ffb8b2`:

| | old | new |
|---|---|---|
| the share of the peak held on 8 cores | 0.137, 0.109, 0.109 | 0.345, 0.274, 0.274 |
| the peak: median/worst p99 excess, ms | failed, 334/9,391, 191/456 | 737/8,747, 262/8,809, 76/208 |
| a twentieth: median excess, ms | 4.7, 5.2, 4.8 | 5.8, 5.8, 5.4 |
| a twentieth: cores with 8/32 primaries | 7.5/11.7, 8.4/12.9, 7.7/11.6 | 4.2/7.6, 4.2/7.7, 4.0/7.0 |
| one ring, saves a second | 20,806, 18,113, 20,806 | 15,768, 20,806, 20,806 |
| 1,000 processes, at `e5e356e5`: p99 excess, ms | failed three times | 72, failed, 61 |

- **The work on one busy ring shows no gain here.** Nor does the peak, whose runs differ far more than the builds do. The two new commits were never timed against each other, so a loss between them is not ruled out.
- **The failed runs' output was not kept,** so their causes are unknown. Three more runs of 1,000 processes, on another machine, kept every promise, with a p99 of 43 to 48 ms.
- Three more runs of the peak there gave 116/862, 53/176 and 43/97 for all saves. In the first, 926 of the slowest saves' 1,138 ms were in the client or the leader's intake. Look there next.

## Wrong guesses

- **That a full loop should always lengthen the tick.** One user's flood of fresh reads filled each primary's loop, blocks were spaced by 40 ms, and a quiet day's saves went from 17/39 ms to 50/99. A tick saves nothing of what each
  client's message costs. On a primary that time no longer counts, and clients' part of a pass shrinks with the tick.
- **That a thread should check whatever few signatures it has read.** A helper with one busy connection read under 32 in every pass, so it checked them all itself while the checkers slept. A full thread now passes all of them on.
- **That this was what held one ring at 16,000 saves a second.** It was still 15,000 afterwards, on a crowded machine. A quarter of the leader's loop was checking signatures again: the verifier's cache evicted new entries first, so a check was forgotten while its request queued.
- **That connections could leave the loop at the first sign of load.** At 60% of a core over 100 ms, a burst spread each primary's connections over four helpers for good: 20,000 more wake-ups a second at 0.7 of the peak, with cores already short.
  It now takes 75% over 250 ms, connections move together to one helper, and they return when the loop has room.
- **That shorter scheduler slices would get a sync a core sooner.** With 100 µs for the log's thread, and then also 1 ms for the loop, 0.4 of the peak on 8 crowded cores gave 55/118 and 39/85 ms, against 37/78 without. One run each. Dropped.
- **That the fair queues were cheap.** Making and dropping tree nodes for each message was 4 to 5% of a server. `Rota` has the same order and reuses its memory.

## Not built

**Heartbeats still wake their receiver.** To stop that they need a connection of their own, outside the loop's poll, and the machine needs each one's true time of arrival, since it times round trips by them.
They are 70 of an idle primary's 200 passes a second. Empty blocks, and the lab's delay line, make the rest.

What is left in the profile is flat. At 0.4 of the peak, a primary spends 9% in socket calls, 4% in TLS, 4% in framing and decoding, and 4% in admission and queues. Each step costs two to four times what it does with warm caches.

## One pass, step by step

Waking a thread costs more than handling a message. So one thread, the **loop**, owns the connections for votes and batches. It runs `consensus` on a primary, and `reads` on a secondary (`server/src/main_loop.rs`). Each **pass** runs to completion:

1. It handles what has finished elsewhere, such as a sync, and sends the votes which that has released.
2. It reads every socket that is ready, votes first, and admits each message to its part's queue.
3. It checks the users' signatures as one batch.
4. It hands the machine its messages, and polls it once.
5. It writes once to each connection that has frames.

Passes begin at least one **tick** apart. That is zero on an idle server, and grows to a few milliseconds as the loop fills (`machine/src/tick.rs`).

Other threads run a primary's `reads` and `chunks` parts, the disk, handshakes, bulk content and heavy blocks. One more shrinks the caches to keep within `memory_bytes`.
