# The simulator

**Decided:** a seeded simulator runs the machines that ship, with real signatures, under faults that aim at leaders and at single kinds of message.
**Status:** holds. **Code:** `sim/`.

**The problem.** Keel's hard cases are orderings: a crash between a write and its sync, a view change that
half the ring misses. Real processes meet them rarely and never twice. We wanted 100,000 different runs in a
quarter of an hour on 32 cores, which is 0.29 s of one core for each.

## What is real

The consensus, reads and chunks parts, the client's core, the attackers, the vote log with its writer and its recovery, the verification
of checkpoints, and every signature. Messages are passed as values, so framing and TLS are not covered; nor are
packs and the index, which have tests of their own on real files. The simulated disk keeps only what the `Disk`
trait promises: one part's sync does not cover another's chunk, and any unsynced sector of the log may revert.
A cluster may also have [finite links and processors](finite-links-and-processors.md), and three storms in ten have each.

The log's writer was at first a copy, because the real one blocks on a thread. It is now split: `WalWriter`
(`store/src/wal_writer/mod.rs`) makes the decisions and returns steps, which the server's thread and the simulator
(`sim/src/world/storage.rs`) each carry out. A writer that leaves content out of the log fails 26 storms of 64. One that does not
wait for content too large for the log failed none of 160, so that rule has a unit test.

## Fitting in the time

A seed took about 0.2 s at first (60 seeds in 11.7 CPU-seconds, on a busy machine), and some 40% of that was Ed25519. All
nodes then shared one `Verifier`. Now each run of a server and each user has its own, so that a party pays for its own checks,
and cannot pass one on another's memory. With that, with [forgeries](forging-any-message.md) and with finite links, 400 seeds took
314 CPU-seconds, on a busier machine. Users send in bursts, so that 200 updates take fewer blocks. Storms
last 3 to 24 s. Two seeds in three have four members, and the rest seven.

## Aiming the faults

- Each seed uses about half of the kinds of fault, so that those few meet often.
- A fault aims at a leader four times in ten.
- One kind loses just the proposals, or just the commit votes, for some members. Random loss almost never
  leaves a header prepared at one member and nowhere else.
- A twin that is started from a copy of a disk would find itself rolled back and give up its key. So twins run
  in step from the founding, with the same random numbers and the same inputs, and only one is heard until they are split.

## Does it find bugs?

We planted 13, one at a time, and ran 150 seeds on each.

| planted | seeds that failed | mostly as |
|---|---|---|
| a quorum of 2f | 150 | too few signatures |
| a new view ignores locks | 79 | a fork |
| a commit vote in a view that was left | 69 | conflicting votes |
| a fresh read from committed headers | 68 | a fresh read misses a save |
| no check for an earlier outcome | 68 | applied twice |
| the client keeps no floor | 88 | a read goes backward |
| a vote before its sync | 17 | saves never resume |
| a checkpoint forgets the blocks in flight | 17 | saves never resume |
| a restart forgets its promise | 18 | saves never resume |
| content is not checked against its hash | 12 | forged data |
| the client sends its floor and does not check it | 3 | a read goes backward |
| a receipt before its sync | **0** | |
| a member prepares off its chain | **0** | |

The last two showed what was missing. A sync always finished before the certificate came, so nothing was ever
short of copies. Receipts are now checked against the disk as they are given, which fails 148 seeds of 250, and
disks can lag. For the other, we added a checker of chains, and it still caught nothing in 250 seeds: no
attacker ever offered a member a second chain that it could execute. Twins that swap audiences while agreement
is stalled do, in 7 seeds of 600.

## A fault that never ended

A backup holds the size of its disk. If it was made while a storm had shrunk that disk, a later rollback made the disk small again, and nothing undid that. The storm then demanded a vote of a member with no room.
That failed 4 storms of 16,800. Among 2,500 storms of full disks it failed seeds 6000185, 6000883, 6001008 and 6001937, which now pass.
The end of the faults now enlarges such a disk (`FaultInjector::end`). The rollback still shrinks it, and no random number is drawn,
so every seed has the faults that it had, and the same checks.

Two others of those 2,500 fail with or without that. In 6002306 a split ends just after the minute of [B13a](bugs/B13a.md), and three members wait another minute in the child ring, which the storm does not put down to B13a.
In 6002149 one ring's saves take 3 to 4 s each. That is [G4f](bugs/G4f.md), which tells how.

## Three checks that were wrong

We first demanded that every honest member vote after a storm, and 1 seed in 125 failed. In those we read, a
lying leader was keeping its proposals from f members, which Keel tolerates: they fetch the blocks and stay
current. Under a lying leader the check now asks that a member is fit to vote, and that its final height rises. Under an honest one it
still asks for a vote, and that found a real bug ([bugs-found.md](bugs-found.md)).

A listing that omits a file says that its latest version is a delete. We took a delete whose answer was still
on its way to be at most one past the last version that anyone had seen. In 1 seed of 12,000 it was two past,
and a true listing was called stale. Such a delete now sets no bound. Otherwise the bound is the last delete
that is known, which is tighter than it was.

We counted the copies of an empty file too. A member that copies a state stores no chunk for one, and a read
needs none, so they are no longer counted.
