# Repeated chunks

**Decided:** the walks of one job share the set of indexes that they have reached, a copy does not read a chunk that it keeps, and only the last index of
a level may have fewer than 48 children. The code is in `proof/src/content/distinct.rs`.
**Status:** holds.

**The problem.** An index may list one chunk 192 times, so 1.2 MB make a valid file of 3 GB. Saving it under 1,000 names costs its writer almost nothing.
A walk skipped repeated indexes within one version, but told each mention of a data chunk, and knew nothing of other versions. A member's copy read and
hashed 1 MB for each mention, so one writer kept restarted members out of the ring.

We suspected the chunks part too, and it was so. With 40 names for a file of 37,000 mentions, a member did not fill in an honest save within 8 s, nor
mend a lost disk's chunks within 35 s of simulated time. Now it does both.

| what to remember | |
|---|---|
| every chunk | 80 million entries for 40 TB. Not built. |
| a cache of fixed size | A writer uploads more tiny indexes than it holds, and is back where we began. We found no rule of eviction that escapes this. Not built. |
| every index | An entry for each file over 1 MB, and an attacker buys one with 44 bytes. Not built. |
| every index but the last of each level (kept) | An entry stands for at least 1.9 kB of the writer's, and at least 12 MB of an honest file. |

The last needs the rule about short indexes, or small ones could be nested and repeated unremembered. Our builder always kept it. Members now refuse a receipt
otherwise. What is left for each further name is one index of each level, or at most 960 lookups.

**A wrong guess:** that an index could be remembered when it is opened. On an empty disk, every walk then waited for the same index, and all moved on to the next
together. The test counted over 10,000 lookups for 17 indexes. An index is now remembered when a walk first reaches it.

A walk that fails leaves others' chunks unmet, so it clears the set, and a reconciliation in which that happens collects nothing.

| walk | its bound |
|---|---|
| copy | one set for the copy; 256 lookups or 1 MB in a poll |
| reconciliation | one set for a pass; 256 steps in a tick. Up to four passes run side by side, so a long pass does not hold up another ring's. |
| backfill | one set for each minute of a ring's time, since a lease must still cover the later save |
| receipts | one set for each claim. A poll had 256 steps for each of up to 1,024 claims. It now has 2,048 in all, shared equally among users. |
| a secondary's pull | one message made its source read up to 64 chunks at once, and now 8 |
| scrub | goes through the disk, so it meets each chunk once |
| challenge | one path from the root |
| download | fetches each mention, since it writes each out. The reader chose the range, and can stop. |
