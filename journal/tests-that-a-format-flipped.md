# Tests that a change of format flipped

**Decided:** when new bytes or a new order of starting made a simulated test miss its limit, the system was changed, and the limit and the seed were not. The changes hold.
The code is `end_round` in `reads/src/state_transfer/mod.rs`, and `promote_relayed` in `consensus/src/replica/forward.rs`.

## A copy that ran all its rounds

A new field in the founding document changed the cluster's id, and so every request's id and the shape of the map. A copy from sources that each take 550 ms then needed 21 s, against a limit of 20.
Counting the nodes sent showed 264 in the first 3 s, and then five more rounds of about 30 nodes each. A round is repeated if it took over 2 s, so that the state is recent. But a round costs the map's depth
in round trips however little has changed, so every round was long, and the sixth was no fresher than the second. A round is now repeated only while each is shorter than the last.

## A third complaint that waited

A muted leader kept its place for 1.6 s, against a limit of 1.5. The trace showed two members complaining within 0.5 s. The third was the save's witness. Its share had been full when the save came, so it
timed the save as best-effort, and went on doing so after its share had emptied. It complained only when the idle block was late. It now guarantees such a request when another member relays it as guaranteed.

The wrong guess was that this was the test's only way to fail. With seeds 0 to 19 it failed 8 times before, and 7 times after. In the one other failure that was traced, the test's own filter also drops the *next* leader's
proposals while the last is still mute. That is two faulty members at f = 1, so the limit is not promised there. The other six were not traced. The test stays as it was, and a change of timing can flip it again.

The expected failure of K43 showed its bug with only 3 to 5 of 20 seeds, and seed 0 stopped being one. It now runs all 20.

## A grace on top of a wait

Seed 14 of the storms of handovers failed once members waited 5 s for silent servers after a power cut. The leader then resigned to a silent liar, and nobody complained for 2 s, since no deadline runs for 1.5 s after a member
has caught up. That grace is for servers that start a little later, and the 5 s had already given them their time. A member that has waited now gives no more. The read that had timed out after 10 s is answered.

## Challenges that found no version

A member that had mended itself was still doubted after 45 s, since it had passed 95 challenges from each peer and needs 100. Half of the challenges pick a random section of the map, and give up after 16 that hold no versions.
The terms, the register and the books are new sections, and only 1,223 of 1,800 turns still made a challenge. With 128 tries, all of them do. A try reads a node or two, once a second.
