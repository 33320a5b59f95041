//! What every kind of package needs: the version, and helpers that write files.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::command::run;

pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// The oldest C library that the binary runs with. A computing cluster's login node is often many years old.
pub const GLIBC: &str = "2.17";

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
