# Catching up with a busy ring

**Decided:** a member whose gap does not fit in one answer fetches final blocks by height, oldest first, 16 ranges at once from several peers. Each range ends in a certificate.
**Status:** holds, and old ranges now [come from disk](replaying-from-disk.md). It works if the member's link carries more than twice what the ring writes. **Code:** `consensus/src/blocks/ranges.rs`, `consensus/src/replica/fetch_ranges.rs`.

## The problem

In a long run at 24 to 30 MB/s, the member in Boston fell behind, made one copy after another, and never came back. A copy pins all of a ring's chunks, so its disk reached
12 times the live data ([the run](expiring-and-collecting.md)). The simulator shows the same: three members 10 ms apart and one 90 ms away, links of 1 Gbit/s, and 500 saves of 56 kB
a second. A member that was down for one second had not caught up 30 s later.

Blocks were fetched by hash from the newest back, so that each was checked by its child. That has two limits.

- The next hash is known only from the last answer, so a member got 2 MiB in a round trip, or about 19 MB/s.
- Nothing can be executed until the oldest block has come. The whole gap, and every proposal that came meanwhile, had to fit in the 64 MiB for waiting blocks. When that filled, all
  were dropped, and the member asked for a copy. The copy ended a few seconds behind, and the same happened again.

**A wrong guess:** that peers keep only 2 s of blocks at this rate. They keep blocks in memory without their content, so by arithmetic 128 MiB lasts about 15 s at 5,000 saves a second. The 2 s were
the 64 MiB of the member that was behind.

## The options

| option | |
|---|---|
| larger answers, and more memory for waiting blocks | Moves the limit, and memory still grows with the gap. Not built. |
| fetch the headers first, and then the blocks by hash, oldest first | Allows many fetches at once. But nothing is final until the newest block's certificate, so the state after each block stays in memory. Not built. |
| ranges of heights, each with a certificate (kept) | A range is checked alone, and is final once executed. Peers keep the certificates of their recent blocks. |

A fetch by hash still comes first, since locks and bases have no certificate, and most gaps are a few blocks. Ranges begin when its answer is full.

Each range goes to the peer that should answer soonest, going by its last answer and what it still owes. The leader counts as four times slower, to spare its link. A peer that
is silent for 2 s, or whose range is empty or wrong, is passed over. When memory for waiting blocks is full, the highest proposals are dropped, and no longer everything.

## Measured

The simulator as above, one seed. The time is from the member's start until it is within 100 blocks of the leader, and the load never stops.

| down for | before | after |
|---|---|---|
| 1 s | not in 30 s, with 6 copies begun | 2.9 s, no copy |
| 4 s | 7.5 s, 1 copy | 4.2 s, no copy |
| 10 s | 19.9 s, 2 copies | 6.9 s, no copy |
| 20 s | not in 30 s, with 4 copies begun | 13.6 s, 1 copy |
| 4 s, with its site's link at 600 Mbit/s | not run | 10.7 s, no copy |
| 1 s or 4 s, at 400 Mbit/s | not run | **not in 30 s**: it stays about 300 blocks behind, with no copy |

A pause does not show the fault in the simulator, since a paused server there loses no message.

Two runs used real processes, under `keel demo` on a crowded machine. No save failed in either.

| load | Boston's primary is stopped for | |
|---|---|---|
| `churn 20000 24 1200 2` | 12 s, and later 20 s | No copy the first time, and one the second. Its folder reached 2,864 MiB, and was level with the leader's 1,515 MiB 45 s after it resumed. |
| `churn 60000 6 4500 1` | 20 s | One copy, of 4 s. When Lisbon's primary was stopped 23 s later, the ring went on saving, which takes Boston's vote. |

## What it does not do

- **A link below twice the ring's rate.** Ranges crowd out the leader's proposals, which then arrive late and bring the same blocks again. The member keeps up about a second behind, and
  does not vote. Not fetching what the leader is still sending would mend that, but would let a lying leader hold a member back. Not built.
- **A copy that is slower than the ring.** A copy must end within the blocks that peers keep: 15 s, or less above about 5,000 saves a second. If it never does, the member still copies
  again and again, and its disk still grows.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **H4.** A chain is fetched from the top down, keeping for certain only each block's hash and parent, and then again from the bottom up for the blocks that found no room.
