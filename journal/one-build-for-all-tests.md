# One build for all tests

**Decided:** every crate has a dev-dependency on `crates/features`, which asks for all features that any crate needs. A development build names no commit. It holds.

## The problem

Cargo resolves features for the packages that a command selects. So 26 usual commands built `proof` in 15 ways, and after the check `cargo test -p keel-cli` compiled 18 of Keel's crates again.
And `build.rs` watched Git's log, so every commit compiled `cli` and its 20,700 lines of tests.

## The options

| option | verdict |
|---|---|
| Cargo's `feature-unification` | Not stable in Rust 1.95. |
| `cargo-hakari` as it is meant, a dependency of every crate | The list has tokio's `test-util`, which would ship. Every crate would wait for all dependencies before it compiles, and users of the library would get them too. |
| hakari's list as a dev-dependency | Chosen. There are two builds: that of the tests, and that of `cargo run` and the packages. `cargo programs` builds the programs the first way. |
| a quick `release`, and a new profile for benchmarks | Not done. Every script that times `target/release` would silently time a slower build. Only `cli` now has 16 units there, and the README's first command no longer uses that profile. |

The check compares `cargo tree` of each crate with the workspace's, so it needs no hakari.

## A build from nothing

This is `cargo run -- demo -- keel cat keel://demo/hello.txt` with no `target`, on an idle machine of 32 cores, three times each, in turn. The aim of two minutes is missed.

| | seconds | processor seconds |
|---|---|---|
| 569b872d | 157, 140, 144 | 2,404, 2,112, 2,166 |
| 12,000 more lines, and 17 crates of macros unoptimised | 153, 156, 146 | 2,170, 2,134, 2,011 |

On a busy machine each optimised macro had taken half a minute, ahead of all that uses it, so we expected a gain from `opt-level = 0` for those. None showed, and it is taken out again.
The whole gain for the README's first command is from leaving `--release` out. Half the cores idle on average. The longest chain seen was `s3s`, `keel-s3` and `keel-cli`, so look there next.

## Optimising less

A build of all tests took 4,700 processor seconds: 1,220 for the dependencies, 1,860 for Keel's crates and 1,640 for their tests. About 500 of the first were macros and their parsers, since a level for `"*"` overrides Cargo's rule that macros are not optimised.
[A patch](optimising-less.patch) gives level 3 only to 22 dependencies that loop over bytes or keys, and has `.ci/run` keep no incremental caches. The same command as above, on 32 cores of a shared host, in turn:

| | seconds | processor seconds |
|---|---|---|
| every dependency at level 3 | 204, 282, 177 | 3,203, 3,917, 2,868 |
| 22 of them | 174, 183, 145 | 2,406, 2,498, 2,002 |

**The limit is one chain.** In the best run, `keel-proof` began at 11 s, `keel-client` ended at 58, `keel-s3` at 95 and `keel-cli` at 142. Each interface compiles the library's futures again.

**Why it is only a patch.** With it, `only_new_bytes_move_and_each_member_keeps_them_once` failed in 4 runs of 25, and without it in none of 36. We did not trace that.
The test abandons an upload with up to 4 MiB on its way, and allows 2 MiB for them, so a slower path for bytes would explain it. Try `rustls` and `bytes` at level 3, or let the test wait for those bytes.

**What else failed.** We tried level 0 for `cli`, `s3`, `web` and `mount`. Within minutes a tester's `CopyObject` overflowed the gateway's stack of 2 MiB, so it was taken out before it was timed.

## The check

Under a load of 100 to 200, all 3,037 tests passed in 1,253 s. The 772 tests with clusters were 14,300 s of the sum, and each reserves one or two cores. So only sharing or shrinking clusters can reach 600 s, and that is not begun.
One test took 709 s, nearly all in the Python verifier, which checked the same signatures for each order. With a cache it takes 152 s. `target/nextest/default/times.xml` has each test's time.
