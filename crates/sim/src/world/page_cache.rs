//! What a cold disk has in memory, and how often a machine has had to wait for the rest.

use std::collections::BTreeMap;

use keel_proof::Hash;

/// How many nodes and chunks fit.
const CAPACITY: usize = 256;

/// The least recently used item is evicted.
#[derive(Clone, Default)]
pub struct PageCache {
    last_use: BTreeMap<Hash, u64>,
    by_last_use: BTreeMap<u64, Hash>,
    pub reader: Reader,
    pub misses: Misses,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Reader {
    #[default]
    Machine,
    Prefetch,
    /// Its thread serves no vote and no read, so its reads are left out.
    ChunkServer,
    /// A machine that will not wait.
    Trial {
        was_refused: bool,
    },
}

/// Reads that had to wait for the device.
#[derive(Clone, Copy, Debug, Default)]
pub struct Misses {
    /// On the thread of the ring part or the tree part.
    pub stalls: u64,
    pub prefetched: u64,
}

impl PageCache {
    /// False if the item is not in memory, and the reader will not wait for it.
    pub fn read(&mut self, item: Hash) -> bool {
        if !self.last_use.contains_key(&item) {
            match &mut self.reader {
                Reader::Machine => self.misses.stalls += 1,
                Reader::Prefetch => self.misses.prefetched += 1,
                Reader::ChunkServer => return true,
                Reader::Trial { was_refused } => {
                    *was_refused = true;
                    return false;
                }
            }
        }
        self.insert(item);
        true
    }

    pub fn insert(&mut self, item: Hash) {
        let now = self.by_last_use.last_key_value().map_or(0, |(last, _)| last + 1);
        self.last_use.insert(item, now).and_then(|before| self.by_last_use.remove(&before));
        self.by_last_use.insert(now, item);
        if self.last_use.len() > CAPACITY {
            self.by_last_use.pop_first().and_then(|(_, oldest)| self.last_use.remove(&oldest));
        }
    }
}
