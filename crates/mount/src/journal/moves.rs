//! The renames of saved folders that Keel may have done only a part of. Each has a file `moving-*` in the journal.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use keel::exact::Content;
use keel::{Attributes, VersionNumber};

use super::{files_named, or_none};

const PREFIX: &str = "moving-";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Move {
    pub from: String,
    pub to: String,
    /// There is at least one. No other moves unless the first has.
    pub files: Vec<MovingFile>,
    /// The latest version at the first file's new path, before the move.
    pub replaces: VersionNumber,
    /// Names the mount that began it, as its leases do.
    pub holder: Option<u64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct MovingFile {
    pub path: String,
    pub version: VersionNumber,
    pub content: Content,
    pub attributes: Attributes,
}

impl Move {
    pub fn all(journal: &Path) -> io::Result<Vec<Self>> {
        let files = files_named(journal, PREFIX)?.into_iter();
        files
            .filter_map(|file| or_none(fs::read(file)).transpose())
            .map(|it| borsh::from_slice(&it?))
            .collect()
    }

    pub fn new_path(&self, path: &str) -> String {
        format!("{}{}", self.to, &path[self.from.len()..])
    }

    /// Returns once the record outlives a power cut.
    pub fn record(&self, journal: &Path) -> io::Result<()> {
        let draft = journal.join("move.new");
        let mut file = File::create(&draft)?;
        file.write_all(&borsh::to_vec(self)?)?;
        let sync = |file: File| if cfg!(test) { Ok(()) } else { file.sync_all() };
        sync(file)?;
        fs::rename(draft, self.file(journal))?;
        sync(File::open(journal)?)
    }

    pub fn end(&self, journal: &Path) -> io::Result<()> {
        or_none(fs::remove_file(self.file(journal))).map(drop)
    }

    fn file(&self, journal: &Path) -> PathBuf {
        journal.join(format!("{PREFIX}{:016x}", crc_fast::crc64_nvme(self.from.as_bytes())))
    }
}
