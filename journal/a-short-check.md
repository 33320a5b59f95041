# A short check

**Decided:** one scheduler, nextest, runs every test, and each cluster reserves cores. The build comes first, and what only computes runs [on spare cores](#spare-cores). What cannot fail, or takes hours, is `cargo xtask long`.
There is one outside checker. This holds. The code is `xtask/src/check.rs`, `xtask/tests/outside.rs` and `.config/nextest.toml`.

## The problem

The check took 24 minutes on 32 cores, and failed by chance on a busy machine. We ran each Rust test under `time`, 24 at once, on a machine that others were loading too.

| | tests | seconds, summed | processor seconds |
|---|---|---|---|
| `cli/tests/cluster` | 304 | 3,550 | 2,150 |
| the simulator | 440 | 1,650 | 1,400 |
| the lab's processes | 22 | 200 | 190 |
| all other Rust tests | 1,090 | 290 | 160 |
| the S3 suite, on 4 workers | 153 | 121 | 390 |
| the browser's suite, on 4 workers | 17 | 19 | 58 |

So the tests are 4,400 processor seconds, or 140 s of the whole machine. The rest of the time was waiting:

- The scripts of open bugs slept for over six minutes, one after another, and could not fail.
- `cargo test` runs 46 programs in turn, and each ends with one slow test and 31 idle cores.
- One test takes 305 s, because `recover` waits out its patience with a stalled joiner. Under `cargo test` nothing overlapped its end.
- clippy and the build ran in turn, though the build's last minute keeps few cores busy.

## The options

**How many cores does a cluster need?** We guessed four, for its 16 processes. The busiest cluster test averaged 2.9 cores, the mean was 0.66, and the tests of outages and orders averaged 0.16 to 0.38.

| a cluster reserves | core-seconds of all tests, estimated | on 32 cores |
|---|---|---|
| 4 cores | 18,700 | 10 minutes, before the build |
| 2 cores | 11,300 | 6 minutes |
| 2 cores, or 1 if it mostly waits (chosen) | 9,700 | 5 minutes |

The slow modules start first, so that the 305 s overlap everything else.

**The Python suites** could run beside nextest, with some cores taken off its share. Those cores would idle once the suites had ended, and four cores have none to give. So each suite is one Rust test, which reserves 4 or 6 cores.
On a small machine it then runs alone, with no further code.

**clippy** could run beside the tests, at low priority. But it holds Cargo's lock, which nextest needs at its start, and compiling beside clusters is what made them fail. It has a build folder of its own instead.

**nextest** is built from its crate, pinned and unoptimised: 250 processor seconds, beside the build. A prebuilt binary would be quicker, but needs another host or another package manager.

**The Rust tests that are expected to fail** stay in the check. They cost 350 processor seconds, and unlike the scripts they can fail: when a bug is fixed, or begins to show in another way.

## What it costs

nextest gives each test a process, so two tests that shared one batch of storms each run it: 160 processor seconds.

## One outside checker

Two Python harnesses judged histories. We compared their rules, and most of the older one's were in `promise-check` already, as rules or as probes. These were not:

| only the older one | now |
|---|---|
| judged the lab's histories, from any number of machines | `lab.py` translates them into the lines of a record, and uses the same rules. The older checker's doctored histories are its tests. |
| made lab runs with each kind of fault | `lab_runs.py`, with the same runs |
| recorded against a cluster that it had not made | `visit.py`, from one machine, so its record needs no slack for clocks |
| copied with `aws` and `rclone`, restored folders and removed projects under faults, and recovered a stalled ring | `jobs.py` |

One thing is not carried over. The older harness cut the power of real disks under the lab's load of thousands of operations a second. `promise-check` cuts it under its own users and `--bulk`.

The checker's own test doctors a record, at places that depend on what happened in it. A run of one round had no place for two of the 61 doctors. So the check doctors a stored record, in which each finds one.

Neither harness had run in CI. Within an hour of one scenario's joining the check, a change to the spelling of sizes broke its users, which would otherwise have gone unseen until the next audit.

## Spare cores

A cluster reserves two cores and uses a third of them, and half the cores idle during the build's last chain. So clippy, the models, the doctests and the simulator's tests now run at the lowest priority, and reserve nothing. The tests no longer wait for clippy or the models.
The simulator keeps its own time, so it cannot miss a deadline.

A cluster still reserves two cores. Under a load of 400 on 32 cores, four of some 220 cluster tests found no quorum in time, so we did not crowd them further.

The check's longest test was then the Python suite, at 645 s on a busy machine. It now starts first, with six workers in place of four.
