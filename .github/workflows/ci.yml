name: ci

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

env:
  CARGO_INCREMENTAL: "0"

jobs:
  check:
    # The tests run whole clusters of real processes, so a runner with more cores is much faster.
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install
      # The tests of host names make network namespaces of their own.
      - run: sudo sysctl kernel.apparmor_restrict_unprivileged_userns=0
      - run: .ci/run
      # The tests that need root.
      - run: >-
          sudo --preserve-env env "PATH=$PATH" "HOME=$HOME" target/cargo-tools/bin/cargo-nextest nextest run --workspace --locked
          the_promises_hold_under_faults folders::mounts::

  documents-and-dependencies:
    runs-on: ubuntu-24.04
    timeout-minutes: 30
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install
      - run: cargo doc --workspace --no-deps --document-private-items --locked
      - run: cargo check --manifest-path fuzz/Cargo.toml --locked
      - run: cargo install --locked cargo-deny@0.22.3
      - run: cargo deny check licenses sources bans
