# Two slow leaders

**Decided:** a steady client's saves of up to 8 KiB always have f witnesses, and late saves in one ring give all rings f. A witness keeps a little room for its own site, and repeats an id that it sent at once.
**Status:** holds. An excess of 175 ms is [out of reach](#the-limit). **Code:** `client/src/core/save/witnesses.rs`, `consensus/src/replica/forward.rs`.

## The first round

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

## The second round

The simulator now shows the last row: `sick_leaders.rs`, with five users a site and the lab's sizes. The guess was right. Seattle's own users had a p99 excess of 541 ms, where Boston's had 163.

The figures are in ms, of that simulation at 150 saves a second, and of `stress.py two-slow-leaders` on eight cores of a busy machine. The changes add up, row by row.

| change | simulated: p99 excess of all; of Seattle | `stress.py`, each seed: p99 needless | the longest |
|---|---|---|---|
| none | 330; 541 | 347 | |
| an id that went at once goes again when its proposal is due | 220 | 208, with the memory below and a rule that was dropped | 454 |
| Seattle's users may pass its share by 48 KiB; f witnesses up to 8 KiB, and in all rings after late saves in one | 160; 127 | | 329, 353, 373, in an earlier form |
| f witnesses while the client's slack has doubled | | 167, 124, 191 | 304, 298, 324 |
| a memory of neglect, outside overloads | | 108, 105, 104 | 294, 272, 314 |

⚠ **The last two rows are only [a patch](remembering-neglect.patch).** With it, `a_noisy_ring_that_carries_its_load_refuses_nothing` had saves refused.

The worst p99 excess is then 195, 196 and 185. The 191 above was of a ring that was not attacked, and lost its leader to a stall of the machine.
With that memory, a witness forwards at once until two saves have been in time for each late one. A far site's saves otherwise wait a round trip whenever the one before was in time.
It costs 21% more forwards on noisy hosts with no attack, which is one for every hundred saves.

Without the room for its own site, Seattle's p99 needless was 183 in the lab. The limit of 8 KiB covers 79% of the peak's saves. By our sums the copies come to 1.19 times the least, against the bar of 1.2.
Sharing what one ring has taught ends the longest waits: a client's slack had grown with its late saves, so its first large save to the accomplice's ring waited 450 ms.

### What failed

- **A deadline for the proposal,** as in Prime ([the patch](two-slow-leaders.patch)). It takes from the liar the time that the f nearest members save, and cut Boston's p99 excess from 163 to 139 in the simulator.
  But honest leaders need that time. It replaced one at 5% loss, one in a long overload, and one whose links stalled in turn. With 20 ms more and the whole measured delay, only the last remained.
  And liars who withhold their votes get that time back, so the gain would hold only against our own attack.
- **The memory of neglect in an overload too.** `a_leader_that_hides_the_rate_does_not_let_an_overload_in` failed with it.
- **Half the share for other sites' users.** Seed 282 of the rash leader then gave 410 ms against its bar of 400. Of 180 other seeds, one missed.
- **Naming a request again when the leader is excused.** It changed nothing.

⚠ Those two tests have little room, and any change reshuffles them. A rash leader's accomplice that is deposed late costs its delay, a detour and three hops, which is about 450 ms for a few saves.
The test of the hidden rate needs 450 saves a second. Six seeds gave 426 to 618 without these changes, and 364 to 528 with them. The seed in the test passes.
A change that touched only a few requests moved one seed by 140, so we cannot tell whether the difference is real. In an overload the share is not stretched, and a busy leader gets no id twice.

### The limit

A leader may ignore a client's own copy, and nobody can prove that. So Boston's saves go by Seattle, which costs 68 ms, and Miami's 80.
A deadline must also let an honest leader do without its f nearest members, which is 46 to 71 ms, and bear lost packets, for which it has 60. That is 174 to 211 ms, before any real work.
Reaching 175 at half the peak would take a slack of about 10 ms. So the target conflicts with keeping a leader whose link loses packets.

## Refused saves

On [24 noisy machines](where-the-time-goes.md#why-the-targets-were-missed), slow leaders got saves refused. The simulator shows that at 800 saves a second from 140 gateways, on processors ten times slower, with every primary frozen for 100 ms in 300.

1. The step from idle is a surge, so a rate begins. Noise then kept it on for good, though nothing queued.
2. Under a rate, a client puts its first retry off for 2 s. A save whose id had overtaken it waited that long.
3. Those waits raised the lateness, which lowered the rate, until gateways refused.

| three seeds of 16,000 saves | refused | p99 excess, ms |
|---|---|---|
| before | 204, 147, 14 | 2,721, 2,674, 2,651 |
| the id goes again | 39 in the first | 1,157 |
| all that was first tried above | 1, 6, 0 | 1,087, 1,050, 987 |
| without the memory of neglect, with [the new rate](a-room-for-each-sender.md), in four seeds | 0, 0, 0, 0 | 988 to 1,095 |
| no attack | 0 | 421 |

⚠ Code that differed only in two small conditions refused 1,868 in one of those seeds. That began in the attack's first second, when saves waited for 2.5 s. We did not trace why their ids had no effect, so it may still happen.
A liar need not heed any id while it works hard. It can thus hold best-effort saves for 2 s, which looks like an overload to every member. That is the open bug RA2. A cure would have to guarantee every save within the rate.
