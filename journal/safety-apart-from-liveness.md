# Safety apart from liveness

**Decided.** All of safety is in `crates/consensus/src/pbft/`, and all of liveness in `crates/consensus/src/pacemaker/` (6ef84ab). Each has
private fields and returns effects. `consensus/src/replica/agree.rs` calls both, and carries the effects out.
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

**What is not done.** The files of `consensus/src/replica/` still call each other in a circle: catching up, certifying and changing the epoch.
