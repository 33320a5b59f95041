//! Stores a member's [fallbacks](Fallback) in the index, and a copy in a file, since nothing else names their bytes.
//!
//! ```text
//! fallbacks = checksum:[u8; 32] count:u32 fallback*
//! ```

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use keel_machine::{Disk, Fallback, Jump};
use keel_proof::Hash;

use crate::checked_file;
use crate::device::Device;
use crate::index::{self, Index, Table};

const FILE: &str = "fallbacks";

pub struct Fallbacks {
    index: Index,
    path: PathBuf,
    device: Device,
    is_copied: AtomicBool,
}

impl Fallbacks {
    /// Gives the index those that it has lost. One that was only forgotten since the last copy is forgotten again.
    pub fn open(data: &Path, device: Device, index: Index) -> io::Result<Self> {
        let copied = copied_in(data)?;
        for fallback in &copied {
            if index.get::<Fallback>(Table::Fallbacks, &fallback.id()).is_none() {
                insert(&index, fallback)?;
            }
        }
        let is_copied = all_in(&index)?.is_none_or(|all| all == copied).into();
        Ok(Self { index, path: data.join(FILE), device, is_copied })
    }

    pub fn keep(&self, fallback: &Fallback) -> io::Result<()> {
        if self.index.get(Table::Fallbacks, &fallback.id()).as_ref() != Some(fallback) {
            insert(&self.index, fallback)?;
            self.is_copied.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    pub fn forget(&self, id: &Hash) -> io::Result<()> {
        let mut batch = self.index.batch();
        batch.remove(Table::Fallbacks, id);
        batch.commit()?;
        self.is_copied.store(false, Ordering::SeqCst);
        Ok(())
    }

    /// Brings the file up to date. That must precede a checkpoint, whose state may no longer list these versions.
    pub fn copy(&self) -> io::Result<()> {
        if !self.is_copied.swap(true, Ordering::SeqCst)
            && let Some(all) = all_in(&self.index)?
        {
            checked_file::write(self.device, &self.path, &all)?;
        }
        Ok(())
    }

    pub fn find(&self, disk: &dyn Disk, jump: &Jump) -> io::Result<()> {
        let mut kept = Ok(());
        jump.each_fallback(disk, |fallback| {
            if kept.is_ok() {
                kept = self.keep(&fallback);
            }
        });
        kept
    }
}

/// Those in this data folder's file.
pub fn copied_in(data: &Path) -> io::Result<Vec<Fallback>> {
    Ok(checked_file::read(&data.join(FILE))?.unwrap_or_default())
}

/// `None` if the table is damaged.
fn all_in(index: &Index) -> io::Result<Option<Vec<Fallback>>> {
    index::unless_damaged(index.page(Table::Fallbacks, None::<Hash>, usize::MAX).map(Some))
}

fn insert(index: &Index, fallback: &Fallback) -> io::Result<()> {
    let mut batch = index.batch();
    batch.insert(Table::Fallbacks, &fallback.id(), fallback);
    batch.commit()
}
