//! Finds the local names that are not as the record has them, with 17 bytes of memory for each file.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use keel::Kind;

use super::record::Record;
use crate::Entry;
use crate::entry::Stamp;

/// A digest of each name in the record, and of its local side. The hashes have a new key each time.
pub struct Digests {
    hasher: RandomState,
    /// Only an upload asks which disk a name was on, and a first download cannot tell.
    is_upload: bool,
    /// Sorted by the name's.
    all: Vec<(u64, u64)>,
    is_seen: Vec<AtomicBool>,
    /// How many changes the record's file has, outdated ones too.
    pub changes: usize,
}

/// What a local entry must have, for the record to vouch for it.
#[derive(Hash)]
enum Look {
    Stamped(Option<[u64; 6]>),
    /// A folder's time alone is not worth a sync.
    Folder(Option<u32>),
}

/// The digest of a name that the record has forgotten.
const FORGOTTEN: u64 = 0;

impl Digests {
    pub fn of(record: &Record, is_upload: bool) -> io::Result<Self> {
        let mut digests =
            Self { hasher: RandomState::new(), is_upload, all: Vec::new(), is_seen: Vec::new(), changes: 0 };
        record.each_change(|name, noted| {
            let digest = noted.map_or(FORGOTTEN, |(agreed, disk)| {
                let local = if is_upload { agreed.source } else { agreed.destination };
                let look = match local.attributes.kind {
                    Kind::Folder => Look::Folder(local.attributes.mode),
                    _ => Look::Stamped(local.stamp.map(Stamp::numbers)),
                };
                digests.digest(name, look, disk)
            });
            digests.all.push((digests.hasher.hash_one(name), digest));
        })?;
        digests.changes = digests.all.len();
        // Of a name's changes the last counts.
        digests.all.reverse();
        digests.all.sort_by_key(|(name, _)| *name);
        digests.all.dedup_by_key(|(name, _)| *name);
        digests.all.retain(|(_, digest)| *digest != FORGOTTEN);
        digests.is_seen.resize_with(digests.all.len(), AtomicBool::default);
        Ok(digests)
    }

    pub fn names(&self) -> usize {
        self.all.len()
    }

    /// Notes that the disk has this name, and returns whether it is as recorded.
    pub fn sees_as_recorded(&self, name: &str, entry: &Entry, disk: Option<u64>) -> bool {
        let (Some(at), Entry::Local(local)) = (self.find(name), entry) else { return false };
        self.is_seen[at].store(true, Ordering::Relaxed);
        let is = |look| self.all[at].1 == self.digest(name, look, disk);
        match local.attributes.kind {
            // The record has no permissions if the source has none.
            Kind::Folder => is(Look::Folder(local.attributes.mode)) || is(Look::Folder(None)),
            _ => !local.is_in_memory && is(Look::Stamped(Some(local.stamp.numbers()))),
        }
    }

    pub fn has_seen_all(&self) -> bool {
        self.is_seen.iter().all(|is_seen| is_seen.load(Ordering::Relaxed))
    }

    /// Whether the record has this name, and the disk has not.
    pub fn misses(&self, name: &str) -> bool {
        self.find(name).is_some_and(|at| !self.is_seen[at].load(Ordering::Relaxed))
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.all.binary_search_by_key(&self.hasher.hash_one(name), |(name, _)| *name).ok()
    }

    fn digest(&self, name: &str, look: Look, disk: Option<u64>) -> u64 {
        self.hasher.hash_one((name, look, disk.filter(|_| self.is_upload))) | 1
    }
}
