# Work that fills the machine

**Decided:** a secondary hashes once for each push, proves a read under a header that the reader has already checked, and runs on fewer threads.
**Status:** holds, but the tables for checking signatures are deleted, and an answer now leaves out what the reader holds. **Code:** `execution/src/lib.rs`, `reads/src/serve/recent.rs`.

**The problem.** On one machine of 32 cores, `peak.toml` took about 25: clients 7.7, primaries 9.8, secondaries 7.8.
Everything queued. We set out to halve the cost of the clients, the secondaries and the links. **We did not.** Each change
below takes a twentieth to a tenth off its part. At peak the total stays near 26 cores, and the gain shows as shorter waits.

## How to measure it

The cost is elastic. At 15% of the load a cluster takes 9 cores, at 30% it takes 16, and at 100% it takes 26. Time that is
freed goes into smaller batches and more wake-ups. So a saturated run's cores say little, and we used two gauges.

- **Side by side:** three clusters at once on one crowded machine, each at `--load 0.15` or `0.2`. Where a variant does
  not touch a role, that role's cores agree within about 4%. The waits are the machine's.
- **At peak:** one run after another on a machine that does nothing else, judged by waits.

```sh
keel-lab run lab/workloads/peak.toml --load 0.15 --set duration_s=8 --set warmup_s=6 --set files=10000 --remove-data
keel-lab run lab/workloads/peak.toml --set duration_s=8 --set warmup_s=4 --set files=40000 --remove-data
```

Each figure is a single run. The variants were switches in one build, which we did not keep.

## What we kept

| change | side by side | cores without | with |
|---|---|---|---|
| tables for the voting keys (`f57cc30`) | clients, secondaries | 2.04, 2.70 | 1.86, 2.54 |
| a header that is checked already (`0d9b80e`), and one hashing a push (`a0c3494`) | clients, secondaries | 2.10, 2.67 | 1.86, 2.54 |
| a secondary's tree on its network thread (`9b0dcbe`) | secondaries | 2.93 | 2.61 |

**Tables.** Nearly every signature that a reader checks is by one of a few voting keys. With a table of a key's multiples, a
check is 64 additions: 21 µs in place of 41 alone, and 19 in place of 29 in a quorum. We expected 11. The curve library shows
only its plain additions, not the vectorised ones. A table takes 640 KiB, so the load's forty labs hold 250 MB more. The
short cut can only say yes, and all else goes to the ordinary check, so the rule is still ZIP-215.
**The tables have since been deleted:** 9% of a client's time is not worth curve arithmetic that nobody else has reviewed.

**The header that a link has seen.** The plain way to show readers fewer certificates is to push less often, which delays every
save's spread. Instead a secondary proves a read under the header that it last showed that link, for up to 250 ms, provided the
newest header gives the same answer. The price is a second lookup, and that an answer may call itself 250 ms older than it is.

**One hashing a push.** [We had left this](the-servers-cpu.md), because the map numbers its nodes block by block. Numbering
and hashing are now apart, so the roots are the same. A block that looks back at the state before it, as upkeep does, still
begins with a hashed one. In a starved run it gained nothing, presumably because a push is then a single large block.

**A cache that fits in memory stays there** (`630ff19`). Three quarters of even a small cache used to be on disk. The threads
that wrote it fell from 0.45 cores to 0.04 at peak. A secondary's default memory is now 1 GiB; at peak it uses 250 MB.
Its checkpoints still sync, once for each ring in 10 to 20 s.

**Fewer threads.** At 30% of the load the cluster switched threads 230,000 times a second, a third of them in the primaries'
networks. A secondary's one part now takes turns with its network, which also means that a slow read of its disk holds up
its sockets. `one-cache.toml`'s 25,000 reads a second take 0.61 of that one core, and wait 0.9 ms at the median and 2.0 at p99.

A primary has two network threads in place of three (`ee99cde`). One alone was cheaper side by side, 3.75 cores against 4.92,
but saves then waited 209 ms over the network in place of 79, and a flood would have had no slack. With `one-ring.toml --load 3`,
two gave an excess of 23 at the median and 40 at p99 on 8.3 cores, and three gave 27 and 50 on 9.0.

## At peak

In the order in which they ran. The machine grew faster as they went, and its host held back the first three. All have the
cache in memory. "Shared" is three threads for a site's five labs, which we did not keep.

| variant | saves' excess: median, p99, worst | reads: median, p99 | load late: p99 | cores: clients, primaries, secondaries |
|---|---|---|---|---|
| none of the other changes | 195, 375, 496 | 20, 127 | 27 | 7.6, 10.2, 7.4 |
| all, shared | 109, 1,192, 1,395 | 12, 652 | 138 | 7.5, 10.8, 7.1 |
| the same with one network thread | 103, 263, 388 | 9.4, 92 | 15 | 7.8, 10.0, 7.4 |
| shared, the reads part on its own thread | 105, 516, 646 | 12, 360 | 112 | 7.4, 10.5, 8.0 |
| **all** | 87, 185, 266 | 9.7, 72 | 9 | 8.4, 10.8, 7.3 |
| shared, every rest doubled, and labs resting 1 ms | 61, 124, 146 | 7.4, 58 | 12 | 7.7, 11.2, 7.8 |
| none of the other changes | 108, 271, 314 | 13, 96 | 15 | 8.5, 10.4, 7.9 |
| all, shared | 71, 231, 316 | 8.0, 133 | 35 | 7.7, 11.2, 7.6 |
| shared, the reads part on its own thread | 74, 167, 214 | 9.0, 66 | 19 | 7.6, 10.8, 8.3 |
| all, shared, `--data /dev/shm/keel` | 35, 64, 71 | 5.6, 28 | 7 | 8.1, 11.8, 8.0 |
| all, two threads a site | 54, 154, 218 | 6.6, 92 | 25 | 7.2, 11.4, 7.7 |

Of the longer rests we kept the secondary's, 1 ms, since its tree no longer rests for as long. A primary's would cost saves time
on machines that are not crowded, and one run is too little to pay that for.

**The largest effect is the disk's.** With the data in memory, waits halve, those of reads too, though few reads touch a disk.
The primaries' folders hold nearly 7 GB after such a run. We have not found by what path that delays the rest.

## Tried, and not kept

| guess | result |
|---|---|
| A site's labs should share threads (the commit "Let a site's labs share threads on a crowded machine") | One thread a site took a quarter off the clients at a low load, and three took a tenth off at peak. But the load ran later in most runs, as the table shows. A load that is late spoils what it measures. |
| Allocation is slow because mimalloc hands out cold memory | jemalloc: 9.25 cores in all, and 9.10 with huge pages, against 9.20. |
| A busy network thread should only poll, and ring the lab's alarms itself | 3.71 cores against 3.75 on primaries, and 2.86 against 2.79 on secondaries. |
| Pushing every 40 ms in place of 20 | Nothing that we could tell from noise, and fresh reads have no time to spare. |
| Overflow checks slow the tables' additions | 19.4 µs a batch signature with them, 18.5 without, and the ordinary check varied by more. |
| Secondaries should yield to primaries (`nice 10`) | Their readers turned to the primaries, which then sent 790 MB/s in place of 480. |

## What is left

No function is over a ninth of any profile. Signatures are 18% of a client, 10% of a secondary and 30% of a primary's network
threads, where they are users' and no table helps. A certificate is about an eighth of a read's bytes, and could be left out
when the client names it; we put that at 2% of the whole, for one more kind of reply.
