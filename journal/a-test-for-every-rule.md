# A test for every rule

**Decided:** each rule has a scripted test, and a planted bug that the test must catch. The bugs are patches to a scratch copy, and never switches in the code.
**Status:** holds. **Code:** `xtask/mutants.toml`, `consensus/tests/member/`.

**The problem.** A rule that guards against a rare attack can be deleted and leave every test green. We wanted each
one to have a test that fails without it, and a way to show that it does.

## Where to script the attack

| option | verdict |
|---|---|
| Random storms alone | They had passed with all nine bugs of [the ring's review](bugs-found.md) in place. A storm's liars send only what someone thought of. |
| A scenario in the simulator | Right for what spans servers: receipts, recoveries, stalls. To put one member in an exact spot, it must first steer all the others there. |
| One real member, with the test as the other three | Chosen for the rules of voting, views and restarts. The test holds the others' keys, so any lock or fork is a line or two. The tests take about a second in all. |

Its weakness is that it shows a member obeying a rule, and not that the rules together are safe. That is left to the
storms and to the argument in [changing-the-view.md](changing-the-view.md).

## How to plant the bugs

Switches in the code would need one build for all mutants, but would put every bug in the files that ship. We did not
build that. Each mutant is a patch to a scratch copy, built unoptimised and incrementally, and only its own test runs.
A mutant that does not compile is an error and not a catch. Patches rot, so an ordinary test checks that each applies.

The first run took 298 s for 79 mutants, from an empty build folder on a crowded machine. Two survived:

- A client that showed a late save to the members only after 3 s. Its test checked that it did so, and not when.
- A joiner that asked for its seat with content lacking. In its scenario the search for that content never ended, so
  an earlier condition held the joiner back, and this one was never reached.

Both tests had looked as if they covered their rule. The first is now stricter, and the second rule has a test of its own.

A mutant also corrected us. We thought that three late leaders would excuse each other for good, but the test passed
without the fix. The stalled leaders had complained of themselves, which counts as resigning, and a liar would not.
With those complaints withheld, and seven leaders, the test fails as it should.
