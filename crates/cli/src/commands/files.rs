//! Reading and writing the files that people pass to each other, such as invitations, orders and key backups.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use keel_proof::Document;
use tempfile::NamedTempFile;

pub fn read<T: Document>(path: &Path) -> Result<T> {
    let parse = || anyhow::Ok(T::from_text(&fs::read(path)?)?);
    parse().with_context(|| format!("cannot read {}", path.display()))
}

/// Writes a file atomically and durably. Only its owner can read it.
pub fn write(path: &Path, text: &str) -> Result<()> {
    let steps = || {
        let path = std::path::absolute(path)?;
        let folder = path.parent().context("it is no file's name")?;
        fs::create_dir_all(folder)?;
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        anyhow::Ok(fs::File::open(folder)?.sync_all()?)
    };
    steps().with_context(|| format!("cannot write {}", path.display()))
}
