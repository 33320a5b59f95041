# The trees of secondaries

**Decided:** a site's secondaries form a tree by their rank, with no messages, and leave a parent only on evidence that it lags.
**Status:** holds. [Reading past bad caches](reading-past-bad-caches.md) tightens the rule for leaving, and [fresh reads at the site's member](fresh-reads-at-the-member.md) changes the pace. **Code:** `reads/src/follow/`, `proof/src/cluster/placement.rs`.

Hundreds of secondaries must not load a ring, and any of them may lie or go quiet. Unless they say otherwise, the figures here
are single runs on one 32-core machine that was busy with other work (load average 70 to 130). Trust the bytes. The CPU is a guide:
the same work cost about twice as much when the machine was calmer, presumably because less was batched. Most p99s
are the machine's.

## Who follows what, and from whom

`keel-lab run quiet.toml --set duration_s=12 --set cluster.secondaries_per_site=8`, so 64 secondaries:

| design | primaries: MB/s sent | cores | secondaries: cores | disk, MB |
|---|---|---|---|---|
| every secondary follows every ring, from a member (3d31f2a) | 59.4 | 2.99 | 5.37 | 314 |
| every secondary follows every ring, through a tree (80aebef) | 44.1 | 2.18 | 4.85 | 301 |
| two secondaries a site follow each ring, through a tree (kept) | 41.6 | 1.93 | 2.39 | 160 |

Most of the primaries' bytes are their own agreement. The tree takes 15 MB/s off them at 64 secondaries, a cost
that would grow with each one added. But the tree alone hardly helps the secondaries: each follower still checks
2f+1 signatures a push and executes every update. That is saved only by not following. So both are kept.

We ran the first and the last again on 15 separate machines, with `--load 4` for 8 s, from the same two changes applied to later code:

| design | primaries: MB/s sent | cores | secondaries: cores | disk, MB | plain reads: median, p99 | spread, p99 |
|---|---|---|---|---|---|---|
| every secondary follows every ring, from a member | 167 | 8.4 | 12.6 | 509 | 2.3, 30 | 169 |
| two a site follow each ring, through a tree | 110 | 8.1 | 7.6 | 362 | 1.9, 32 | 165 |

The bytes bear the first comparison out, and readers lose nothing by the tree. But the primaries' CPU differs by 4%, not by a third:
that was the crowded machine. Saves were no better with the tree (p99 excess 95 against 56, with the echo 30 and 12 late).

With 400 secondaries against 16 (`many-secondaries.toml`), the primaries' bytes grew by 25% on the crowded machine. We blamed late saves,
which clients send to every member. On separate machines they were 30.0 MB/s against 29.9.

The shape needs no messages. A site's secondaries are ranked for each ring, the ranking is read as a heap with four
children a node, and the top hangs from the nearest member. Plain rendezvous hashing splits eight rings between two
secondaries six to two, or worse, 29% of the time, so the first choice goes to the best of the least loaded. The price
is that adding a secondary can move more rings than hashing alone would.

## Leaving a parent

A timeout on silence would send every follower to the members whenever a ring lost its quorum, just when they have
least to spare. So a follower moves only on evidence: a certificate, from someone else, that its parent has not
delivered 400 ms later. It moves to that witness, who is known to be alive and ahead. A witness's certificate is
verified only when it is about to cause a move, so comparing costs no signature checks in a healthy tree.

**A wrong guess:** that a fixed lag would do. When the whole machine was starved, every parent trailed, and one run of
25 s had 890 moves, each asking for blocks again. Now each move doubles the lag allowed, up to 3.2 s, until 10 s pass
without one. With every push delayed by 1.2 s for 30 s, five followers moved 135 times before and 30 times after
(`followers_settle_down_when_every_parent_is_slow`). The price is that the third bad parent in a row can take more than
3 s to leave. A parent that stayed less than 400 ms behind was never left, which turned out to be
[our worst fault](reading-past-bad-caches.md).

Two holes were closed by thinking as the liar. Liars could take all of a member's seats, so a follower with no seat
still gets one push each time that it asks. And nobody is compared during a copy, so a parent could keep its child
copying for ever; now one that asks for a second copy within 10 s is left.

Under `quiet.toml` with `bad-caches.toml` no read failed. The worst site's p99 of plain reads was 179 to 218 ms in each
5 s, with the echo itself 53 ms late. With both secondaries of one site lying, both of another killed, and one member
feeding 1.5 s late, no read failed, and the worst p99 was under 80 ms in each 5 s.

## Pace

A member pushes at most every 20 ms, and at once after a pause or for a reader who waits. Each certificate that it lets out costs every follower
and every reader 2f+1 signature checks; even so, those were about a fifth of a secondary's CPU under `quiet.toml`.
Fresh reads start a round at most every 10 ms. We have not tried other values.

| run | median | busiest secondary | primaries |
|---|---|---|---|
| `one-cache.toml`: 25,000 reads of 4 KiB a second | 1.2 ms | 0.79 cores, 80 MB | 0.68 cores |
| the same at 5,000 a second | 0.5 ms | 0.53 cores | 0.75 cores |
| the same at 5,000 a second, all fresh | 10.2 ms over the network's limit | 0.46 cores | 0.72 cores |
