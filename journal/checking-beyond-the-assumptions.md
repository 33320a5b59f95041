# Checking beyond the assumptions

A model that had written none of Keel made this check, after eras, terms, restores, reconciling and the new `sync` had landed. [RESULTS.md](../audit/RESULTS.md) has its figures.

## The problem

The recorder's runs all stayed within the promise: f faulty members and a site. So nothing was ever dropped, and the four new promises had no run under load. Its checker
could not judge such a run either, since it turns numbers into counts, and after a loss one count has two contents.

| option | |
|---|---|
| Excuse the dropped versions in each of the checker's rules | Twenty rules would each get a way to look away, and the runs within the promise would share it. |
| Scripted probes, with one user and one file | The tests have those. They found neither of the first two bugs below. |
| The same users, and a second, short judge that uses whole numbers | Chosen. `losses.py` and `check_losses.py` add to the old rules, and change none. |

## What it found

All three bugs lie where two features meet.

**`mv` printed a number with no era.** A move's outcome has only its first file's number, so the command added 1 to the number that each file replaced. After a recovery it said 3 of
version 1000000003. After a lossy one, 3 can be a dropped version. The first `disaster` run had it, and passed: the checker then compared counts alone. The rule on whole numbers landed minutes later,
and failed 8 of the 12 runs on those programs. The others had moved no file in a recovered ring. The number now takes the era of the outcome's.
The certificate's era would be wrong, since an outcome can be proved after a later recovery.

**`sync` unlinked a last copy.** All primaries were put back, and the ring went on from a secondary's state, which lists versions without their bytes. A colleague saved the file again. `sync` found the old
local bytes' hash in the history, took that as proof, and replaced the file. The audit could not read that version. Seed 2320 showed it.

| cure | |
|---|---|
| Fetch the old bytes before unlinking | It doubles each download, a lost version takes 30 s to fail, and a cache's answer does not show that the ring has them. |
| Keep the file if the ring was ever recovered | Safe, but the kept folder then grows for good. |
| Keep it if the version is of an earlier era | Chosen. Each file is kept at most once for each recovery. |

Two things are left. A `mv` of such a version gives it a number of the new era, so a `sync` that has agreed on it under the new name would still trust it. That is from reading the code, and was not tried.
And a `sync` to Keel takes a listed version as saved, so it does not put the lost bytes back. The runbook says to use `cp`.

**No ring voted after an upgrade.** An upgrade held early in the check, and seed 2424 stuck for good. My first guess was its longer outage, 266 s against 87. A short probe stuck after every pause from 60 s to 5,000 s,
and never without the upgrade, so it was a change in between. A new rule refused a header that carries a term across a member's outage. Under the first rules every term is 0, so every header did.
The rule now begins with the second rules. The test of the archive hung too, but had not been run since.

## What was wrong with the checker

- The forger still spoke wire version 5, and reads and submissions had gained fields. Five probes failed at once. The floods would have passed, and reached nothing.
- The recorder took every 303 of the site's delete for a new version. The site also says 303 if that user has deleted the file meanwhile, and seed 2110 met that: her gateway had, 70 ms into the call.
  The new rule needs both another update with that number, and her other delete. A second model checked it, and the excuse below.
- `status` now reports a `rotate` that was cut short, until another has ended. That stopped `rotates` 2201 at its first calm. The finding is now allowed, but only after a `rotate` has failed.
- My first runs of restores demanded a calm with no finding, though `status` rightly says that members lack some versions' bytes. That stopped seeds 2001, 2022 and 2023 before their audits.
- `months` expected versions to expire during a pause of all machines, which P7 now rules out. It now checks that they stay, and then expire as the ring runs. Nobody else has checked that change.
- My copy of the checker lacked `docs/reference/certificate.md`, so the outside verifier could not start in three runs. One more run never began, since I changed branches under it.
- That second model noticed that P17 had become weaker when the two checkers were merged. A user's own fresh read or update counts as a sight of its ring again.

## What else was seen

After a restore, `recover` waits two minutes for bytes that nobody has, though the rings save meanwhile. A read of such a version takes 30 s to say that it is lost.

The machine had 32 cores, and mostly a load of 150 to 650, from builds and from too many runs of mine at once. Five runs lacked answers. No fault or order was under way in any of those spells, and three came before the first fault.
Plain reads, which need no quorum, then took up to 4 to 17 s, where their medians were 0.1 to 0.7 s. In 2101 the ring had just three voters, and one entered an epoch 1.2 s after the others. None was run again.
