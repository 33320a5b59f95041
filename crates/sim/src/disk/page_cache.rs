//! The page cache of a disk that does not fit in memory, and the count of its misses.

use std::collections::BTreeMap;

use keel_proof::Hash;

/// How many nodes and chunks fit.
const CAPACITY: usize = 256;

/// The nodes and chunks that are in memory. The least recently used is evicted first.
#[derive(Clone, Default)]
pub struct PageCache {
    last_use: BTreeMap<Hash, u64>,
    by_last_use: BTreeMap<u64, Hash>,
    pub reader: Reader,
    pub misses: Misses,
}

/// Who is reading, which decides how a miss is counted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Reader {
    #[default]
    Machine,
    Prefetch,
    /// The chunks part. Its thread serves no vote and no read, so its misses are not counted as stalls.
    ChunkServer,
    /// The simulator's own checks, after a step of the chunks part.
    Checker,
    /// A machine that only tests whether a lookup can be done from memory. A miss fails the read.
    Trial {
        was_refused: bool,
    },
}

/// Reads that had to wait for the device.
#[derive(Clone, Copy, Debug, Default)]
pub struct Misses {
    /// Misses that blocked the thread of the consensus part or the reads part.
    pub stalls: u64,
    pub prefetched: u64,
    /// How often the chunks part has read a chunk, or a page of their list, on the thread that takes in uploads.
    pub beside_uploads: u64,
}

impl PageCache {
    /// Reads an item into the cache. Returns false if it is not there, and the reader will not wait for it.
    pub fn read(&mut self, item: Hash) -> bool {
        if !self.last_use.contains_key(&item) {
            match &mut self.reader {
                Reader::Machine => self.misses.stalls += 1,
                Reader::Prefetch => self.misses.prefetched += 1,
                Reader::ChunkServer | Reader::Checker => return true,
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
