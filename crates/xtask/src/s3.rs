//! The gateway's tests, which are in Python because its users' tools are.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, iter};

use anyhow::{Context, Result};

use crate::{cargo, root, run};

const TESTS: &str = "crates/s3/tests";

pub fn test(arguments: &[String]) -> Result<()> {
    cargo("build --locked --package keel-cli --package keel-lab", &[])?;
    // This program was built beside those two.
    let programs = env::current_exe()?.parent().context("xtask is in no folder")?.to_owned();
    let tools = install(&programs.with_file_name("s3-tools"))?;
    let path = env::var_os("PATH").unwrap_or_default();
    let path = env::join_paths(iter::once(programs).chain([tools.clone()]).chain(env::split_paths(&path)))?;
    run(Command::new(tools.join("pytest")).arg(TESTS).args(arguments).env("PATH", path))
}

/// Installs the pinned tools, unless they are there from last time. Returns the folder of their commands.
fn install(folder: &Path) -> Result<PathBuf> {
    let (pins, installed) = (root().join(TESTS).join("requirements.txt"), folder.join("installed.txt"));
    if fs::read(&installed).ok() != Some(fs::read(&pins)?) {
        eprintln!("installing the S3 tools in {}", folder.display());
        run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(folder))
            .context("the S3 tests need Python 3.11 or later, with venv")?;
        let install = ["install", "--quiet", "--no-deps", "--no-compile", "--requirement"];
        run(Command::new(folder.join("bin/pip")).args(install).arg(&pins))?;
        fs::copy(pins, installed)?;
    }
    Ok(folder.join("bin"))
}
