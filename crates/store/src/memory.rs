//! What a store holds in memory, and the caches that give way when the process has too much.

use crate::shared::Shared;

/// In bytes, by the store's own count.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub map_cache: u64,
    pub content_cache: u64,
    /// The last checkpoint's new nodes. The next one's take about as much.
    pub unstored_nodes: u64,
    /// The list of where the map's nodes are on disk.
    pub node_places: u64,
    /// The list of the chunks that are cached on disk.
    pub cache_entries: u64,
    pub index: u64,
    pub unwritten_content: u64,
}

impl Shared {
    pub fn memory(&self) -> Memory {
        Memory {
            map_cache: self.nodes.cached_bytes(),
            content_cache: self.hot.weight(),
            unstored_nodes: self.nodes.waiting_bytes(),
            node_places: self.nodes.places_bytes(),
            cache_entries: self.cache.memory_bytes(),
            index: self.index.memory_bytes(),
            unwritten_content: self.kept.queued_bytes(),
        }
    }

    /// See [`crate::Store::limit_caches`].
    pub fn limit_caches(&self, bytes: u64) {
        // Content is sure of a third, and the map of two thirds. Each may also use what the other leaves.
        let for_content =
            (bytes / 3).max(bytes.saturating_sub(self.nodes.cached_bytes())).min(self.hot_bytes);
        if self.hot.capacity().abs_diff(for_content) >= self.hot.num_shards() as u64 {
            self.hot.set_capacity(for_content);
        }
        self.nodes.limit_cache(bytes - self.hot.weight().min(bytes / 3));
    }
}
