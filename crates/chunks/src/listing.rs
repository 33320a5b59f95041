//! A summary of the kept chunks, which a reconciliation makes by reading the index once, in order. It then answers for
//! each version's chunks without a read of its own.
//!
//! It has 4 bytes for each chunk. A missing chunk passes for present once in 16 million passes, and since the salt is
//! secret and new each time, nobody can make that likelier.

use std::collections::BTreeMap;

use keel_machine::Kept;
use keel_proof::Hash;
use keel_proof::content::ChunkId;

const RUN_CHUNKS: usize = 256;

#[derive(Default)]
pub struct Listing {
    salt: Hash,
    /// The fingerprints of each run of chunks, under the id of its first.
    runs: BTreeMap<ChunkId, Box<[u32]>>,
}

impl Listing {
    pub const BYTES_PER_CHUNK: usize = size_of::<u32>();

    pub fn new(salt: Hash) -> Self {
        Self { salt, runs: BTreeMap::new() }
    }

    pub fn add(&mut self, page: &[(ChunkId, Kept)]) {
        for run in page.chunks(RUN_CHUNKS) {
            let fingerprints = run.iter().map(|(chunk, kept)| self.fingerprint(chunk, kept.size)).collect();
            self.runs.insert(run[0].0, fingerprints);
        }
    }

    pub fn has(&self, chunk: &ChunkId, size: u64) -> bool {
        self.runs
            .range(..=chunk)
            .next_back()
            .is_some_and(|(_, run)| run.contains(&self.fingerprint(chunk, size)))
    }

    fn fingerprint(&self, chunk: &ChunkId, size: u64) -> u32 {
        let [a, b, c, d, ..] = Hash::of("keel/listed/1", &(self.salt, chunk, size)).0;
        u32::from_le_bytes([a, b, c, d])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_the_listed_chunks_with_their_sizes_and_no_others() {
        let id =
            |nth: u32| ChunkId { project: keel_proof::ProjectId((nth % 3).into()), hash: Hash::of("", &nth) };
        let listed =
            BTreeMap::from_iter((0..5000).map(|nth| (id(nth), Kept { size: 7, lease: None, owner: None })));
        let mut listing = Listing::new(Hash([1; 32]));
        Vec::from_iter(listed).chunks(1000).for_each(|page| listing.add(page));
        assert!((0..10_000).all(|nth| listing.has(&id(nth), 7) == (nth < 5000) && !listing.has(&id(nth), 8)));
    }
}
