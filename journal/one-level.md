# One level for the cluster

**Decided:** the cluster's level is the catalog's ruleset. Only the administrators' order raises it, and every ring's handover carries that order (rule E11). The catalog also keeps one turn to stop servers (E12).
**Code:** `execution/src/{upgrade,made_up,turns}.rs`, `consensus/src/replica/upgrade.rs`, `net/src/level.rs`, `proof/src/extension.rs`, `admin/src/{level,turns}.rs`.

## The problem

A model's study upgraded four servers from 00a1d654 to 569b872d. Either release's client was refused by the other's servers. A server that had run the new release for 3 s could not go back.
And every ring changed its rules with three of four members upgraded, since any member could ask and a quorum could vote. So an upgrade stopped 40 labs at once.

## Where the level lives

| option | verdict |
|---|---|
| A record in the catalog, which rings import through its log | The study's plan. But a client must now verify a committee one level above its own. So 2f+1 stolen keys could hand a ring over to a level that no server knows, and no recovery could lower it. Before, the check of a committee's shape refused that. |
| A member votes for a raise only once its own directory shows the record | Votes would depend on what each server has heard, and an honest leader would be blamed by a slow member. The same theft works. |
| **The catalog's own ruleset, raised by an order that each handover carries** | Chosen. Rule E6 already has handovers carry orders, so the theft needs the administrators' keys. There is no new record: every directory has the catalog's chain, and so the order. |

An order expires after a day, but a ring may be down for longer. So only the catalog asks about expiry, and another ring asks whether its own state shows the catalog at that level.
Without that second test, an order that was signed and given up would raise single rings for ever.

If the administrators change between the catalog's handover and a ring's, the ring refuses the old order. `keel status` then says to run `finish` again, which signs a new one.

**A recovery used to take the newest rules that its command knew.** That would now be an upgrade that nobody ordered. It keeps the ring's level. But it may not have heard of the handover that raised it, and a client that has would refuse it for going back.
So the test is now against the header that it builds on.

**`RaiseRules` stays,** up to level 3 only. Old blocks hold it, and a store of 569b872d needs some way there. A block that handed over by itself could not be told from an old one at a replay.

## Room to grow

| what | option | verdict |
|---|---|---|
| versions, ledgers, outcomes, records | A counted tail in each type | A new field in every type and in each place that makes one, and it covers only the types that we think of today. |
| | **Readers ignore what follows a value** | Chosen. The map's leaves already count and hash each value's bytes. It is one function, and covers every value. The types' own bytes never change, so neither do requests that hold a version, nor a guest's signed answer. |
| headers, committees | **A tail behind one more spare bit** | They are hashed by encoding them again, so the bytes must be kept. Without a tail they have the bytes that they had: every pinned sample and vector passes unchanged. It is at most 255 bytes, and refused at level 3. |
| refusals | Decode any unknown tag as "unknown" | Some refusals have fields, so their length is unknown. |
| | **`Refusal::Later(u16)`** | Chosen. |
| links | A level in the greeting | Not needed. The version of messages is the level plus 5, so the greeting keeps its bytes. |
| how long a client lasts | A committee names its oldest reader | It would let a client last for several levels. But no later release could test that promise against all of them. A client reads exactly one level more, and a later release may allow its own more. |

Two values read to their own end, and so cannot gain a field in this way: a project's logged change, and the empty mark of a revoked key. A later level must give those new keys.

## The made-up level

It has a message, an operation, a refusal, a kind of record, a field in each version, tails in headers and committees, and a mark of the data folder.

A second build of the workspace would add ten minutes to the check, and the simulator needs both builds in one process. So a server's level is a field of its `Verifier`, which every part already has.
A real process takes it from a variable that only a build with debug assertions reads.

The price: **the "old" build can decode the new message and operation.** The simulator makes up for that, and fails if an honest server sends either to an old one.
Tails, added fields, the record and the refusal are truly unknown to every reader. From the next release on, the real earlier program should be used too.

## The runs

`cargo xtask long upgrade` has eight sites, rings of seven, wide-area delays and the development programs. It ran once, on a busy machine: 32 cores at a load of 70 to 130.
A steady saver in each of two buckets usually waited 0.21 to 0.27 s.

| step | saves | the longest wait, above the usual | simulated, f = 1 | simulated, f = 2 |
|---|---|---|---|---|
| no restart | 176 | 0.08 s | | |
| forward | 523 | 0.39 s | 0.25 s | 0.25 s |
| back | 578 | 0.68 s | 0.22 s | 0.21 s |
| forward again | 521 | 0.24 s | 0.19 s | 0.21 s |
| finish | 156 | 0.32 s | 0.15 s | 0.18 s |

The simulated figures are whole waits, and its test fails at 1 s. The real run only prints its waits, since no test times anything. Its savers reach only two buckets' rings.

Until the level had risen, the users made 10,412 requests, all with the earlier build. The recorder itself cut 291 short. The other 10,121 were all answered. Two operators asked for the turn at once 21 times, and each time exactly one was told yes.
The checker found no breach, then or in the round of faults at the new level.

In CI, `levels.rs` rolls four real sites, and `no_upgrade_breaks_a_promise` runs 24 storms.

## Taking turns

| option | verdict |
|---|---|
| A lease at each primary | Not atomic: two operators could each get half. |
| An order of the administrators | A site's operator is seldom one, and would wait for signatures at each restart. |
| Several turns, if the rings could bear them together | Rings of four bear one site, and every site is in some. It would save nothing. |
| **One record in the catalog, which any enrolled user may take** | Chosen. It needs no new operation. The refusal names the holder. |

The rings are surveyed after the turn is taken. With only the survey before, another site could stop and give the turn back in between.

A user can hold the turn for ever by renewing it, until she is revoked. At first the turn outlasted that by up to 12 hours (UP2). It stops no server from being restarted, since the answer is only advice.

An administrator's profile is not enrolled, and was told to ask a project's owner (PC16). It is now told how to enrol. To let it take the turn, the catalog would have to take plain saves from keys that it has no record of.

**`finish` looks twice** (UP3). It used to look only before its question and its signatures, which can take hours, and shut out a site that had gone back meanwhile. It now looks again just before it submits, and refuses during a turn.
It cannot hold the turn itself, for the reason above. The catalog could refuse the order during a turn, but then any user could overrule the administrators.
So a site can still be told yes in the round trip between that look and the order. It then fares as one that goes back after `finish`: the old build refuses to run, and the new one catches up.

## Next steps

1. No profile, journal or sync's record has a format that depends on the level yet. The first release that changes one must keep the old until `Directory::level` rises, and add that to the made-up level.
2. The server marks its folder when its directory shows the new level, which may be a moment after one of its rings has. In that moment an old build starts, refuses the new blocks, and stops on the chain.
3. A server does not tell its parts a client's level. The first release with a new reply needs that: `Network::is_behind` has it.
4. No model in `spec/` has levels.
