# The servers' CPU

**Decided:** signatures are checked in batches, and a busy thread rests briefly so that nobody has to wake it.
**Status:** the batches hold. The threads and their rests have changed since, first in [work that fills the machine](work-that-fills-the-machine.md). **Code:** `proof/src/crypto/batch_verify.rs`, `server/`.

With the load and all 24 servers on one 32-core machine, `peak.toml` took 29 cores, and saves queued for CPU:
their median excess was 60 ms. The servers took 20: network threads 8.9, trees 5.5, rings 3.3, the store 1.3,
the lab's alarms 0.6. The profile is flat. Only the kernel (mostly waking threads) and Ed25519 stand out.

Every figure below is from a machine with a load average of 100 to 300. So each variant ran at the same time as
its rival, or in turns with it, and is judged by CPU.

## A cluster is a poor gauge of its own cost

We guessed that a short run at a fifth of the load would show each gain. It did not. One such run took 10.6 cores
in the servers, over half of what the full load takes: most of the cost follows the number of batches, rounds and
wake-ups, not of requests. And a cluster that is short of CPU makes fewer, larger batches by itself. The old and the
new code, side by side at `--load 0.15`, took 5.9 and 6.1 cores, and their saves' median excess was 179 and 149 ms.
That says nothing about a quiet machine. **The gains below are measured on the parts alone.**

## Signatures, checked together

Microseconds for each signature, with `ed25519-zebra`:

| checked together | alone | 2 | 3 | 5 | 8 | 16 |
|---|---|---|---|---|---|---|
| AVX2 | 41 | 37 | 32 | 28 | 26 | 24 |
| AVX-512 IFMA | 40 | 35 | 30 | 26 | 24 | 22 |

A quorum, a fresh read's attestations, and a proposal's requests in sixteens, are now checked together, less those
that the verifier remembers. The weights come from a hash of all that is checked, so a seed still replays. When the
check fails, whoever needs to name the liar checks each.

We expected much from the IFMA backend. It gives under a tenth, for a compiler flag in every build, so it is off.

## Resting instead of being woken

A network thread that runs out of work twice within a cycle now sleeps to the cycle's end: 250 µs on a primary,
500 µs on a secondary. Nobody has to wake it, and frames gather into fewer writes. A quiet thread never rests.
Echoes for 4 s, with the load's own CPU included (`cargo run -p keel-net --example echo -- RATE 15 4 CYCLE`):

| cycle | CPU at 10,000/s | late by | CPU at 30,000/s | late by | late by, at 200/s |
|---|---|---|---|---|---|
| none | 2.7 s | 1.0 ms | 2.5 s | 0.9 ms | 1.1 ms |
| 250 µs | 1.9 s | 1.2 ms | 2.0 s | 1.0 ms | 1.1 ms |
| 500 µs | 1.6 s | 1.4 ms | 2.5 s | 1.5 ms | 1.1 ms |

These are single runs, and noisy: a second set gave savings of 2 to 18% at 250 µs. The lab's delay line now ticks
every 500 µs instead of 250, which halves the most that its thread can wake. A round trip through it is 1.1 ms
late at the median, where it was 0.7 on a calmer machine.

Two network threads in place of a primary's three saved a further tenth in the echo. We kept three, as slack for
floods and large files. [Later](work-that-fills-the-machine.md) we went to two.

## The map

An open node held each entry as a counted slice of the old node, and we blamed those counts. It now copies the
node into one buffer. `map_speed 20000` fell from 23.8 to 22.2 µs an update in batches of ten, and stayed at 41 in
batches of one. Hashing is 27% of that program, and nothing else is over 5%.

## What we left

- **The delay line as a plain queue**, with no channel or semaphore. We built it, and the echo could not tell the
  two apart.
- **Hashing a push's map once, at its end.** A secondary would no longer check each block's root, and nodes are
  numbered block by block. It was [built later](work-that-fills-the-machine.md).
- **Remembering hot chunks.** The store does already.
- **Polling only the rings that changed.** The whole poll is about 3% of a tree's thread.
- **Hedged pulls.** A secondary asks the next member when a chunk is 80 ms late, with no budget. In a starved run at a
  fifth of the load, primaries sent 128 MB/s of chunks, against 104 MB/s of everything in a healthy one. So overload
  seems to feed itself here. A budget must not slow the way round a parent that withholds, and is not built.
