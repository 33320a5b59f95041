//! The indexes that were lately fetched. Every read of a range walks its file's tree from the root.

use keel_proof::content::Need;
use keel_proof::{Blob, Hash, Key, ProjectId};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::{Error, User};

/// An index takes 40 bytes for each chunk, so this holds the trees of some hundred gigabytes of files.
const BYTES: u64 = 8 << 20;
/// What an entry costs beyond its bytes.
const ENTRY_BYTES: u64 = 256;

/// Verified indexes as the servers store them, so a private one is still encrypted.
pub struct Indexes(Cache<(ProjectId, Hash), Blob, BySize>);

#[derive(Clone)]
struct BySize;

impl<K> Weighter<K, Blob> for BySize {
    fn weight(&self, _: &K, index: &Blob) -> u64 {
        index.len() as u64 + ENTRY_BYTES
    }
}

impl Default for Indexes {
    fn default() -> Self {
        // Room for the table is taken only as entries come, which matters to a process with thousands of clients.
        Self(Cache::with_weighter(16, BYTES, BySize))
    }
}

impl User {
    /// The index that a walk needs.
    pub(super) async fn fetch_index(
        &self,
        key: &Key,
        need: Need,
        within: Option<(Hash, u64)>,
    ) -> Result<Blob, Error> {
        let Need::Index(hash) = need else { unreachable!("only an index is asked for") };
        let Indexes(cache) = &self.client.0.indexes;
        if let Some(index) = cache.get(&(key.project, hash)) {
            return Ok(index);
        }
        Ok(self.keep_index(key, hash, &self.fetch_chunk(key, need, within).await?.0))
    }

    /// Caches a copy, since the index may be a slice of a larger buffer.
    pub(super) fn keep_index(&self, key: &Key, hash: Hash, index: &[u8]) -> Blob {
        let index = Blob::from(index.to_vec());
        self.client.0.indexes.0.insert((key.project, hash), index.clone());
        index
    }
}
