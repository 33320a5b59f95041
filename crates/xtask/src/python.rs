//! Installs pinned Python tools, and runs the tests that are written in Python. Those are the tests that drive S3
//! tools and a browser, and the scripts that show the open bugs.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use super::command::{root, run};
use super::system;
use super::tools::{self, path_with, programs};

/// Runs pytest on the tests of this crate, with `keel` and `keel-lab` on the path. Both must have been built.
pub fn test(name: &str, arguments: &[String]) -> Result<()> {
    run(pytest(name, &format!("crates/{name}/tests"))?.args(arguments))
}

/// The same for S3, whose tests also run two SDKs.
pub fn test_s3(arguments: &[String]) -> Result<()> {
    run(pytest("s3", "crates/s3/tests")?.env("SDK_TOOLS", install_sdks()?).args(arguments))
}

/// Returns the folder that has both.
pub fn install_sdks() -> Result<PathBuf> {
    let pins = Path::new("crates/s3/tests/sdks");
    install("sdk", &pins.join("requirements.txt"))?;
    tools::install_packages("sdk-tools", &root().join(pins))
}

/// Installs what [`test()`] needs, and returns the folder of its commands.
pub fn prepare(name: &str) -> Result<PathBuf> {
    install(name, Path::new(&format!("crates/{name}/tests/requirements.txt")))
}

/// Pastes the manual's commands into demos. Some of them need the S3 tools.
pub fn paste_manual(arguments: &[String]) -> Result<()> {
    system::require(&[system::CURL, system::FUSE, system::IP, system::JQ])?;
    run(pytest_with(prepare("s3")?, "crates/xtask/tests/manual")?.args(arguments))
}

/// Pastes one page of the manual, with the `keel` in this folder.
pub fn paste_with(programs: PathBuf, page: &str) -> Result<()> {
    let tools = prepare("s3")?;
    let mut pytest = pytest_with(tools.clone(), "crates/xtask/tests/manual")?;
    run(pytest.args(["-k", page]).env("PATH", path_with([programs, tools])?))
}

/// Runs the scripts of these open bugs and prints their output, or runs those of all.
pub fn show_bugs(ids: &[String]) -> Result<()> {
    use system::*;
    require(&[BTRFS, CURL, FAKETIME, FUSE, IP, JQ, MKFS, NFT, PGREP, SOCAT, SQLITE, STRACE, XFS])?;
    // K76.py runs a test of S3 with that crate's own tools.
    prepare("s3")?;
    let output = (!ids.is_empty()).then_some("--capture=no");
    let mut pytest = pytest("bugs", "audit/bugs")?;
    run(pytest
        .args(output)
        .env("PYTHONPATH", super::python_package::lay_out()?)
        .env("KEEL_BUGS", ids.join(" ")))
}

pub fn pytest(name: &str, tests: &str) -> Result<Command> {
    pytest_with(install(name, &Path::new(tests).join("requirements.txt"))?, tests)
}

fn pytest_with(tools: PathBuf, tests: &str) -> Result<Command> {
    let mut pytest = Command::new(tools.join("pytest"));
    pytest.arg(tests).env("PATH", path_with([programs()?, tools])?);
    Ok(pytest)
}

/// Installs the pinned tools, unless they are there from last time. Returns the folder of their commands.
pub fn install(name: &str, pins: &Path) -> Result<PathBuf> {
    let folder = tools::folder(&format!("{name}-tools"))?;
    let (pins, installed) = (root().join(pins), folder.join("installed.txt"));
    if fs::read(&installed).ok() != Some(fs::read(&pins)?) {
        eprintln!("installing the tools for {name} in {}", folder.display());
        run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(&folder))
            .context("this needs Python 3.11 or later, with venv")?;
        let install = ["install", "--quiet", "--no-deps", "--no-compile", "--requirement"];
        run(Command::new(folder.join("bin/pip")).args(install).arg(&pins))?;
        fs::copy(pins, installed)?;
    }
    Ok(folder.join("bin"))
}
