# Two slow leaders

**Decided:** a steady client's saves of up to 3 KiB always have f witnesses. A client changes its one witness only if a save needed its retry.
**Status:** holds. The target of 200 ms is not shown to be met. **Code:** `client/src/core/save/witnesses.rs`.

At half the peak, two slow leaders made the worst p99 excess 372, 370 and 373 ms. A shorter deadline had hardly helped. So we sorted one run's saves by time, home and site. The two leaders are each other's nearest member.

| saves | excess, ms | cause |
|---|---|---|
| from the leader's site, in the attack's first 300 ms | 320 to 500 | Their one witness is the accomplice, so they wait for a retry. They are about 1% of that home's saves in 30 s, and set the figure. |
| from far sites, in the first seconds | 170 to 235 | The witness waits for the proposal before it forwards. |
| from the leader's site, later | 100, rising to about 190 | the way round by an honest witness, and the leader's growing delay |
| a few from the nearest honest site, all the time | 440 to 490 | see below |

| option | worst p99, one run each on an idle machine | copies, times the least, by our sums |
|---|---|---|
| keep a witness that did its work | 377 | 1.14 |
| f witnesses for every save | **188** | 1.29, against a bar of 1.2. A home site's users send twice as much abroad. |
| **f witnesses up to 3 KiB** | not run there; 281 and 496 on crowded cores at 0.3 of the peak | 1.16 with the peak's sizes, and 1.29 if every save is tiny |

Always having f cost no processor time that we could see: 0.548 of the peak on 8 cores gave a median of 26 ms. We think that most busy clients have f anyway, after two late saves.
It meets the target, but narrow links would pay for it in every copy of a folder. Tiny saves are 56% of the peak's, and an eighth of its bytes. So the rule should halve the saves that an onset hits, and larger ones wait as before.
A client that seldom saves is left out, since it would pay for one more connection, and so is one with a backlog. The simulator's trials of shortages save 4 KiB, so they do not reach the rule.

The branch `speed-knobs` has f witnesses for all. A second witness that gets only an id would cost no bytes, but needs a new exchange. We did not build it.

## A wrong guess

We put the last row down to the change of witness: one late save sent a client from its honest member to the accomplice. That can happen, and is mended. But the row stayed, and the worst site's p99 was 316 in one run, where it had been 186 to 212.
A busy client now leaves an accomplice one save later, which may be why.

From the code, we now think that the row is a race. That site's member forwards for both homes, so its share is full, and it sends only ids. An id that reaches the leader before the client's own copy is ignored, and the reminder takes up to half a second.
We did not trace this. A liar could ignore the first id on purpose, within the grace of rule L5.
