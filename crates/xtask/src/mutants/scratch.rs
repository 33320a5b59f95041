//! A copy of the tree, under `target/mutants`. It stays between runs, so that builds are incremental.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};

use super::{Mutant, Test, patch};
use crate::command::{cargo_command, root};

/// All that it takes to build and run the tests.
const COPIED: [&str; 8] = [".cargo", "Cargo.lock", "Cargo.toml", "crates", "deploy", "docs", "lab", "spec"];

pub struct Scratch(PathBuf);

impl Scratch {
    /// Brings the copy up to date. That also removes any patch that an interrupted run left behind.
    pub fn refresh(number: usize) -> anyhow::Result<Self> {
        let copy = root().join(format!("target/mutants/{number}"));
        fs::create_dir_all(&copy)?;
        for name in COPIED {
            mirror(&root().join(name), &copy.join(name)).with_context(|| format!("cannot copy {name}"))?;
        }
        Ok(Self(copy))
    }

    /// Plants the mutant, calls `run`, and restores the file.
    pub fn with<T>(&self, mutant: &Mutant, run: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let file = self.0.join("crates").join(&mutant.file);
        let sound = fs::read_to_string(&file)?;
        fs::write(&file, patch::apply(&sound, &mutant.find, &mutant.put)?)?;
        let result = run();
        fs::write(&file, sound)?;
        result
    }

    /// Runs one test. A test that does not build or does not exist is an error, so that it is not counted as a
    /// catch.
    pub fn passes(&self, Test { package, target, name }: &Test) -> anyhow::Result<bool> {
        let output = cargo_command()
            .current_dir(&self.0)
            .args(["test", "--package", &format!("keel-{package}")])
            .args(match target.as_str() {
                "lib" => vec!["--lib"],
                "bin" => vec!["--bins"],
                test => vec!["--test", test],
            })
            .args(["--", "--exact", name])
            .env("CARGO_TARGET_DIR", self.0.join("target"))
            .envs([("CARGO_PROFILE_DEV_OPT_LEVEL", "0"), ("CARGO_PROFILE_DEV_DEBUG", "false")])
            .output()
            .context("cannot run cargo")?;
        let report = String::from_utf8_lossy(&output.stdout);
        match (report.contains("1 passed; 0 failed"), report.contains("0 passed; 1 failed")) {
            (false, false) => {
                bail!("{name} did not run:\n{}{report}", String::from_utf8_lossy(&output.stderr))
            }
            (passed, _) => Ok(passed),
        }
    }
}

/// Makes `to` a copy of `from`. Files that are already equal are not written, since cargo rebuilds by modification
/// time.
fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        let bytes = fs::read(from)?;
        return if fs::read(to).is_ok_and(|held| held == bytes) { Ok(()) } else { fs::write(to, bytes) };
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        match (from.join(entry.file_name()).exists(), entry.file_type()?.is_dir()) {
            (true, _) => {}
            (false, true) => fs::remove_dir_all(entry.path())?,
            (false, false) => fs::remove_file(entry.path())?,
        }
    }
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        mirror(&from.join(&name), &to.join(&name))
    })
}
