# Bounding a read

**Decided:** a read moves past a late server only with a token that answers have earned, or after a wait: 150 ms at first, and then doubling from 600 ms. A server whose answer
is overdue is passed over by every read until it speaks. The code is in `machine/src/flow/hedges.rs` and `client/src/core/read/hedged_request.rs`, whose first comment adds up the bound:
**at most 9 requests in a read's 10 s however late servers are, and 22 if they refuse it.** This supersedes the budget in [reading past bad caches](reading-past-bad-caches.md).
**Status:** holds. Since [KD5](bugs/KD5.md), the deadline bounds each wait too.

## Two problems with one cause

- With every secondary and two members silent, 20 MB took 95 s in place of 0.5.
- After a pause of all servers, 1,200 separate clients sent 5.7 requests for each read until the load ended, and 92% of their hedges were free.

Each read found out for itself that a server was silent. That was free after 150 ms, so a client that asks seldom hedged every late read, and walked every site. A large
chunk is allowed up to 4 s at each server, so each chunk paid that at every silent one on its way. What a read learnt reached the others only as a "miss", and a server
is passed over after four, at first for 50 ms.

## What changed

1. **No exemption.** Tokens are earned by answers, not by asking. A client starts with none, and a read may use two. Refusals count too: after four, the pauses double.
2. **The doubled wait carries over,** up to 2 s, until a quicker answer comes. When nothing answers, a client's first read sends 6 requests and the next at most 4.
   Only a read's second wait raises it, so one slow liar cannot.
3. **Silence is shared** by all reads and rings of a client. A silent server still gets a probe at doubling intervals, but nobody waits for it.
4. **A read that two servers kept waiting goes to members.** Any number of secondaries may be silent, but one of f+1 members answers. With waits that double there is no time to try them all.

In the simulator, whose user fetches one chunk at a time, that download takes 6.4 s the first time and 2.2 s the second, of which 2.0 s are round trips. With real servers
on a crowded machine, one `keel cat` took 5.0 s, and one of a small file 4.7 s: nearly all of it goes on finding the first server that answers.

## What bad caches cost now

Two rows of `cargo xtask sim caches` missed their bar of 200 ms at first. These are the worst p99 of three seeds, in ms.

| | both followers replay | both feed 300 ms late, at the site without a member |
|---|---|---|
| before | 50 | 199 |
| tokens and doubling alone | 251 | 392 |
| with no token, a doubted server is asked but not waited for | 54 | 374 |
| a reserve of 64 tokens in place of 16 | | 390 |
| a secondary's pulls probe a doubted source only with a token | | 322 |
| a server's pulls start with a full reserve | 49 | 373 |
| a read of a server with a poor record sets its token aside first (kept, with all the above) | 49 | 185 |

Our guess was that the reserve was too small, and it was wrong. Listing the slow reads showed two bursts. A spare that began to serve had earned no tokens for its own pulls.
Servers are few, so they may start with some. And one lucky probe gave a slow follower all its readers back, a dozen of whom then needed the one token that was left.

**One row then missed, in one seed of ten:** "1 of 4: Lie", in its time until followers are current. We guessed that a push had overtaken another, and that was wrong.
A trace showed the follower at the site without a member trying a nearer parent, leaving it, and then waiting out the 100 ms between two requests for blocks before it asked the
far member again. That rest is now waived for a new parent that is not shunned (`reads/src/follow/parent.rs`). The fault was older than the hedges, which only changed the seed's course.

## The first wait, and a busy server

The first wait was 250 ms at first, whatever the server did. A review found that weaker than the design before it in two ways:

| | before | a flat 250 ms | now |
|---|---|---|---|
| a new client leaves a silent cache after | about 40 ms | 250 ms, over the bar of 200 | 150 ms |
| of 1,000 reads at a server that is still answering others, those hedged within 1 s | under 100 | all | under 100 |

Every `keel` command is a new client. A first token for each would be the free hedge again, so we shortened the first wait and left the later ones, which keeps the bound of 9.
Holding every read at a busy server for 1 s would let a cache hold a new client that long, by sending it anything at all. So one read in 150 ms may leave a busy server, and the rest wait for up to 1 s.

The second wait was 500 ms at first. Servers that all took 500 ms then counted as two late in a row, and each later read took 1 s in place of 650 ms. An older test
caught that, and the test was loosened by mistake. The test is now as it was, and the second wait is 600 ms. That only moves the threshold: with servers slower
than 600 ms, later reads still wait longer on purpose. A read that meets two silent servers pays 100 ms more.

## The price

A new client has no token, so a silent cache costs its first read 150 ms in place of about 40. A read that is refused for seconds on end may now pause for up to 2 s, where it paused for 1 s.
The run with 1,200 clients has not been repeated with this design alone.
