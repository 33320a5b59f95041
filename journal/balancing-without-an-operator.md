# Balancing without an operator

**Decided:** the catalog's rules decide every split and move, from the median of its members' reports, under a policy that the administrators sign once.
**Status:** holds, but [placing by load](placing-by-load.md) replaced the moves of single seats. [docs/inside/balancing.md](../docs/inside/balancing.md) has the design and the argument against liars. **Code:** `execution/src/balance/`, `admin/src/balance/`, `proof/src/cluster/balance.rs`.

**The problem.** From 16 to 32 primaries, throughput grew 1.4 times, because the busiest group stayed as busy
([growing the cluster](growing-the-cluster.md)). Splits and moves existed, but each needed a threshold of the administrators' keys. A timer
that held those keys could have done anything to the cluster.

## Who decides

These were weighed, and only the last was built.

| option | verdict |
|---|---|
| A daemon with a key of its own, which the policy names | One process to kill, and one key to steal. |
| Each ring decides for itself, within the policy | It needs no catalog. But no ring sees the others' load, so all would pick the same idle server, and nothing could pace or pause the whole. |
| Anyone proposes, and the catalog's rules check the limits | A liar picks the worst of the moves that are allowed, and uses up the places for moves. |
| **Members of the catalog report, and its rules decide** | Nobody has a choice. The price is that the planner is part of the replicated state machine, so a change to it is a change of format. |

A ring has to check a decision knowing only the cluster's id, and so does a client that follows a split. So the policy names the catalog's
committee, and a proven order carries the policy, the catalog's epochs since, and a certified proof of the decision. All the code that takes an
administrators' order then takes a decision unchanged.

Every server follows the catalog, and so runs the planner once for each report. With 256 primaries and 513 rings a step of the model takes about 7 ms,
on a crowded machine. It took 30 ms when the planner looked through all rings for each pair of servers.

## What counts as load

The members' own counts of requests were there already. They include refused requests, which any stranger can send. So each header now
counts the updates that were applied. That adds 8 bytes to a header and hashes nothing more, where a counter in the map would have changed one more path in every block.

We did not send the certificates to the catalog. Some hundreds of them do not fit in a request, and the median of the members' reports gives the same
guarantee. A ring's size is still its members' word, by the median.

## Moving seats, not rings

At most f members may leave in one handover, so moving a ring of seven to another group takes four handovers in a row. Instead each site evens out
its own primaries, one seat at a time. Two sites can then relieve the same group by moving different rings at once, and sites may have different
numbers of primaries. The groups of the founding dissolve as a result, so a primary comes to have more peers. We have not measured what that costs.

## Wrong guesses

- *A margin of an eighth is enough against noise.* In a run with 16 primaries and 300 updates a second, seats were still moving after a minute: 37 decisions
  in 70 s. In the model, with each ring's rate off by up to half in each period, the planner made 1,836 decisions in two hours. With rates averaged
  over six periods it makes 10 or fewer.
- *A seat that weighs under an eighth of the gap is not worth moving.* Then a server with a dozen equal rings never gives one to an empty neighbour.
  The least weight is now the lesser of that and the server's average seat. Our first mend left out of that average the seats that the server was about
  to get, so a server that was to receive a hot ring gave away a dozen idle ones: 161 decisions in one run, most of them useless.
- *Moving before splitting relieves a hot ring sooner.* A move of an overloaded ring took up to 52 s, and the ring could not split meanwhile. Splits
  now come first, and expire after five periods so that a ring which cannot split yet still moves.
- *A move of the leader's seat is one handover.* The joiner was to lead the new epoch. It is the last to learn of that epoch, 200 ms after the
  old leader in the simulator, and was deposed in the runs that we traced. Taking it to be fit from the handover on only changed the complaint from "silent" to "late". A member that stays now leads
  first, and hands over to the joiner once that has caught up. The longest save across such a move fell from 509 ms to 298 ms (simulated, f = 1).
- *A decision's proof can hold the catalog's epoch changes as they are.* An epoch change can hold a proven order, so the message type became recursive, and one
  frame could have overflowed any server's stack as it was decoded. A review found it by reading, a quarter of an hour after it went in. The epoch changes now stay encoded.

## A project that outgrows its leader's link

To make one group's limit small enough for one machine, each of 32 primaries got a link of 40 Mbit/s. A leader then sends about 145 saves of 4 KiB a second
to six members. The machine was crowded, so the waits of these runs mean little.

| the hot project's saves a second | what happened |
|---|---|
| 350 from the start, before the last three mends above | The ring collapsed before it had spread: about 80 answers a second, and 10 to 20 copies sent by clients for each. Its copies crawled over the same full link. 25,074 saves got no answer. |
| 100, then 200 from 50 s, then 300 from 90 s, before the last mend | Every save was answered. The ring had split by 16 s, its parts were led by all four primaries of its home by 49 s, and it ended as 10 rings. |
| 350 from the start, with every mend, at `e8c2fe0` | No better. It split into four rings by 31 s, but their first moves took up to 47 s. Servers sent 17 copies for each answered save, 244 leaders were replaced, and 25,007 saves got no answer. |

So balancing keeps up with load that grows, if the policy's limit is well below what a group holds. It does not rescue, within two minutes, a ring that is already far beyond that.
We suspected that the joiners' copies filled the very links that they were to relieve. That guess was wrong. We logged every message over 1.5 KB that a
primary sent, in runs of 60 s with `--wan packets`. Each row is one run on a crowded machine, and the MB cover the whole run with its audit.

| run | answers a second | proposals | forwarded to the leader | relayed | proofs of a split | fetched blocks | chunks |
|---|---|---|---|---|---|---|---|
| no policy | 135 | 364 MB | 67 MB | 78 MB | 0 | 8 MB | 76 MB |
| with the policy | 89 | 469 MB | 127 MB | 170 MB | 282 MB | 107 MB | 66 MB |
| after `57ac279`, and one proof for each connection | 64 | 434 MB | 649 MB | 143 MB | 9 MB | 271 MB | 62 MB |

- Copied chunks are a small part. Leaders are replaced with no policy too, 31 times in the first row.
- At a split, each member sent a proof of 6 KB for every waiting save: 8 MB at once, on a link of 5 MB a second. Each connection now gets one.
  That removed those bytes, and did not visibly raise the rate of answers.
- The most bytes now go to requests that members send to the leader, in bursts. A leader that does not yet count as busy asks every
  member for all that it holds, with no limit but the length of its queue (`on_have` in `consensus/src/replica/forward.rs`). We suspect that, and have not
  shown it: one run with a limit of four requests for each message was no better, on a machine too crowded to tell.
- Surveys took about 2 MB a second over all 32 primaries, at a period of 3 s.

## What a second reading found

| flaw | mend |
|---|---|
| A ring compared only the number of the catalog's epoch. The keys of any past epoch could certify more epochs of their own, and then take over the ring. | A proof must lead through the very committee that the ring knows. |
| Rings heard of the catalog's epochs only when a project was created, a user revoked or the like. | The catalog's members show each epoch to every ring. |
| A policy still verified after a change of administrators that kept enough of its signers. | It must name the last change. |
| Epoch changes of earlier epochs were passed over unverified, so anyone could pad a proven order. A joiner kept the first that it got, and then could not fit its request. A member could pad a split so that it could never be announced. | No spare epoch change, and at most 48 KiB. |
| Anyone could make a joiner swap its proven order for an old one that the ring refuses. The joiner then got the blame. | Only a later decision displaces an earlier. |
| A ring that moved one seat at a time tried only its first dead member, even if nobody could replace that member. | It tries each. |
| A lying joiner held up a repair of 1 TB for twelve days. Its word on its progress is worth nothing. | 17 hours at first, doubling with each expiry. A slow honest joiner pays by starting again. |
| Every move adds to an epoch chain that each survey carries whole. At 8 MiB the server could no longer be surveyed, even for a recovery. | Splits and moves for load stop at 4 MiB. A survey that asks only for new epochs would lift that limit, and is not built. |

The test of uneven load had its bound widened from an eighth to a fifth above the mean after a failure. It now also checks, at every site, that
no seat is left whose move the planner's own rule calls for. A second model checked this: five of the six seeds are within 6% of the mean. The sixth is 14% above it,
and its smallest busy seat is 24% of the mean, so the old bound asked for more than moving one seat can give.

## Hot files

A site's readers of a ring all met at one secondary, and left it only once it was slow. Spreading every ring over two secondaries from the start would
halve each cache's hits for the many rings that are not hot. A client cannot tell that a ring is hot, since it sees only its own reads. So the secondary
says so, in a small reply of its own, and clients widen (`client/src/core/read/spread.rs`). They deal out users and not single reads, because
a user's floor would often be ahead of the next secondary.

With `hot-file.toml` at 14,000 reads a second for 20 s, the site's six secondaries sent 106 to 325 MiB each. The threshold of 4,000 reads a second is a
guess at a safe share of one core, and was not tuned.

## Left undone

- A split goes by the number of files. A ring whose updates all go to new names at one end is not relieved.
- Seats are moved and never swapped. In the model, the busiest primary of a site ended up to 14% above the mean.
- Rings never merge, and never return to a site that has come back.
- The leader's seat counts twice. That factor is a guess.

## Periods, time limits and smaller attacks

These are as the manual last gave them.

The lowest rate that a ring has had for three periods is its **lasting** rate. Only that splits a ring or opens a group. For three periods after a decision, members report five times as often.
The average is believed only as far as it exceeds its usual swing, and so is a gap between two groups.
A seat's **weight** is its ring's updates and bytes, each as a share of the policy's limit. The updates are averaged over about six periods, and count twice for the home
member, which leads.

A split that is not done after 5 periods is abandoned. So is a move after 30 periods, plus one second for each 16 MB of the ring. Each
move of a ring that expires doubles that ring's time to copy, up to one second for each MB.

| a liar tries to | why that fails |
|---|---|
| Have a live server replaced | 2f+1 members of the catalog must report the server silent, and the wait starts again whenever f+1 do not. An honest member reports that only if 2f+1 members of one of the server's rings miss its heartbeats too, or see in them that it has been stuck for 10 s, so flooding the server with clients' requests is not enough. Missing votes count only under f+1 leaders who sit in one ring. |
| Claim to have room, or none | Free space only rules a server out. It never ranks one. A liar can thus refuse seats, which it could do anyway. |
| Accept seats and never take them, or play dead in turns | Each time, the server gets no seat for twice as long as before, starting from `--rest`. A failed move of several seats is retried one seat at a time, so that no honest server shares the blame. |
| Forge a decision with the catalog's past keys | The catalog's members show each new epoch to every ring, usually within one period. From then on a proof must lead through that very epoch. |
| Have a policy signed that names other keys than the catalog's | `keel admin sign` checks them. A ring obeys only a proof that leads through the catalog's committee that it knows, and keeps its size. |
| Use the policy of past administrators | A proven order's policy must name the last change of administrators, even if the same people signed it. |
| Pad a proven order, so that a join or the news of a split fits in no request | A proven order takes at most 48 KiB, and holds no epoch that it does not need. |
