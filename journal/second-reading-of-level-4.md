# A second reading of level 4

**Found:** no test in the crates is weaker than in 0.3.0. One change of execution was not behind level 4. The manual has narrowed P490, and four bugs that were listed as fixed are fixed only in part.
**Status:** a model that wrote none of the code made this reading, from cf968556 to 455bf401. It ran no test of the crates, and no planted bug. **Code:** none.

## The method

It read every hunk that takes a line from a test, a checker, a workload or a planted bug, but for renames of the rulesets. A script then compared each older function of tests, to find additions and the tests inside source files.
It read the whole diff of `execution`, `proof` and `wire`. New tests were not judged, and the shortened pages of the manual were not compared with every promise.

## Tests that changed

| where | change | verdict |
|---|---|---|
| `.config/nextest.toml` | The simulator's tests may take 1,800 s, and not 900, since they now run at the lowest priority. | **A raised limit.** It only ends a hang, and those tests go by simulated time. |
| `lab/size.sh`, `projects` | Ten users make the projects, since one profile gets slow with thousands. | **A changed workload,** with the same bar. That slowness has no id. |
| `lab/workloads/balanced.toml`, `lab/tests/processes/balancing.rs` | They give leave to split. | [LM6](bugs/LM6.md) requires it. Their figures are no longer a default cluster's. |
| `client/tests/core/updates.rs` | 3 KiB became 8, and 4 became 16. | As strict: they follow `CHEAP_BYTES`, on both of its sides. |
| `client/tests/core/reads.rs` | It expects f+1 reads at once. | The rule has changed, and the count is exact. |
| `server/src/memory.rs` | Blocks count once, and not twice. | The same sum, since their share has doubled. |
| `store/src/shared.rs` | One quick sync no longer clears a stall. | The rule of [CO42](bugs/CO42.md), with more cases. |
| `mount/src/tests/sharing.rs` | The first create in a new folder may wait. | The cost of [LM5](bugs/LM5.md). The other 499 still may not. |
| `execution/tests/execution/grants.rs` | A link's listing of an earlier moment shows the present, and is not refused. | The refusal is still tested, for an upgraded cluster. |
| `execution/tests/execution/balancing.rs` | The old cuts are tested under ruleset 3, and ruleset 4 has leave. | As strict. |
| `sim/tests/seats/long_absences.rs` | It watches for 60 s, and not 20, in more cases. | Stricter. |
| `cli/tests/cluster`: `projects`, `private_projects`; `sim/tests`: `keys`, `censorship` | A stranger lists no projects, and users are enrolled first. | Rule Q13. |
| `cli/tests/cluster`: `consent`, `web`, `lost_rotations` | A merge is told, a range past the end gets 416, and `recover` must succeed. | As strict, or stricter. |
| `cli/tests/cluster`: `levels`, `operations`, `upgrades`; `wire/tests` | Levels and formats are one higher. | The pinned bytes are the same. The version is still pinned, in `pinned.txt`. |
| `web/tests`: `test_guests`, `test_sign_in` | One waits for a stronger condition. One sleeps a second, since a provider counts whole seconds. | As strict. |
| `audit/promise-check/levels.py` | It rolls real releases, cuts power, and fails on a failed save. | Stricter. |
| `audit/bugs` | Six scripts went with their bugs, and PU13's lost its pipe. | [K73](bugs/K73.md)'s test judges only secondaries, and [RD4](bugs/RD4.md) is open. |
| planted bugs | Some have moved, and some follow their code. `size-misses-saves-after-the-reconciler` went with its code. | That one's test stays. |

No older test has gained `--keep-going`. Where one has gained `--yes`, that is for a new step.

## Execution, proofs and messages

`LeaseWalk::against` began after the count of leases under every ruleset. Under ruleset 3, take a move or a delete with the guard `Unleased("")`, in a project that has a lease.
0.3.0 reads the count as a lease, and takes its map for damaged. The new build applied the update. So a hand-made request could get a block that only upgraded members can execute. No client was seen to send it, and it was not run.

What guests are told has changed at once, and not at level 4. A link is denied a version that never was, and an adder is shown the version that she has just saved. Neither is an outcome or a root.

The protocol lacked the date of a repeated lowering (W8), and the guard of an exclusive create (X12). The table of rulesets lacked six changes. They have them now.

## Promises

P229 is whole: 0.3.0's manual had `--erase-files` already. P490 allows three exceptions, and the page now has five, of which one is wider.
A warning or a weaker promise is no fix, so [BG3a](bugs/BG3a.md), [DS2a](bugs/DS2a.md), [PR1a](bugs/PR1a.md) and [WB8](bugs/WB8.md) are open. Each has a script, which showed it once, and whose control passed.
