//! Stores a member's [fallbacks](Fallback) in the index, and a copy in a file, since nothing else names their bytes.
//!
//! New ones are appended to the file, which is written anew once half of it has been forgotten.
//!
//! ```text
//! fallbacks = page*
//! page      = checksum:[u8; 32] length:u32 count:u32 fallback*
//! ```

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use keel_machine::{Disk, Fallback, Jump};
use keel_proof::{Hash, encode};
use parking_lot::Mutex;

use crate::device::{self, Device};
use crate::index::{self, Index, Table};

const FILE: &str = "fallbacks";
const PAGE: usize = 1024;

pub struct Fallbacks {
    index: Index,
    path: PathBuf,
    device: Device,
    backlog: Mutex<Backlog>,
    /// How many the file has. `None` if nothing can be appended to it.
    copied: Mutex<Option<usize>>,
}

/// How the index differs from the file.
#[derive(Default)]
struct Backlog {
    new: Vec<Hash>,
    forgotten: usize,
}

impl Fallbacks {
    /// Gives the index those that it has lost. One that was forgotten since the file was last written is forgotten again.
    pub fn open(data: &Path, device: Device, index: Index) -> io::Result<Self> {
        let mut count = 0;
        let is_intact = each_copied(data, |fallback| {
            count += 1;
            match index.get::<Fallback>(Table::Fallbacks, &fallback.id()) {
                None => insert(&index, &fallback),
                Some(_) => Ok(()),
            }
        })?;
        // The index may have some that the file lacks.
        let is_empty = is_intact && count == 0 && page(&index, None)?.is_none_or(|it| it.is_empty());
        let copied = Mutex::new(Some(0).filter(|_| is_empty));
        Ok(Self { index, path: data.join(FILE), device, backlog: Mutex::default(), copied })
    }

    pub fn keep(&self, fallback: &Fallback) -> io::Result<()> {
        if self.index.get(Table::Fallbacks, &fallback.id()).as_ref() != Some(fallback) {
            insert(&self.index, fallback)?;
            self.backlog.lock().new.push(fallback.id());
        }
        Ok(())
    }

    pub fn forget(&self, id: &Hash) -> io::Result<()> {
        let mut batch = self.index.batch();
        batch.remove(Table::Fallbacks, id);
        batch.commit()?;
        self.backlog.lock().forgotten += 1;
        Ok(())
    }

    /// Brings the file up to date. That must precede a checkpoint, whose state may no longer list these versions.
    pub fn copy(&self) -> io::Result<()> {
        let mut copied = self.copied.lock();
        let (new, forgotten) = {
            let mut backlog = self.backlog.lock();
            (std::mem::take(&mut backlog.new), backlog.forgotten)
        };
        let count = copied.take().map(|count| count + new.len());
        let written = match count {
            Some(count) if forgotten == 0 || 2 * forgotten < count => self.append(&new).map(|()| Some(count)),
            _ => {
                self.backlog.lock().forgotten -= forgotten;
                self.rewrite()
            }
        };
        *copied = match written {
            // The index has them, and a full disk gains room only by checkpoints.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => None,
            written => written?,
        };
        Ok(())
    }

    fn append(&self, ids: &[Hash]) -> io::Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        for ids in ids.chunks(PAGE) {
            write_page(
                &mut file,
                &Vec::from_iter(ids.iter().filter_map(|id| self.index.get(Table::Fallbacks, id))),
            )?;
        }
        self.device.sync(&file)?;
        self.device.sync_name(&self.path)
    }

    /// Returns how many it wrote, or `None` if the table is damaged, and the file stays as it is.
    fn rewrite(&self) -> io::Result<Option<usize>> {
        let draft = self.path.with_extension("draft");
        let written = self.write_all(&draft);
        if !matches!(written, Ok(Some(_))) {
            device::if_found(fs::remove_file(&draft))?;
            return written;
        }
        fs::rename(draft, &self.path)?;
        self.device.sync_name(&self.path).and(written)
    }

    fn write_all(&self, path: &Path) -> io::Result<Option<usize>> {
        let mut file = File::create(path)?;
        let mut count = 0;
        let mut after = None;
        loop {
            let Some(page) = page(&self.index, after)? else { return Ok(None) };
            let Some(last) = page.last() else { return self.device.sync(&file).map(|()| Some(count)) };
            after = Some(last.id());
            count += page.len();
            write_page(&mut file, &page)?;
        }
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
    let mut all = Vec::new();
    each_copied(data, |fallback| {
        all.push(fallback);
        Ok(())
    })?;
    Ok(all)
}

/// Passes over a damaged page, and returns whether there was none.
fn each_copied(data: &Path, mut visit: impl FnMut(Fallback) -> io::Result<()>) -> io::Result<bool> {
    let Some(file) = device::if_found(File::open(data.join(FILE)))? else { return Ok(true) };
    let mut file = BufReader::new(file);
    let mut is_intact = true;
    while !file.fill_buf()?.is_empty() {
        let (checksum, bytes) = match <(Hash, Vec<u8>)>::deserialize_reader(&mut file) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => return Ok(false),
            read => read?,
        };
        match borsh::from_slice::<Vec<Fallback>>(&bytes) {
            Ok(page) if Hash::of_bytes(&bytes) == checksum => page.into_iter().try_for_each(&mut visit)?,
            _ => is_intact = false,
        }
    }
    Ok(is_intact)
}

fn write_page(file: &mut File, page: &[Fallback]) -> io::Result<()> {
    let bytes = encode(&page);
    file.write_all(&encode(&(Hash::of_bytes(&bytes), bytes)))
}

/// `None` if the table is damaged.
fn page(index: &Index, after: Option<Hash>) -> io::Result<Option<Vec<Fallback>>> {
    index::unless_damaged(index.page(Table::Fallbacks, after, PAGE).map(Some))
}

fn insert(index: &Index, fallback: &Fallback) -> io::Result<()> {
    let mut batch = index.batch();
    batch.insert(Table::Fallbacks, &fallback.id(), fallback);
    batch.commit()
}
