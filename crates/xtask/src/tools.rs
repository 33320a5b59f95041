//! Where the programs are built, and where the pinned tools are installed: all in Cargo's build folder.

use std::env;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use super::command::{cargo_command, run};

/// The folder of this program, in which cargo builds `keel` and `keel-lab` too.
pub fn programs() -> Result<PathBuf> {
    Ok(env::current_exe()?.parent().context("xtask is in no folder")?.to_owned())
}

/// The folder of this name in `target`.
pub fn folder(name: &str) -> Result<PathBuf> {
    Ok(programs()?.with_file_name(name))
}

/// A value for `PATH` in which these folders come first.
pub fn path_with(folders: impl IntoIterator<Item = PathBuf>) -> Result<OsString> {
    let path = env::var_os("PATH").unwrap_or_default();
    Ok(env::join_paths(folders.into_iter().chain(env::split_paths(&path)))?)
}

/// Builds `NAME@VERSION`, unless it is there from last time, and returns the folder of its commands. These tools
/// only start other programs, so they are not worth optimising.
pub fn install_crate(pinned: &str) -> Result<PathBuf> {
    let root = folder("cargo-tools")?;
    let mut install = cargo_command();
    install.args(["install", "--quiet", "--locked", "--debug", pinned, "--root"]).arg(&root);
    // On the path, so that cargo does not advise putting it there.
    run(install.env("PATH", path_with([root.join("bin")])?).env("CARGO_PROFILE_DEV_DEBUG", "false"))?;
    Ok(root.join("bin"))
}

pub fn empty_folder(folder: PathBuf) -> Result<PathBuf> {
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    fs::create_dir_all(&folder)?;
    Ok(folder)
}

/// Installs the npm packages that the folder `pins` locks, unless they are there from last time. Returns their folder.
pub fn install_packages(name: &str, pins: &Path) -> Result<PathBuf> {
    crate::system::require(&[crate::system::NPM])?;
    let tools = folder(name)?;
    let lock = pins.join("package-lock.json");
    let installed = tools.join("installed.json");
    fs::create_dir_all(&tools)?;
    if fs::read(&installed).ok() != Some(fs::read(&lock)?) {
        for name in ["package.json", "package-lock.json"] {
            fs::copy(pins.join(name), tools.join(name))?;
        }
        let install = ["ci", "--silent", "--ignore-scripts", "--no-audit", "--prefix"];
        run(Command::new("npm").args(install).arg(tools.canonicalize()?))?;
        fs::copy(lock, installed)?;
    }
    Ok(tools)
}
