//! Installs pinned Python tools, and runs the tests that are written in Python. Those are the tests that drive S3
//! tools and a browser, and the scripts that show the open bugs.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result};

use super::command::{root, run};

/// Runs pytest on the tests of this crate, with `keel` and `keel-lab` on the path. Both must have been built.
pub fn test(name: &str, arguments: &[String]) -> Result<()> {
    run(pytest(name, &format!("crates/{name}/tests"))?.args(arguments))
}

/// Runs the scripts of these open bugs and prints their output, or runs those of all.
pub fn show_bugs(ids: &[String]) -> Result<()> {
    let output = (!ids.is_empty()).then_some("--capture=no");
    run(pytest("bugs", "audit/bugs")?.args(output).env("KEEL_BUGS", ids.join(" ")))
}

fn pytest(name: &str, tests: &str) -> Result<Command> {
    let tools = install(name, &Path::new(tests).join("requirements.txt"))?;
    let mut pytest = Command::new(tools.join("pytest"));
    pytest.arg(tests).env("PATH", path_with([programs()?, tools])?);
    Ok(pytest)
}

/// Installs the pinned tools, unless they are there from last time. Returns the folder of their commands.
pub fn install(name: &str, pins: &Path) -> Result<PathBuf> {
    let folder = programs()?.with_file_name(format!("{name}-tools"));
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

/// A value for `PATH` in which these folders come first.
pub fn path_with(folders: impl IntoIterator<Item = PathBuf>) -> Result<OsString> {
    let path = env::var_os("PATH").unwrap_or_default();
    Ok(env::join_paths(folders.into_iter().chain(env::split_paths(&path)))?)
}

/// The folder of this program, in which cargo builds `keel` and `keel-lab` too.
pub fn programs() -> Result<PathBuf> {
    Ok(env::current_exe()?.parent().context("xtask is in no folder")?.to_owned())
}
