# Judging the tests that were changed

**Decided:** of eight tests that had lost lines since 00a1d654, four are as strict as they were. The other four were looser, and have their checks back.

A model that had made none of the changes read them.

## As strict as before

| test | change | why it stays |
|---|---|---|
| `cli/tests/cluster/upgrades.rs` | Its set-up serves two releases. | Every assertion is still there. The second archive has been recovered, so its restored version has another number, which is exact too. |
| `cli/tests/cluster/sync/last_copy.rs` | Its set-up is shared, and one `verify` excludes `.keel-kept-*`. | `verify` now rightly refuses a folder with a last copy. A new test demands that, and the old one still checks the kept bytes. |
| `store/tests/store/nodes.rs` | It waits for the collector, and holds the store up once. | No assertion or bound changed, and [the old wait did not wait](bugs/K116-collector.md). All but the last four checkpoints of each run still race with the collector. |
| `mount/src/tests/fake.rs` | It follows the trait, and has more faults. | It has no assertions of the mount. Each earlier delay and lost answer is still there. |

## Looser, and mended

| test | what it had lost | now |
|---|---|---|
| The probe `months` | Nothing checked that a version survives close to its limit, in time that counts. | A version of each ring is there after 100 of 120 s, and all are gone after 140 s. Those are the old ratios, 25 and 35 of 30. It held in one run on abf0945c. |
| `space`, in `store/tests/store/leases.rs` | Any error made a pack count as empty. | Only a pack that has just been deleted does. |
| Three storms of [KR62 and K110](bugs/KR62.md) | They passed whether or not their listing failed. | Each demands its listing again. All three still fail, so each is an expected failure. |
| `python/tests/test_caches.py` | A cache's transaction was no longer tried with `write_bytes`, `write_text`, `put` and `put_file`. | All four fail, through both caches. They are expected failures of [CL11](bugs/CL11.md). |

A storm's outcome can change with the size of any message. If one of the three comes to pass, it should become a plain test. That alone does not show that the bug is fixed.

## A second reading

Another model read those repairs, and every other change to an existing test from abf0945c to 99e84ac1. One probe had lost a check, and has it back.

| test | verdict |
|---|---|
| The probe `months` | It had gained the check near the limit, but lost one: that the time before a limit is lowered counts. That is added again, and held in one run. |
| `storms.rs` | Stricter. A listing's failure was ignored, and is now demanded. Any other failure comes first, with other words. |
| `space`, in `leases.rs` | Stricter: other errors now fail it. |
| `successors.rs` | Stricter. Its new filter asserts, and loses no message. |
| `stage.rs`, `unlisted.rs`, `lost_layout.rs`, the mount's `tests/mod.rs`, the models in `spec/` | As strict. Helpers and scenes were added, with the old values as defaults. |
| `s3/history.rs` | Stricter: a gap, no gap and later pages, with versioning and without. |
| `kept_model.rs` | As strict, for the rule of [FT8](bugs/FT8.md). The log must have every kept version, S3's listing is exact, and each version is still read by its id. |
| `overwrites.rs`, and `a_process_that_read_an_earlier_version...` in `mounted.rs` | As strict, for the rule of [FT12](bugs/FT12.md). They demand the copy's bytes where they demanded no copy. That no needless copy is left is now demanded only under a lock: the rest is FM23. |
| `test_closing.py` | Stricter. Three expected failures must now pass, and the one that was added is a new case. |
| The planted bug `child-ring-inherits-from-a-fork` | Looser: it takes out two checks, so no test is known to need either alone. [K112](bugs/K112.md) says so. |

The four new `should_panic` tests are simulated, and each gave the same output in three runs on a loaded machine. So none passes by chance, but a change to the protocol's messages or timers can turn one.

The expected failure `lambda-in-own-thread` raced with its program's end, though it went the same way in 150 runs under load. Its thread now waits for the main one.

## A third reading

A model that had made none of the changes read those from cf968556 to 88bc6178, and ff61fa3f. It built and ran nothing.

### Weaker, and not mended

| test | what is no longer checked |
|---|---|
| `audit/bugs/K73.py`, deleted | A primary's memory under 5,000 saves a second, where the margin is thin: 133 MiB of 141. `memory.rs` has that load, but judges only secondaries. `crowded.py` judges primaries, under another load. |
| `audit/bugs/G5b.py`, deleted | Reads that *fail* after a pause, which only real processes showed. The two simulated tests judge slow reads. The cure was not traced, and two runs passed where about three in eight had failed, so the script may have passed by chance. |
| `audit/bugs/ZZ2.sh`, deleted | A real mapping under a stalled mount. The new tests have more cases, but a fake stands for the kernel's write-back. |
| `audit/bugs/JA11.py`, deleted | An overload's first seconds on narrow links, in the long checks. The row `narrow-link` of `stress.py` has that load, but no check runs it. |
| `a_recovery_key_of_an_earlier_release_is_no_owner_...` | It demanded a refusal at once. Now it plants the chore, and waits for a second and a block. [OP38b](bugs/OP38b.md) states that gap, P290 allows it, and a test of execution has the real upgrade. |
| The row `projects` of `lab/size.sh` | Ten users make the projects. The figure and its limit are the same, but nothing shows any more that one profile which makes thousands gets slow. No known issue says so. |

`verify_certificate.py` also accepts more: the handover to a repetition, of [OP53a](bugs/OP53a.md). That follows the format's page, but no vector was added for it, valid or not.

### As strict, or stricter

| test | verdict |
|---|---|
| `lost_rotations.rs`, `long_absences.rs` | Stricter. Two expected failures must pass. Erased bytes are watched for 60 s in place of 20, in more cases. |
| `GS10.sh`, `GS11.sh`, `LK9.sh` and `PU13.sh`, deleted | Each has a test with real processes that demands more. GS10's has a guest in place of a withdrawn link, and neither is enrolled. |
| GS7a, in `execution/grants.rs` | As strict. The link's answer must equal that for a name that never was, and the command's test checks the server's part. |
| `projects.rs`, `private_projects.rs` of the command; `keys.rs`, `censorship.rs` and the operator of the simulator | As strict, for rule Q13. Users are enrolled, or list only the layout, and a stranger must now list nothing. |
| `reads.rs`, `updates.rs`, `publications.rs` | As strict. Exactly f+1 members are asked, the bound of 8 KiB is tried on both sides, and each ruleset has its own exact outcomes. |
| The mount's `fake.rs`, `locks.rs`, `overwrites.rs` | Stricter. Reads of leases may be stale, a lease's guard is checked, and an unlock must succeed. |
| `lab/pjdfstest.toml` | Stricter: 67 fewer expected failures, and no new one. |
| The queue's and the stamps' tests, the rest of `sim/src/world`, `rate.rs`, `overloads.py`, four planted bugs | As strict. They follow new signatures. Only a new row, which kills a leader, allows its replacement. |
| The pin of `GetKept` | Changed, but 569b872d has no such message. |
| ff61fa3f | Looser only as far as rule R1 allows, by the guard that every other check of liveness has. The whole upgrade must then succeed. It blames the catalog for any first failure, so while the catalog waits for the operator it could hide another. |

### The checker's latest adaptations

These are the seven that [audit/RESULTS.md](../audit/RESULTS.md#adaptations-of-the-checker) listed as unjudged. All stay.

| adaptation | verdict |
|---|---|
| `recover`'s minute | Given only if 2f+1 of a ring are gone, as F9 says. That is stricter in `losses.py`. It cited the runbook, which does not name the minute. |
| The new words of `status` | The record still judges which versions may be unreadable. |
| The site's guess | Looser for that one request, which no promise covers. A download must agree, and is judged. |
| Exit code 5 for an upload | Only while the right is in doubt, and with those very words. |
| Exit code 3 for `link rm` and `device rm` | Only after a retry, a lapse, or a grant that did not succeed. The right counts as ended from then on. |
| `removes`, `counted`, `seasons` | They demand the same results. |
| `robbed`, `stolen_ring` | Stricter, since finding no ring to rob now fails. They try fewer placements. |
