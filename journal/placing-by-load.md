# Placing by load

**Decided:** a cluster that is founded with several groups balances from the start. One group fills before the next, rings move whole, and a busy ring splits where its updates fall, at one character.
**Status:** holds, but a project is now cut [only with leave](splits-with-leave.md). It replaces the moves of single seats in [balancing without an operator](balancing-without-an-operator.md). **Code:** `execution/src/balance/`, `execution/src/split.rs`, `proof/src/cluster/founding.rs`.

**The problem.** A new cluster never balanced, and hashed its projects over all groups. Each group in use pays for its own ticks, syncs and blocks, so a light load took 1.7 times the cores on 32 primaries as on 8.
With a policy, a hot project split only if its names could be shown, after 70 s, and its seats then moved one by one and mixed the groups.

## Figures

All are from a machine with a load average of 100 to 250, in the development profile. **No run on an idle machine was made.**

**The light load is not judged.** The target is 1.25 times the cores of 8 primaries on 32. Three pairs gave 0.99, 1.48 and 1.13 before, and 1.64, 1.24 and 1.32 now. But the servers got under three cores whatever they asked for, and the median excess
was up to 5 s, with 739 saves unanswered in the last run of the new build. So these show nothing either way. A model's study measured 1.2 with one group in use.

`hot-project.toml --load 0.04` with 32 projects, 32 primaries and a limit of 80 updates a second, which is the default's proportion. The target is three groups within 30 s.

| | first split | leaders in three groups | all seats moved |
|---|---|---|---|
| 569b872d, by default | never | never | never |
| the same with a policy and `--split-by-name`, in a model's study | 70 s | two after 97 s | 130 s |
| now, one run | 15 s | 33 s | 60 s |

It ended as four rings. From 42 s on, with moves still under way, the busiest primary took 1.85 times the mean, against a target of 1.4. At that load most of a primary's time is fixed, and one group had nothing to do.
Each handover took 5 to 9 s there. Between four near sites it took 2.5.

With no setting at all, eight copies of 15,000 small files into one project split it after 13 s, at `p`.

## A policy that nobody signs

`init` has only the administrators' public keys, and programs that call it must keep working.

| option | verdict |
|---|---|
| `init --key` signs a policy | Not a default. An order also lapses after a day, and needs the threshold. |
| The first order of the administrators carries one along | Nobody expects `invite` to sign that. |
| Rings take an unsigned policy | A client checks a handover knowing only the cluster's id. A thief with one ring's keys could name a catalog of her own. |
| **The id commits to the founding catalog's keys** (rule E10) | One more hash. Everything that takes a signed policy takes this one. |

The order has no free field, not even its limits: a ring's anchor names the order's digest, so a relay that could vary it could spoil the anchor.

Only a founding with a second primary at four sites gets it. A cluster of one group has nothing to place, so it keeps its old id, runs no surveys, and gives its catalog no power over rings. The price is that a cluster which grows into several groups needs `keel admin balance set`, as `add` then says.

[Filling one group first](rings-with-no-project.md#filling-one-group-first) was turned down before because nothing would have moved the data on. So a new project is hashed over all groups whenever no policy is in force. A third of a small disk counts as a full group.

## A boundary that shows no name

| option | verdict |
|---|---|
| A header holds a hash of its boundary, which members open for those with a right | It hides all. But every check of a range, in clients, secondaries and certificates, would change. Not built. |
| Split by a hash of the path | Every listing would ask every ring. |
| **One character,** the roundest between two first characters | It cuts no top-level folder, so a move or a publication inside one stays one step. |

**The limit:** a project whose load is all under one top-level folder, such as `runs/`, does not split without `--split-by-name`. That is a common shape. Only the first option would lift it.

To know where updates fall, the ring notes the first character of every 32nd. Sampling files by their times needs no note, but finds nothing in a large ring: half a minute of updates touches under a thousandth of 100 million files.

## Lasting load

The old rule left out a rate of over three times the average until it had lasted, and then averaged it in over six periods. So it was slow for a real rise, and a doubling of a busy ring for two periods still split it (FS12).
Now a ring's lasting rate is its lowest of three periods. The average jumps up to that, and nothing splits and no group opens beyond it. The average and its swing still weigh the moves, since the lowest rate of a surging load is too erratic for that.

The period is 3 s, and not 10. A survey grows with the cluster, so a member waits at least 40 ms for each primary, up to 8 s. After a decision, members report five times as often.

## Wrong guesses

- *Moves and splits can be decided side by side.* In the first run, seven small rings took all the places for moves and filled the empty groups while the hot ring was still splitting. No ring now sets out while a split is near.
- *A step of a move costs its copying.* It took 6.5 s, of which 3.4 were the members' wait before they announce an epoch. The balancer now announces it.
- *A half inherits half of its parent's lowest rate.* That was from the rise, so a half with 56 updates a second counted as 23, moved, and split only after 27 s more. It now inherits half of the latest rate.

## The lab

A benchmark of 12 s cannot wait for a cluster to spread. So the lab founds its projects in as many groups as balancing would open for the updates of the warm-up. At a light load that is one, as in a real cluster. At a heavy load it is all, by hash, as before. **So those runs show no gain or cost of the moves themselves.**

## What stands in the way, and next steps

1. A ring of seven needs four handovers (rule M5), and each joiner begins to copy only when its own is ordered. Let all seven copy at once, in `consensus/src/replica/membership.rs`. For a large ring that is a quarter of the time.
2. Rings are never swapped, and never packed again when the load falls.
3. Groups go by the primaries' ranks at each site. After a removal the ranks shift, and a later move then has fewer seats to change than it should, or more.
4. Several primaries on one disk each report all its free space.
5. A drained server is excepted by signing the policy, so `drain` in a cluster of several groups now asks for one more order.
6. K36, K37's lying joiner and KR88 are open.

## Beside the protocol's rules

The protocol leaves out these reasons and details, which still hold.

- **S8.** A ring samples every 32nd update, and keeps the last 96 of those.

## The three decisions

The catalog decides three things, in this order:

1. **Replace.** A dead server's seat goes to the least loaded primary at its site. If none may take it, it goes to the site nearest the ring's home at which the ring has no member.
2. **Split.** A ring that stays over a limit for three periods splits, unless all its sites have only one primary. So does one with over half the limit and over one group's share.
3. **Move.** The n-th primary of each site is in the n-th group. One group takes all, up to the limit. Beyond that, enough are opened to give each two thirds of it. A ring moves f seats at a time, the leader's first.

Each move lowers the sum of the squares of the primaries' loads, so under a steady load the moves end. Under a changing load a seat moves at most once in each `--rest`.
