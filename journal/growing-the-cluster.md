# Growing the cluster

**Decided:** no server or client does work for every other. The search for a moved ring slows as the cluster grows, and a client dials only its own projects' rings.
**Status:** holds. The clients' budgets have since changed ([bounding a read](bounding-a-read.md)), and rings can now split and move by themselves. **Code:** `reads/src/follow/discovery.rs`, `proof/src/cluster/placement.rs`.

The design meant that nothing should grow with the cluster: trees of bounded fan-out, two followers a site for each ring, and
primaries in groups that never talk to each other. In a calm cluster that held. What broke was all in the paths for when
something is wrong or new, which a small cluster never strains. `docs/scaling.md` at 2972340d has the figures.

## Looking for a ring that may have moved

The first start of 1,000 processes, on one crowded machine, never finished its preload. The load average reached 1,700. One
secondary's log showed 232 connections to primaries, where it needs about 40.

A follower with no header, or one three seconds old, supposed that the ring's members might all have been replaced. So twice a second,
for each of its rings, it asked another primary, and all began with the same one. With 8 primaries that is one stranger at
most. With 256 it is some 16,000 questions a second, most needing a handshake, just when the rings are trying to certify their
first headers. Each primary that was asked also kept an empty holding for that ring, and polled it for ever.

We did not remove the search: it is how followers find a ring that was recovered onto new machines while the catalog was down.
Now, in `reads/src/follow/discovery.rs`:

- Age counts from when the follower began, so a start is no emergency.
- It asks first those whom the catalog names as the ring's new members.
- It asks other strangers from a random place in the list, and the more there are, the more slowly.
- A level of the tree with four times the followers asks its far candidates for parent a quarter as often. This spares the catalog's members.

The busiest server's peers, in the reads part's test world (`crates/reads/tests/reads/crowds.rs`):

| | asking at every beat | now |
|---|---|---|
| 15 s of silent rings, 160 servers | 120 | 77 |
| the same, 480 servers | 360 | 67 |
| the catalog, when 455 servers start at once | 151 | 88 |

The price: in a cluster of 256 primaries, a ring that moved wholly, and that the catalog was not told of, takes a follower about
ten minutes to find. A deep follower of the catalog whose every ancestor lies takes 8 s or more to ask a member.

## What a client works out and dials

Each client ranked every site's secondaries for every ring as it started: 380,000 hashes and 1.5 MB at this size, even to save
one file. The ranking now belongs to the directory, which clients share. It costs a multiplication for each pair, and a ring is ranked
in full only when it is used.

A client that kept its links warm dialled every member of every ring, so every primary. It now dials those of its own projects.
All of a site's clients also read the catalog from the same secondary, though every secondary holds it. Each now draws its own.

That change of hash made a fault test fail: `a_parent_that_withholds_or_trails_is_left_within_three_seconds`. A follower left its
parent, and then moved up to the very member that had starved that parent. With other ids the timing had been lucky. We tried
making a better candidate for parent push a current header before it is trusted, and the test passed. We dropped that, since the rule that holds such a
parent to 100 ms ([the-trees-of-secondaries.md](the-trees-of-secondaries.md)) arrived meanwhile and passes it too. The test is unchanged.

## What a silent connection costs

With 6,000 to 7,400 clients a primary used 670 to 750 MiB, in a run that was short of CPU. Counting the allocations of 2,000 quiet
connections showed 45.6 KB each, of which 32 KiB was the buffer that saves system calls under TLS. That buffer is now let go of whenever the socket is empty.

| a quiet connection | before | after |
|---|---|---|
| at the server, bytes | 45,555 | 12,771 |
| at the client | 44,413 | 11,565 |

A handshake costs the server about 0.26 ms, so 12,000 clients arriving at once are three seconds of one core. A full server pays
that before it can refuse, and those it refused came back twice a second. They now wait about four.

## Which ring a project goes to

Primaries scale only as far as the load is spread over their groups. The lab dealt projects out to a home's rings in turn, most
popular first, which put every site's busiest project in the first group. The `keel` command hashes the project's name. The lab now
calls the same function. The busiest group's share of the updates, worked out from the workload's weights:

| groups | even | in turn, 120 projects | by name | in turn, 1,200 | by name |
|---|---|---|---|---|---|
| 2 | 50% | 65% | 52% | 58% | 51% |
| 4 | 25% | 48% | 32% | 38% | 30% |

So even with 1,200 projects the second doubling can give at most 1.73 times, if a group's cost is in step with its updates. A name
cannot foretell a project's load. Evening that out is left to the operator, who can move and split rings.

## Wrong guesses, and what is left

- We expected a primary's cores to limit the updates. With 8, 16 and 32 primaries none used more than 2.4 of its 8. What gave way was
  always the busiest home's saves, at about 100 to 140 MB/s from its leader. Having members pass blocks on would spare the leader,
  for one more hop. It is not built, and we have not shown that the leader's link is the cause.
- We expected 1,000 processes to fit on 16 machines, since they idle on 25 cores. At peak they take 91, against 41 for 72 processes.
- A client's budgets for hedges and retries were sized for a lab's gateway. With 12,000 separate clients at peak on 8 primaries, each has a
  full reserve, and a slow moment became a lasting collapse. With 24 primaries it did not. A client that has seen little
  should probably start with little to spend. That is not tried.
