# Finite links and processors in the simulator

**Decided.** A simulated cluster can have links with a capacity and a queue (`sim/src/world/links/`), and processors that
take time (`sim/src/world/processor/`). Both are off unless a `Shape` asks for them. Fourteen trials fill them
(`sim/src/trial/congestion_table.rs`):

```sh
cargo xtask sim trials links: cores: clients: --seeds 3    # about 23 CPU-minutes
cargo xtask sim trials "bulk copy at 100" --seed 0         # tells what happens
```

**Status:** holds. The trials' figures below are of the protocol of that day.

**The problem.** On real machines behind links of 500 Mbit/s, Keel could not save 150 MB: it filled the links with its own retries
and deposed honest leaders. On a machine that was a little too small it collapsed in the same way. No test had seen either, because in the
simulator a message of any size took half a round trip, and handling it took no time.

## Links

A connection is a stream of bytes for one sender, receiver and lane, with the outbox of 64 MiB and the window of 8 MiB that a real
one has. It starts slowly, and does so again after a rest. Each primary and each site can have a limited link, with a first-in,
first-out queue of 100 ms in each direction. Votes have their own connection, but they wait in the same queue.

We considered two other models, and built neither.

- *A delay of size over bandwidth for each message, with one queue for each server.* A vote would wait behind a whole outbox, which
  is far worse than the truth. With a queue for each lane, it would not wait at all, which hides the collapse.
- *Packets that are dropped at a full queue, and a real congestion control.* That would test our copy of BBR more than Keel.

So while a queue is full, the connections take turns at it. A packet that is lost at random arrives one round trip late, holds up those
behind it, and does not shrink the window. **This is kinder than any real TCP:** there is no timeout, no handshake, and no loss at a full
queue. It cannot show what Reno or CUBIC cost. The lab's `--wan packets` is for that.

## Processors

A price for each kind of message would miss exactly the attacks that matter, in which a cheap-looking message causes much work. So
`keel_proof::Work` counts what a thread really does, and the simulator charges for that.

| work | µs | from |
|---|---|---|
| checking a signature | 27 | measured: 33 alone, 21 in sixteens |
| signing | 19 | measured |
| a hash, and each KiB of it | 0.15, 0.25 | measured: 1.0 for 4 KiB |
| an edit of the Merkle map | 3 | estimated from 15 to 18 for a save |
| encoding a KiB | 0.9 | estimated: a cold copy of 4 KiB takes 0.9, and a message is copied several times |
| a message on the network's threads, and each KiB | 5, 1.5 | estimated from TLS, TCP and copies |

Near its limit, the simulated leader's consensus thread spends 45 µs on a save of 4 KiB (74% of a core that is 8 times slower, at 2,040
a second). The real one spends 48 when saturated. The simulated ring holds 2,000 a second on those cores and not 2,400, which scales to between 16,000 and 19,200.
The real leader was estimated to fill at 14,000 to 21,000. We did not adjust the prices after seeing this. At that time a check of a vote cost 10 µs, with tables that are now deleted.

Each party has its own `Verifier`, or only the first to check a signature would pay. It never forgets, since what the real one evicts
depends on random hashing, and a seed must replay.

Not modelled: clients' processors, threads that compete for a core, reads of the disk, waking and resting, and the bound on a mailbox. Work
that checks no signature, hashes nothing and edits no map is free. The order of a mailbox is a copy of the server's.

## What the trials showed at first

One ring at f = 2, saves of 4 KiB, and a light user who adds 40 a second. The ranges are over three seeds, with the home in Tokyo, Singapore and
Miami. The leader's timers had not yet been rebuilt. A save that was still open 5 s after the load counts as unanswered, and with its wait so far.
Copies are a multiple of the least, 3f+1.

| trial | saves a second | unanswered | p99 excess, ms | the light user's | leaders replaced | copies | bar |
|---|---|---|---|---|---|---|---|
| 1,000 a second, 1 Gbit/s, 0.01% lost | 1,040 | 0 | 14–42 | 13–41 | 0 | 1.1–1.2 | met |
| the same with no limit, and 0.1% lost | 1,040 | 0 | 103–120 | 106–120 | 0 | 1.2–1.4 | met |
| with 1% lost | 1,030 | 0 | 229–264 | 222–251 | 0 | 1.2–1.4 | met |
| bulk copy, 500 Mbit/s, which allows 2,540 | 860–1,120 | 0 | 3,600–5,000 | 1,700–2,500 | 7–10 | 1.4–2.3 | missed |
| bulk copy, 100 Mbit/s, which allows 510 | 59–276 | 700–1,260 | 11,700–14,600 | 7,300–11,900 | 6–8 | 3.9–10.1 | missed |
| 300 a second, 100 Mbit/s | 340 | 0 | 42–67 | 45–68 | 0 | 1.1–1.2 | met |
| four times that | 48–66 | 12,200 | 14,700 | 14,700 | 6–7 | 12 | missed |
| a step from idle to 2,000 a second, for 2 s | 173–1,866 | 0 | 295–3,300 | 232–2,800 | 0–3 | 1.3–4.2 | met in one seed |
| the home's link falls to 100 Mbit/s and 1% lost | 590–610 | 6,100–6,400 | 12,000–12,500 | 2,100–3,000 | 3–6 | 3.4–3.7 | missed |
| 2,000 a second, slow cores | 2,040 | 0 | 19–24 | 18–23 | 0 | 1.2 | met |
| four times that | 1,070–1,650 | 60,000–74,000 | 13,800–14,700 | 4,100–10,000 | 4–6 | 1.6–3.5 | missed |
| 1,200 clients: 500 saves and 1,000 reads a second | 540 | 0 | 13–31 | 12–32 | 0 | 1.4 | missed |
| and all servers pause for 2 s | 540 | 0 | 3,900–5,300 | 4,700–6,100 | 3 | 3.1; 5.6–6.6 in the worst 5 s | missed: no recovery |
| the same at 1,600 saves a second, on slow cores | 900–970 | 7,000–11,000 | 14,500–15,200 | 18,000 | 8 | 4.4–5.3; 8.1–8.8 | missed: no recovery |

These are the collapses of the real machines. Those carried 600 to 700 saves a second at 500 Mbit/s, and deposed two leaders at a step from idle.
A small excess does it too: on the slow cores, 2,400 a second deposed two leaders, and 2,800 got fewer saves through than 2,000 did.

The copies with many clients are milder than the real run's, which had 12 besides the leader's even before its pause, and 48 after. That run spread
its saves over many rings and was short of cores. We have not checked whether that explains the difference.
