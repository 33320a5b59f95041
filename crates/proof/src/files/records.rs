//! Rule W19: what names and metadata count against a quota.
//!
//! A name counts once and for good, since its last version stays. That pays for a delete while it is the latest, so
//! deleting a file never needs room. What the first rules stored counts for nothing.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Metadata, Version};

/// About what an entry takes in the map, besides its path and its metadata.
const ENTRY_BYTES: usize = 128;

/// So much in each ring is free, so that a few files fit in a quota of their exact size.
const FREE_BYTES: u64 = 64 * 1024;

/// The room that a project's names and versions take in one ring's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordBytes(pub u64);

impl RecordBytes {
    /// The part that counts against the limit.
    pub fn counted(self) -> u64 {
        self.0.saturating_sub(FREE_BYTES)
    }

    pub fn count(&mut self, bytes: u64) {
        self.0 = self.0.saturating_add(bytes);
    }

    pub fn uncount(&mut self, bytes: u64) {
        self.0 = self.0.saturating_sub(bytes);
    }

    /// Adds what counts in another ring.
    pub(crate) fn merge(&mut self, other: Self) {
        self.0 = self.0.max(other.0).saturating_add(self.counted().min(other.counted()));
    }
}

pub fn metadata_bytes(metadata: &Metadata) -> usize {
    metadata.iter().map(|(name, value)| 8 + name.len() + value.len()).sum()
}

/// A name or a version, with this many bytes of path and metadata.
pub fn of_entry(bytes: usize) -> u64 {
    (ENTRY_BYTES + bytes) as u64
}

/// An old or a pinned version, of a path of this length.
pub fn of_old(path: usize, version: &Version) -> u64 {
    let is_free = version.is_of_first_rules() || version.is_restoration();
    if is_free { 0 } else { of_entry(path + metadata_bytes(&version.metadata)) }
}

/// A latest version, besides its name.
pub fn of_latest(path: usize, version: &Version) -> u64 {
    if is_bare_delete(version) { 0 } else { of_old(path, version) }
}

/// A staged version, with the name that it may need.
pub fn of_staged(path: usize, version: &Version) -> u64 {
    if is_bare_delete(version) { 0 } else { of_entry(path) + of_old(path, version) }
}

fn is_bare_delete(version: &Version) -> bool {
    version.content.is_none() && version.metadata.is_empty()
}
