# Forging any message

**Decided.** Storms have an attacker that sends any kind of message from any role, built from genuine signed pieces of other rings,
epochs and times (`sim/src/world/forger/`). A checker demands that an honest member with an intact disk never gives up its voting key
(`sim/src/check/keys.rs`).
**Status:** holds.

```sh
cargo xtask sim --faults forgeries --seeds 100
```

**The problem.** A review found that one liar could make honest members erase their keys, by showing them their own old votes as votes in a ring
that had split off ([bugs-found.md](bugs-found.md)). No storm had found it. Each of our liars wrapped an honest machine, so it sent only what its role
sends, about the ring and epoch that it was in.

## How it works

The forger overhears the whole network, and files each piece of a message by its type and sender: votes, certificates, epoch changes, orders, epochs and
nonces. A forgery is a message that it has just overheard with some pieces replaced, or a blank message of any kind filled with pieces. It comes from a member, another
primary, a secondary, a writer or a stranger, and mostly arrives before the genuine one. The forger signs nothing but its own passes.

No kind can be forgotten. `piece.rs` takes every message apart in an exhaustive `match`, so a new variant or field does not compile until it is listed. That
caught two new kinds within minutes of its writing. The blank messages are found by decoding, and a test sees every kind sent from all five roles.

We considered splicing bytes, which needs no list. It could hardly put a vote from one message into a list in another.

## Does it find the bug?

We planted it again. Simply removing the fix is too easy to find, since honest members then set it off too. The planted bug affects only the votes that the sender
picks, as the original did (`r2-believes-a-forged-parents-vote`).

| forger | storms | seeds that failed |
|---|---|---|
| the first version | any faults | 0 of 500 |
| the same | only splits, moves, crashes and partitions, with forgeries from the start | 4 of 160 |
| more forgeries for messages with more pieces; a member crashes as a split begins | the same | 4 of 160 |
| a budget for each receiver, and none for liars | the same | 7 of 160 |
| the sender mostly has the genuine sender's role; lists are mostly built anew | the same | 13 of 160 |
| as it is now | the same | **31 of 320** |
| as it is now | any faults | 2 of 500 |
| it sends nothing | only splits and the rest | 0 of 320 |

The bug needs a member that missed a split, caught in the round trip in which it asks where the new ring stands, by a message with two right pieces. So the forger spends its effort on
what is rare: the nth message of a kind to one party about one ring sets off forgeries in proportion to 1/n.

Our wrong guess was that there were too few forgeries, or too few such moments. A trace showed that the budget for a new ring was being spent on honest members' answers
to the forger itself.

We tuned the forger while we knew the bug, so one seed in ten overstates what it would do for a bug that we do not know. The test runs 64 seeds, and at that rate it
would miss this bug after about one change in 700.

## What else it found

Nothing yet. With the fix in place, 4,300 storms of any faults, which also draw finite links and processors, and 1,000 storms of forgeries broke no promise.
A storm has about 220 updates, so its links and processors change the order of events, and seldom fill.
