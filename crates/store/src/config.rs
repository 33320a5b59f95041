//! What an operator chooses about a store.

use std::path::PathBuf;
use std::time::Duration;

use keel_proof::Role;

#[derive(Clone, Debug)]
pub struct Config {
    /// Only a primary has a vote log.
    pub role: Role,
    /// Where kept content goes, in place of the data folder. Each of these must exist.
    pub content_folders: Vec<PathBuf>,
    /// The most that evictable content may take, on disk and in memory together.
    pub cache_bytes: u64,
    /// The most that a secondary keeps on disk of the maps of projects' rings.
    pub node_cache_bytes: u64,
    /// For caches and write buffers: half for Merkle nodes, a quarter each for content and the index. The list of
    /// the chunks that are cached on disk may take half as much again.
    pub memory_bytes: u64,
    /// How long an old state can still be read after a checkpoint has replaced it. The period is cut short if such
    /// states take much space.
    pub node_grace: Duration,
    /// Makes every sync take this much longer, to test with a slower disk.
    pub sync_delay: Duration,
    /// A folder in the machine's memory, where a primary counts its vote log's records.
    pub memory: Option<PathBuf>,
}

impl Config {
    pub fn new(role: Role) -> Self {
        let memory_bytes = match role {
            Role::Primary => 384 << 20,
            Role::Secondary => 96 << 20,
        };
        let node_grace = Duration::from_secs(120);
        Self {
            role,
            content_folders: Vec::new(),
            cache_bytes: 4 << 30,
            node_cache_bytes: 4 << 30,
            memory_bytes,
            node_grace,
            sync_delay: Duration::ZERO,
            memory: None,
        }
    }

    /// How much of the chunk cache is in memory. A small cache is in memory entirely.
    pub(crate) fn hot_bytes(&self) -> u64 {
        let room = self.memory_bytes / 4;
        if self.cache_bytes <= room { self.cache_bytes } else { room.min(self.cache_bytes / 4) }
    }
}

/// The share of an in-memory cache that goes to items which were used more than once. The rest holds new items, so
/// that a prefetched item lasts until it is used.
pub(crate) const HOT_SHARE: f64 = 0.75;
