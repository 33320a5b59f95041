//! Looks names up in a record's file, with 16 bytes of memory for each.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use borsh::BorshDeserialize;
use keel_proof::limits::PATH_BYTES;

use super::{Changes, FORMAT, MARK, Noted, Record, SPARE_CHANGES, append, scan_batches};
use crate::sync_folder;

/// No change is longer.
const CHANGE_BYTES: usize = PATH_BYTES + 512;

/// How many changes are written together when the file is made anew.
const BATCH: usize = 10_000;

/// The names that a record had when this was made. Of two with one hash it has only the later, which at worst makes the
/// other a conflict.
pub struct Index {
    file: File,
    hasher: RandomState,
    /// The hash of each name, and the offset of its last change. Sorted.
    places: Vec<(u64, u64)>,
}

/// Marks the offset of a change that forgets its name.
const FORGETS: u64 = 1;

impl Index {
    pub fn names(&self) -> usize {
        self.places.len()
    }

    fn get(&self, name: &str) -> io::Result<Option<Noted>> {
        let Ok(at) = self.places.binary_search_by_key(&self.hasher.hash_one(name), |(hash, _)| *hash) else {
            return Ok(None);
        };
        let (found, noted) = self.change_at(self.places[at].1)?;
        Ok(noted.filter(|_| found == name))
    }

    fn change_at(&self, place: u64) -> io::Result<(String, Option<Noted>)> {
        let mut bytes = [0; CHANGE_BYTES];
        let length = self.file.read_at(&mut bytes, place >> 1)?;
        BorshDeserialize::deserialize(&mut &bytes[..length])
    }
}

impl Record {
    /// It also mends the file, so that it can be added to. `None` if that is of another format.
    pub fn index(&mut self) -> io::Result<Option<Index>> {
        if !self.path.try_exists()? {
            self.begin_anew()?;
        }
        let hasher = RandomState::new();
        let mut places = Vec::new();
        let scanned = scan_batches(&self.path, |name, noted, offset| {
            places.push((hasher.hash_one(&name), offset << 1 | u64::from(noted.is_none())));
        })?;
        let Some(sound_bytes) = scanned else { return Ok(None) };
        places.retain(|(_, place)| place >> 1 < sound_bytes);
        let changes = places.len();
        // Of a name's changes the last counts.
        places.sort_unstable_by_key(|(hash, place)| (*hash, std::cmp::Reverse(*place)));
        places.dedup_by_key(|(hash, _)| *hash);
        places.retain(|(_, place)| place & FORGETS == 0);
        places.shrink_to_fit();
        let index = Index { file: File::open(&self.path)?, hasher, places };
        if changes > 2 * index.names() + SPARE_CHANGES || sound_bytes < index.file.metadata()?.len() {
            self.write_anew(&index)?;
        }
        (self.written, self.is_whole, self.needs_rewrite) = (Changes::new(), false, false);
        Ok(Some(index))
    }

    /// Reads these names, in place of those that have been read. Call it when all is flushed.
    pub fn read_by<'a>(&mut self, index: &Index, names: impl IntoIterator<Item = &'a str>) -> io::Result<()> {
        self.written.clear();
        for name in names {
            if let Some(noted) = index.get(name)? {
                self.written.insert(name.into(), Some(noted));
            }
        }
        self.is_whole = false;
        Ok(())
    }

    /// Forgets every name.
    pub fn begin_anew(&mut self) -> io::Result<()> {
        (self.written, self.is_whole, self.needs_rewrite) = (Changes::new(), true, true);
        self.write()
    }

    /// The index goes on reading the old file.
    fn write_anew(&self, index: &Index) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&[MARK, FORMAT].concat())?;
        for places in index.places.chunks(BATCH) {
            let changes: io::Result<Changes> =
                places.iter().map(|(_, place)| index.change_at(*place)).collect();
            append(file.try_clone()?, &changes?)?;
        }
        file.sync_data()?;
        fs::rename(draft, &self.path)?;
        sync_folder(&self.path.with_file_name(""))
    }

    /// A file with no name, beside the record.
    pub fn scratch_file(&self) -> io::Result<File> {
        let path = self.path.with_extension("steps");
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        fs::remove_file(path)?;
        Ok(file)
    }
}
