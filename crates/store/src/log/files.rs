//! The file operations that the log needs, and their implementation on a real file system.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::PathBuf;

use keel_proof::PublicKey;

use crate::Error;
use crate::device::{self, Device};

/// A folder of files that are named by numbers. A crash may undo any part of any change that has not been synced.
pub trait Files {
    /// The server whose log this is meant to be, if that matters.
    fn owner(&self) -> Option<PublicKey> {
        None
    }

    fn list(&self) -> io::Result<Vec<u64>>;

    /// `None` if there is no such file.
    ///
    /// ⚠ An unreadable page is an error. It must not pass for a torn write: after a power cut, the last group that was synced
    /// lies beyond the point that its header knows of. Nor for damage, or one passing fault could cost every member its votes.
    fn read(&self, file: u64) -> io::Result<Option<Vec<u8>>>;

    /// Creates the file if need be.
    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn sync(&mut self, file: u64) -> io::Result<()>;

    /// Drops a file's bytes from this offset on.
    fn truncate(&mut self, file: u64, offset: u64) -> io::Result<()>;

    fn rename(&mut self, from: u64, to: u64) -> io::Result<()>;

    fn remove(&mut self, file: u64) -> io::Result<()>;

    /// Makes all creations, renames and removals of files durable.
    fn sync_names(&mut self) -> io::Result<()>;

    /// Moves all the files out of the way, atomically and durably.
    fn set_aside(&mut self) -> io::Result<()>;
}

pub struct Folder {
    path: PathBuf,
    owner: PublicKey,
    device: Device,
    /// The file last used, which is nearly always the next one too.
    open: Option<(u64, File)>,
}

impl Folder {
    pub fn open(path: PathBuf, owner: PublicKey, device: Device) -> io::Result<Self> {
        // The log holds the voting key.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        device.sync_name(&path)?;
        device.keep_only_stored(&path)?;
        Ok(Self { path, owner, device, open: None })
    }

    /// For reading only. The folder stays as it is.
    pub fn existing(path: PathBuf, owner: PublicKey) -> Self {
        Self { path, owner, device: Device::default(), open: None }
    }

    fn file(&mut self, name: u64) -> io::Result<&File> {
        let file = match self.open.take() {
            Some((open, file)) if open == name => file,
            _ => File::options().write(true).create(true).truncate(false).open(self.path_of(name))?,
        };
        Ok(&self.open.insert((name, file)).1)
    }

    fn path_of(&self, file: u64) -> PathBuf {
        device::numbered(&self.path, file)
    }
}

impl Files for Folder {
    fn owner(&self) -> Option<PublicKey> {
        Some(self.owner)
    }

    fn list(&self) -> io::Result<Vec<u64>> {
        device::numbers_in(&self.path)
    }

    fn read(&self, file: u64) -> io::Result<Option<Vec<u8>>> {
        device::if_found(fs::read(self.path_of(file))).map_err(|error| Error::reading(&self.path, error))
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file(file)?.write_all_at(bytes, offset)
    }

    fn sync(&mut self, file: u64) -> io::Result<()> {
        let device = self.device;
        device.sync(self.file(file)?)
    }

    fn truncate(&mut self, file: u64, offset: u64) -> io::Result<()> {
        self.file(file)?.set_len(offset)
    }

    fn rename(&mut self, from: u64, to: u64) -> io::Result<()> {
        self.open = None;
        fs::rename(self.path_of(from), self.path_of(to))
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        fs::remove_file(self.path_of(file))
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.device.sync_folder(&self.path)
    }

    fn set_aside(&mut self) -> io::Result<()> {
        device::set_aside(&self.path)?;
        *self = Self::open(self.path.clone(), self.owner, self.device)?;
        Ok(())
    }
}
