# CK1: beside a lying leader, `upgrade finish` fails after 90 s on an announcement

**State:** open. A model found it.

**Rank:** mild. It is a stall of one command. Nothing is lost, and no answer is wrong. Model-made, and seen only in the simulator.

**It takes** a catalog leader that attacks by `CrowdOut`, and a ring that changes its epoch while the job runs, as when an interrupted `replace` goes on.

**The promise:** P571 and P39: run again, `upgrade finish` completes, and one server cannot stop it.

**Expected:** after the storm's faults end, the job succeeds. **Got:** `Catalog(Unavailable)`, after three tries of 30 s. Whether a further run succeeds was not tried.

**The trace** of `keel-sim --seed 30050033 --faults upgrades`, on f3870d62:

- 4.3 s: the catalog saves an announcement of ring 1, then in epoch 1.
- 7.35 s: the job begins. At 8.07 s ring 1 enters epoch 2.
- 8.14, 38.9 and 69.7 s: the job announces ring 1. The leader s0 never orders that, and is not deposed.

**The likely cause,** read from the code and not tested: the job surveyed just before epoch 2, so its announcement repeats the catalog's and counts as a stranger's. `is_old_news` in `admin/src/operator.rs` excuses that only if the catalog has the ring's *newest* committee, which is now epoch 2. `submit_patiently` then resends the stale operation. This is seed 20006597's bug in `journal/seeds-on-the-new-designs.md`, by another path.

**How often:** one storm in this check, on f3870d62. It replays on 26ea712a. `audit/RESULTS.md` has the count of storms.

**Elsewhere:** every caller of `announce_patiently`.
