//! What watches have held back or counted. It outlasts them, so that the next sync does not judge as if it were the first.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use keel_proof::encode;

const MARK: &[u8] = b"keel sync holds 1\n";

pub struct Holds {
    path: PathBuf,
    /// The files that a doubt has kept from being deleted or dated back. New files would soon outnumber them.
    names: BTreeSet<String>,
    /// How many fewer files watches have left at the destination than it had at most.
    shrunk: u64,
    is_changed: bool,
}

impl Holds {
    pub fn beside(record: &Path) -> io::Result<Self> {
        let path = record.with_extension("held");
        let (names, shrunk) = match path.try_exists()? {
            true => fs::read(&path)?
                .strip_prefix(MARK)
                .and_then(|body| borsh::from_slice(body).ok())
                .ok_or_else(|| {
                    io::Error::other(format!(
                        "{} is damaged, or a later release wrote it; remove it",
                        path.display()
                    ))
                })?,
            false => Default::default(),
        };
        Ok(Self { path, names, shrunk, is_changed: false })
    }

    pub fn has(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn hold(&mut self, name: &str) {
        self.is_changed |= self.names.insert(name.into());
    }

    pub fn release(&mut self, name: &str) {
        self.is_changed |= self.names.remove(name);
    }

    pub fn shrunk(&self) -> usize {
        self.shrunk as usize
    }

    pub fn set_shrunk(&mut self, files: usize) {
        self.is_changed |= std::mem::replace(&mut self.shrunk, files as u64) != files as u64;
    }

    pub fn write(&mut self) -> io::Result<()> {
        if self.is_changed {
            let draft = self.path.with_extension("held-new");
            let mut file = File::create(&draft)?;
            file.write_all(&[MARK, &encode(&(&self.names, self.shrunk))].concat())?;
            file.sync_data()?;
            fs::rename(draft, &self.path)?;
            self.is_changed = false;
        }
        Ok(())
    }
}
