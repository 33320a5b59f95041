//! Verified bytes, in blocks. A block is named by its content's hash, so it is never out of date.

use bytes::Bytes;
use keel_proof::content::Content;
use keel_proof::{ProjectId, PublicKey};
use quick_cache::{Weighter, sync};

/// The least that a read fetches. A server hashes a whole chunk to prove any part of it, so a smaller block would
/// hardly come sooner.
pub(crate) const BLOCK_BYTES: u64 = 128 * 1024;

/// What a block costs beyond its bytes.
const ENTRY_BYTES: u64 = 256;

pub(crate) struct Cache(sync::Cache<BlockId, Bytes, BySize>);

/// The size and the depth are part of the name, since a writer may claim any of them for a root. So is the user: in a
/// private project, a block has been decrypted with keys that another user of the same gateway may lack.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct BlockId {
    pub user: PublicKey,
    pub project: ProjectId,
    pub content: Content,
    pub number: u64,
}

#[derive(Clone)]
struct BySize;

impl Weighter<BlockId, Bytes> for BySize {
    fn weight(&self, _: &BlockId, block: &Bytes) -> u64 {
        block.len() as u64 + ENTRY_BYTES
    }
}

impl Cache {
    pub fn new(bytes: u64) -> Self {
        Self(sync::Cache::with_weighter((bytes / BLOCK_BYTES) as usize, bytes, BySize))
    }

    pub fn get(&self, id: &BlockId) -> Option<Bytes> {
        self.0.get(id)
    }

    /// `block` must not be a slice of a larger buffer, which the cache would keep alive without counting it.
    pub fn insert(&self, id: BlockId, block: Bytes) {
        self.0.insert(id, block);
    }

    /// Whether a read of this size is worth keeping. A larger one would push out much of the rest.
    pub fn is_worth_keeping(&self, bytes: u64) -> bool {
        bytes <= self.0.capacity() / 8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_stays_within_its_size_and_uses_most_of_it() {
        for size in [4 << 20, 64 << 20] {
            let cache = Cache::new(size);
            let id = |number| BlockId {
                user: PublicKey([0; 32]),
                project: ProjectId(1),
                content: Content::of_chunk(b""),
                number,
            };
            (0..4096).for_each(|number| cache.insert(id(number), vec![0; BLOCK_BYTES as usize].into()));
            let held = (0..4096).filter_map(|number| cache.get(&id(number))).count() as u64 * BLOCK_BYTES;
            assert!((size / 2..=size).contains(&held), "{held} of {size}");
        }
    }
}
