# More saves from each core

**Decided:** heavy blocks are executed on worker threads. Whatever a connection delivers without a pause is treated together: a client's signatures
are checked in one equation, and a server's votes take one turn. The answers for one connection and block share a reply. No signature's format changed.
**Status:** holds. **Code:** `consensus/src/replica/offload.rs`, `machine/src/job.rs`, `server/src/{workers,intake}.rs`, `net/src/accept/reader.rs`, `wire/src/outcomes.rs`.

## The problem

One ring held 10,000 to 15,000 saves a second, about what etcd holds. We wanted 25,000 on four cores, and `peak.toml` on 6 cores of primaries in place of 13.

We took profiles with `perf record -e cpu-clock -g` on a crowded machine, where shares hold better than times. This is the leader of `one-ring.toml` at
10,000 saves a second, on `02c861d`:

| threads | cores | where the time went |
|---|---|---|
| the network's two | 1.32 | 46% checking users' signatures, one at a time; 15% writing proposals and answers |
| the ring's one | 0.75 | 41% executing and hashing the block; 15% taking in requests; 7% ending them and building answers; 16% encoding, sending and queueing writes |

So two limits stood close together, and lifting either alone would have gained little. At peak the profile is flat. Only signatures and the kernel's
work for each small write and each wake-up stand out.

## Executing on other threads

| option | why not, or why |
|---|---|
| One machine for each ring | The rings share a log, a signer and a keyring, which would all need locks. One busy ring would gain nothing. |
| Execute a proposal ahead on the network's thread, and remember the result, as for signatures | It needs no new input. But votes would wait behind blocks on those threads, a liar's proposals would run before PBFT had judged them, and the leader would gain nothing. |
| Within a poll, execute all rings' ready blocks side by side, and wait for them | The simplest. But votes wait for the slowest block, and one busy ring gains nothing. |
| **A job: an action that carries a pure function, whose result comes back as an input** | Rings run side by side, a leader takes in the next block's requests while the last is executed, and no vote waits. |

Only the last was built. The simulator runs a job at once and delivers its result later, by the job's counted work or at random, so a seed still replays.
A quarter of the storms give every block to a worker, since few of their blocks are heavy.

- **Light blocks stay on the ring's thread.** A job costs two wake-ups, and at peak a block has about seven saves. The line is at about 20 saves of 4 KiB.
- **A member's job takes the block's waiting descendants too.** A leader's blocks grow by themselves when it is behind. A member's do not, so with one block
  a job it would have had no way to catch up.
- **Anything can happen during a job.** The view can change, or a copy can replace the state. `on_drafted` and `on_checked` therefore judge the result again, and
  a result that was built on a replaced state is thrown away, even if the header is the same: the old state's nodes may be gone.
- **A block may now have 150 saves of 4 KiB, and not 86,** since it no longer holds up other rings. We first let a full block be followed at once. A test of
  fairness failed: two costly requests then filled the window before any other user's had arrived. So a full block is followed after 3 ms, however many rings are busy.

## Signatures

Microseconds for each signature with `ed25519-zebra`, on one Xeon. Each figure is the best of 400, and two runs are shown where they differ by over a tenth.

| build of the curve library | alone | 4 of one key | 32 of 32 keys | 32 of 2 keys |
|---|---|---|---|---|
| with overflow checks, as it was | 44 | 24, 21 | 25, 30 | 12, 14 |
| **without, in one unit** | 38, 50 | 21 | 23 | 11 |
| the same, with the AVX-512 back end chosen at run time | 36 | 19 | 21 | 10 |
| the same, with `-C target-cpu=native` | 26 | 14 | 18 | 9 |

The second row costs nothing, and gains a tenth at most. The third needs a compiler flag that any `RUSTFLAGS` would silently replace. The fourth is for operators who build
for their own machines, and [docs/run/operations.md](../docs/run/operations.md) says so.

Checking together matters more than the build. A leader now gathers the updates that one connection delivers until that connection has to wait for anything, and checks those
together. No timer is involved: a quiet server checks each update alone and at once, and a server that falls behind finds longer runs, and so catches up. Runs are kept
to one connection so that a bad signature spoils only its sender's run, and names its sender without a second check.

**Not built: one signature on the Merkle root of a client's waiting saves.** It would take a saturated leader from about 11 µs a signature to about 2, of some 150 µs a save. It
does nothing at peak, where a user seldom has two saves waiting. And a client would have to hold saves back to fill a tree, in a new format that every verifier must read.

## Fewer messages

**Votes.** At peak a primary receives some 8,000 votes a second, by our count of blocks and members. A message for all rings' votes would have changed every attack and every
test that picks out a vote. But a peer's votes already leave in one write, so the receiver now takes all the whole frames in its buffer together. Each is still admitted by
itself. They share a turn, a reservation of memory and a place in the mailbox. The wire is unchanged.

**Answers.** Each answer was 3.8 kB, of which nearly all was the same for every save of a block. `Reply::Outcomes` has the certificate and each node once. The client takes
it apart into ordinary answers, so no verifier changed.

## What it gained

On one quiet machine of 32 cores, with the lab's delay line and 7 s of load. Each figure is a single run, and only the first row has its data on a disk.
`9ebf2b3` has the workers, the larger blocks and the runs of signatures, and no longer has the tables for voting keys.

```sh
keel-lab run lab/workloads/one-ring.toml --topology lab/four-sites.toml --set cluster.secondaries_per_site=1 --set files=16000 \
    --set duration_s=7 --set warmup_s=3 --load 4 --data /dev/shm/keel --remove-data
keel-lab run lab/workloads/peak.toml --set files=20000 --set duration_s=7 --set warmup_s=3 --data /dev/shm/keel --remove-data
```

| offered to one ring, a second | code | answered a second | excess: median, p99 (ms) | the busiest primary's cores: network, ring, workers |
|---|---|---|---|---|
| 5,000 | `02c861d` | all | 11.4, 17.0 | 0.93, 0.51 |
| | `9ebf2b3` | all | 11.7, 18.5 | 0.91, 0.47, 0.04 |
| 20,000 | `02c861d` | 11,200 | 3,047, 5,365 | 1.69, 1.02 |
| | `9ebf2b3` | all | 31, 59 | 1.83, 0.71, 0.59 |
| 35,000 | `9ebf2b3` | 17,600 | 3,411, 6,937 | 1.75, 0.88, 0.66 |

At peak the primaries took 13.3 cores on `02c861d`, and 12.0 on `9ebf2b3`. The host took 13 core-seconds from each of those runs, so their waits say little.

Bundled votes, shared replies and the third network thread came later, and **their gains were not timed apart.** They rest on the profile's shares and on counts of bytes. At 1,000 saves a
second, side by side on a crowded machine, the primaries took 1.15 cores before all of this and 1.16 after.

## Threads for the network, and pushes on one tick

Three clusters ran side by side on a crowded machine, each at `peak.toml --load 0.15`, twice. The variants were switches in one build, which we did not keep.

| variant | the primaries' cores |
|---|---|
| two threads | 4.71, 3.42 |
| four threads | 5.05, 3.66 |
| two, and all rings' pushes to secondaries on the same tick of the clock, so that they share writes | 4.69, 3.42 |

The tick gained nothing. Two threads were nearly full at 20,000 saves a second, and each further one costs a lightly loaded primary 3 to 4%. So a primary has three from 8 cores
up. `threads` in `server.toml` overrides that.

## What is left

- **An idle primary** took 8% of a core on a quiet machine, with the lab's delay line, and woke 1,500 times a second. A wake-up costs about 50 µs there, so 1% allows 200. Heartbeats
  alone come 70 times a second, and each wakes two threads. Only rings that fall silent when idle could meet that bar, and the policy on leaders rests on the heartbeats. We left it.
- **At peak** we estimate 7,000 small writes and as many reads a second on each primary: votes, attestations, proposals, pushes, and above all the chunks that secondaries pull. With the
  signatures that is most of the network's threads, which are half of a primary.
- **What a witness and admission cost.** A witness receives each save a second time and checks its signature alone, for about 65 µs, which is 3% of the primaries at peak.
  Turns and admission were about 7% of the ring's thread and 8% of the network's before votes were bundled. Both are estimates from shares of a profile.
- **One ring's execution** takes 29 µs a save on one worker, and so ends near 35,000 to 40,000 a second.

## A wrong guess

Zeroing fresh pages was 2 to 9% of each thread in short runs, and we blamed the allocator for giving memory back too soon. After 25 s of warm-up it was 2% of a primary, and 1% with
`MIMALLOC_PURGE_DELAY=10000`. The rest had been caches filling.
