//! Keeps `crates/features` true, so that the tests of any one crate use the build that the check has made.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};

use super::command::{cargo_command, root, run};
use super::tools;

const HAKARI: &str = "cargo-hakari@0.9.39";

pub fn write() -> Result<()> {
    run(Command::new(tools::install_crate(HAKARI)?.join("cargo-hakari")).args(["hakari", "generate"]))
}

pub fn check() -> Result<()> {
    let shared = builds(&["--workspace"])?;
    for folder in fs::read_dir(root().join("crates"))? {
        let manifest = folder?.path().join("Cargo.toml");
        let own = builds(&["--manifest-path", &manifest.to_string_lossy()])?;
        let others = Vec::from_iter(own.difference(&shared));
        ensure!(
            others.is_empty(),
            "run `cargo xtask features`: the tests of {manifest:?} alone build {others:?}"
        );
    }
    Ok(())
}

/// Each crate that these packages' tests need, with its features.
fn builds(packages: &[&str]) -> Result<BTreeSet<String>> {
    let mut tree = cargo_command();
    tree.args(["tree", "--locked", "--quiet", "--prefix", "none", "--format", "{p} {f}"]);
    let output = tree.args(packages).current_dir(root()).output()?;
    ensure!(output.status.success(), "{tree:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.lines().map(|line| line.trim_end_matches(" (*)").into()).collect())
}
