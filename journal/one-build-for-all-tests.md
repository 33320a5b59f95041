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
