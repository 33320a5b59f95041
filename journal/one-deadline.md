# One deadline for a leader

**Decided:** every duty gets the network's time, 60 ms, and the delay that the members measure, with no cap. One window closes only for a full link or disk, and late blocks get fewer.
**Status:** holds. **Code:** `consensus/src/pacemaker/{deadline,delay}.rs`, `consensus/src/pool/window.rs`.

## The problem

The deadline had two slacks, two graces, a capped backoff, a start grace, a measured delay capped at 1 s, a strain capped at 4 s, and timer restarts. Each cap was a speed below which every
leader looked like a liar (K41, K74). The measurement missed workers and cold reads (K75). And a busy processor closed the window, so that it paid for more blocks with fewer saves in each.

Figures are simulated unless they say otherwise. Steps 1 to 4 were first run together, so their own gains are known only from which test each was written for.

| | change | replaces | gain |
|---|---|---|---|
| 1 | The measured delay has no cap, and the (f+1)th highest report counts. | strain, both caps | K41 |
| 2 | A quorum's silence is a measured delay. Deadlines then recede faster than time passes. | restarts, their rate limit, the stall threshold, two fallback periods | four fewer durations |
| 3 | Workers' jobs and cold reads count as lag. A job counts only up to a least window's weight, since the leader chooses that. | | K75 |
| 4 | Promotions have half a share, and not one request at a time. | | K25 |
| 5 | Every member sends its requests ahead to the next leader. | the same for a willing leader alone | with 7, K72's four seeds pass |
| 6 | The pacer's floor is 2 Mbit/s, and was 20. Its span always has the last block. Hard work is at most half of the member's own link. | | G5a; K43 in 20 seeds |
| 7 | One slack. | the 180 ms for a busy leader | a leader that imitates a full link: p99 excess 396 ms (3 seeds) to 248 (18 seeds) |
| 8 | A late block waits for half of the oldest one's lateness. Empty blocks that follow late ones do so too. | two fixed spacings, the second window | K74, K67, K71 passed once this was in, with 6 |

Real processes, four primaries on one core, 800 and then 8,000 saves a second, one run: blocks went from 45 a second with 4 saves to 14 with 23 to 47. About 2,300 saves a second were answered, and no leader was replaced.

## What failed, and wrong guesses

- **Doubling the backoff** was ruled out on paper: after an outage of 30 s a mute leader would keep the ring for 8 s. It grows by a step. Even so, two minutes of lost votes left a view of 7 s whose only
  block's votes were lost. Members now repeat their last votes in a view that has certified nothing.
- **Counting all delay twice** gave a censor 200 ms for one sync that was 50 ms late, and two censors in a row cost 2.05 s. Only delay beyond 100 ms counts twice.
- **Counting silence four times,** like a round trip, let a member that hears the others every 2 s never complain.
- **No allowance at all for a full link** passed every test until saves came by credit. Then six guaranteed saves of 64 KiB took 280 ms of a 70 Mbit/s link, and the leader fell. A member now
  allows twice the queue that its own padding met, and only to a leader that works hard. On a fast link that is nothing.
- **Nor for lost packets.** At 1% loss leaders then fell, where none had. Blocks lose packets all the time, and heartbeats every few seconds. Adding up to 120 ms only while heartbeats showed a loss was not
  enough, so that figure now fades over 12 s. This and the narrow link's allowance are the old second slack again, but measured.
- **A window that never shrinks for processors** could not be told from one with a floor of 3 MiB (one run each at the peak, with cores stolen by the host). We kept the floor, which bounds the queue inside the members.
- We took G5a for the deadline's fault. The trace showed the pacer held at 20 Mbit/s on a link that had less to give.
- At four times what the cores hold, three leaders fell with short queues and prompt blocks. The backlog was in the leader's sockets, so it was not busy, and asked the witnesses for every save again.
  Guaranteed requests waited behind those copies. A leader that works hard now asks for nothing. None then fell, and a light user's p99 excess went from 2,323 ms to 70. Before all these changes it was 6,091.

## Two bugs that the change of timing showed

- A member's own junk had a small account at each server. It filled the leader's, and showed the others different requests, which they timed. Such requests are now timed only if they are guaranteed.
- A lying leader gave its certificates only to the secondaries. A restarted member learnt of one, and copied the members' older state for ever. Members that lack a quorum now ask those that cannot vote for their certificates.

## Not reached

Two slow leaders at half of the peak should cost at most 200 ms. The worst p99 excess, one run each on 32 cores, was 625 ms before and 510 after, both with stolen cores. A slack of 25 ms gave 346 on a quiet host.
We kept 60 ms, since that was one run. We suspect the first second of the attack, before clients take more witnesses, and did not trace it.
