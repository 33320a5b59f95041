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
