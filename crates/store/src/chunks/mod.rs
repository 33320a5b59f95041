//! Chunks of content, found by their hash. Kept chunks are in durable packs, and cached chunks are in packs that
//! may be thrown away.

mod cache;
mod cache_sweep;
mod kept;
mod marks;
mod pack;
mod pins;
mod table;

use keel_proof::Blob;
use keel_proof::content::ChunkId;

pub use cache::Cache;
pub use cache_sweep::CacheSweep;
pub use kept::{Compactor, Kept, Packed, Packer};
pub use pack::{Place, each_label};
pub use pins::Pins;
pub use table::PackTable;

/// The in-memory cache of chunks. Their hashes have been checked already.
pub type Hot = quick_cache::sync::Cache<ChunkId, Blob, BySize>;

#[derive(Clone)]
pub struct BySize;

impl quick_cache::Weighter<ChunkId, Blob> for BySize {
    fn weight(&self, _: &ChunkId, bytes: &Blob) -> u64 {
        bytes.len() as u64 + 256
    }
}

pub fn hot(bytes: u64) -> Hot {
    // Use few shards, since a chunk that is larger than a shard is never admitted.
    let mut options = quick_cache::OptionsBuilder::new();
    options
        .shards(4)
        .hot_allocation(crate::config::HOT_SHARE)
        .weight_capacity(bytes)
        .estimated_items_capacity((bytes >> 13) as usize);
    let options = options.build().expect("both capacities are given");
    Hot::with_options(options, BySize, Default::default(), Default::default())
}
