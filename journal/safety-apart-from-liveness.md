# Safety apart from liveness

**Decided.** All of safety is in `crates/consensus/src/pbft/`, and all of liveness in `crates/consensus/src/pacemaker/` (6ef84ab). Each has
private fields and returns effects. `consensus/src/replica/effects.rs` and `consensus/src/replica/liveness.rs` carry the effects out.
**Status:** holds.

**The problem.** The leader's timers had to be rebuilt, and they shared one type with the votes: 184 methods in 18 files, six of
which wrote the vote state. Entering a view also punished the old leader, and a prepare vote also started a timer.

**What went where.**

- Rule V1, which says when to leave a view, went to the pacemaker. To enter a higher view is always safe, so the pacemaker
  may ask for any view at any time.
- The pacemaker keeps its own copy of the view, and is told of each change. It judges the outgoing leader by what it knew before
  the change, which it could not do by reading PBFT's state afterwards.
- The rules for a restart (R1 to R3) stayed in `consensus/src/replica/restart.rs`, because they have timers. PBFT sees only their verdict, as
  `may_sign`. So those rules are safety outside `pbft/`, and its first comment says so.

**Effects are a struct of lists, and not one list.** A certificate can end the epoch, and the seat then makes a new `Pbft`. With one
list, a vote state of the old epoch could be logged after the new epoch's first, and a restart reads only the last. So records and
statements go first, and certificates last.

**How we checked.** The tests of the ring and the simulator passed unchanged. We did not compare the seeds' traces, since messages
now leave in a slightly different order. Someone else compared the old and new code rule by rule, and found no difference in
safety and two in liveness: a VIEW-CHANGE that ended its epoch was counted in the next, and the pacemaker's effects were still
applied after one of them had ended the epoch. Both are fixed.

## Calls that go one way

The files of `consensus/src/replica/` still called each other in a circle. A graph of the calls among its 177 methods put 16 of the 17 files in one cycle, and 20 methods
could call themselves. Now neither graph has a cycle, and the first comment of `consensus/src/replica/mod.rs` gives the order of the files.

Most of the cycles among files came from small queries, such as `may_vote`, that lived beside their heaviest user. They moved down. Four cycles were real:

| cycle | how it was broken |
|---|---|
| A PBFT rule finds a certificate, which ends the epoch, which runs a PBFT rule | `run_pbft` returns the certificates, and only `certify.rs` applies them. A new epoch's first rule can find none. |
| A new epoch handled the messages that had come early, from inside the finalizing of a block | The next poll handles them. |
| Entering a view, or forwarding a request, ran the pacemaker, whose effects can enter a view | Those two rules of the pacemaker return a plain answer. |
| A light job ran at once, and called back into its caller | `compute` returns the result. |

We did not build one queue of steps for all of the replica. A caller such as `on_sync_info` reads the state that a certificate has just left, so each such caller would have become
several steps, and a handover could have waited in the queue behind a vote of the epoch that it ends.

Only the second row changes the order in which a member acts, and only if a message of the next epoch came early. Of 40 storms, the 11 with no change of epoch
kept their digests, and so did 13 of the others.
