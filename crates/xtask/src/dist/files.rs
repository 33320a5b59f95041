//! What every kind of package needs: the version, and helpers that write files.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::command::{output, root, run};

pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// The oldest C library that the binary runs with. A computing cluster's login node is often many years old.
pub const GLIBC: &str = "2.17";

/// What `keel-gateway@NAME` finds in `/etc/keel`.
pub const OPTIONS: [&str; 3] = ["s3.conf", "status.conf", "web.conf"];

pub fn write(file: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    let written = file.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(file, bytes));
    written.with_context(|| format!("cannot write {}", file.display()))
}

pub fn write_program(file: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    write(file, bytes)?;
    Ok(fs::set_permissions(file, fs::Permissions::from_mode(0o755))?)
}

pub fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    to.parent().map_or(Ok(()), fs::create_dir_all)?;
    run(Command::new("cp").arg("-RT").arg(from).arg(to))
}

/// A unit, its options or its script. Every kind of package has those of the Debian package.
pub fn unit_source(name: &str) -> Result<String> {
    Ok(fs::read_to_string(root().join("deploy/debian").join(name))?)
}

/// The commit's time in Unix seconds, which stands for the time of the build.
pub fn commit_time() -> Result<String> {
    let time = output(Command::new("git").args(["log", "-1", "--format=%ct"]).current_dir(root()));
    Ok(time.context("the packages are built in a clone of the repository")?.trim().to_owned())
}

/// A command that takes the commit's time for the present.
pub fn dated(program: impl AsRef<OsStr>) -> Result<Command> {
    let mut command = Command::new(program);
    command.env("SOURCE_DATE_EPOCH", commit_time()?).env("TZ", "UTC").env("LC_ALL", "C");
    Ok(command)
}

/// Gives every file the permissions and the time that it has in anyone's build.
pub fn settle(tree: &Path) -> Result<()> {
    run(Command::new("chmod").args(["-R", "u=rwX,go=rX,a-s"]).arg(tree))?;
    let date = format!("--date=@{}", commit_time()?);
    run(Command::new("find").arg(tree).args(["-exec", "touch", "--no-dereference", &date, "{}", "+"]))
}

/// Lays the tree out as a system's package has it: under `usr/`, with the gateways' options in `etc/`.
pub fn install(tree: &Path, top: &Path) -> Result<()> {
    let usr = top.join("usr");
    copy_tree(tree, &usr)?;
    fs::rename(usr.join("share/systemd/user"), usr.join("lib/systemd/user"))?;
    fs::remove_dir(usr.join("share/systemd"))?;
    for name in OPTIONS {
        write(&top.join("etc/keel").join(name), unit_source(name)?)?;
    }
    Ok(())
}
