//! The index chunks that slow gatherings have read, so that their repeats do not wait for the device again.

use std::collections::{BTreeMap, VecDeque};

use keel_proof::Blob;
use keel_proof::content::ChunkId;

/// Enough for the indexes of about 50 GB of content. The oldest go first.
const MOST_INDEXES: usize = 1024;

/// A well-formed index is never longer.
const LONGEST_INDEX: usize = 16 * 1024;

#[derive(Default)]
pub struct WalkedIndexes {
    indexes: BTreeMap<ChunkId, Blob>,
    by_age: VecDeque<ChunkId>,
}

impl WalkedIndexes {
    pub fn get(&self, id: &ChunkId) -> Option<Blob> {
        self.indexes.get(id).cloned()
    }

    pub fn keep(&mut self, id: ChunkId, index: Blob) {
        if index.len() <= LONGEST_INDEX && self.indexes.insert(id, index).is_none() {
            self.by_age.push_back(id);
        }
        if self.by_age.len() > MOST_INDEXES
            && let Some(oldest) = self.by_age.pop_front()
        {
            self.indexes.remove(&oldest);
        }
    }
}
