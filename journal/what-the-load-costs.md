# What the load costs, and what hedging costs

**Decided:** a late read is sent again only from a budget, and the client allocates less for each operation.
**Status:** the budget is superseded by [bounding a read](bounding-a-read.md). **Code:** `machine/src/flow/hedges.rs`.

**The problem.** With the cluster and the load of `peak.toml` on one machine of 32 cores, the load's process took 8.7
of them: 134 µs for each of 65,000 operations a second. Signatures were 1.9 cores, the kernel 1.5, BLAKE3 1.0, the
allocator 0.9 and copies 0.7. And once the machine was short of processor time, the primaries' sending rose from
400 to 1,450 MB/s, and everything collapsed.

Every run below shared its machine with other work, at a load average of 170 to 310. So versions ran side by side,
once each, and even so the figures show only a direction. None has been repeated on a quiet machine.

## Hedging under overload

We found two ways in which late reads made more work.

- **Every late read was sent again.** Now a hedge is paid for: 16 reads earn one, and 64 can be saved up. Leaving a
  server that has said nothing for 150 ms is free, so a dead one is left by all its reads at once. So is leaving any
  server a second after it was due. Both times double for each server that the read has found late.
- **Late secondaries were passed over**, which sent their site's reads to its primary. We missed this at first, and
  saw it in the bytes: with the budget in place, primaries still sent three times what secondaries did. Now lateness
  counts against a server only if another then answers in time.

| `peak.toml --load 0.2`, MB/s sent | primaries | secondaries |
|---|---|---|
| the budget alone | 203 | 81 |
| and the second rule | 178 | 91 |

The primaries still send the most on a machine this starved, where whole processes are silent for longer than 150 ms.

The price: a server that answers some reads and drops the others can use up the budget, and then hold a read
for a second. Such a server [now loses its place](reading-past-bad-caches.md).

With `quiet.toml` and `bad-caches.toml` no read failed. The worst site's p99 was 176 to 185 ms in the four 5 s windows
after the first of each fault, and 370 and 249 ms in those two. Before any fault it was 389 ms.

## The cost of an operation

The profile is flat. Its hottest spots outside the cryptography are first touches of newly allocated memory, so we
removed allocations:

- A history line is made on the lab's own thread. Its strings used to be freed on the writer's.
- A job is boxed, so the runtime no longer copies its state at each stage.
- A proof's nodes decode into one buffer, and a small value is hashed from the stack.
- A certificate equal to the ring's last is accepted without being encoded and hashed again.

| the load's cores, side by side | before | after |
|---|---|---|
| `--load 0.2` | 1.08 | 0.84 |
| `--load 0.08` | 0.67 | 0.64 |
| `--load 0.2`, with batched signatures and the second rule too | 1.17 | 1.00 |

That is well short of the third that we wanted to save.

## Tried, and not kept

| guess | result |
|---|---|
| mimalloc is slow here | glibc's allocator was worse: 1.09 cores against 0.84 |
| overflow checks slow the curve arithmetic | 41 µs a signature with them, 40 without |
| one optimisation pass over the whole program would help | 0.66 cores against 0.64, after 14 minutes of processor time to build |
| a busy lab should wake once a millisecond | 1.56 cores against 1.52, then 1.11 against 1.24. A starved thread gathers its work anyway, so this needs a quiet machine |

Five signatures take 139 µs together and 195 µs apart. We had expected half.

Two runs one after the other cannot be compared at all. One gave 116 µs an operation, and the next, with less work
to do, 193 µs: the first was starved, so it woke less often and saw fewer certificates.

The lab still hashes content that the client has just hashed. Taking the hash from the answer would save that, but
the history would then repeat the client's word instead of checking it.
