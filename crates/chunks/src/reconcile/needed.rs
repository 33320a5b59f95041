//! The marks of a pass.

use std::collections::BTreeMap;

use keel_proof::Hash;
use keel_proof::content::ChunkId;

/// The marked chunks, as a Bloom filter of up to 2^27 bits with one hash function. A false positive only spares a chunk
/// until a later pass, which uses another salt.
pub struct Needed {
    pub salt: Hash,
    most_pages: usize,
    pages: BTreeMap<usize, Box<[u8; 256]>>,
}

impl Needed {
    /// An empty filter that may grow to this size.
    pub fn new(salt: Hash, bytes: usize) -> Self {
        Self { salt, most_pages: (bytes / 256).max(1), pages: BTreeMap::new() }
    }

    pub fn insert(&mut self, chunk: &ChunkId) {
        let (page, byte, bit) = self.place(chunk);
        self.pages.entry(page).or_insert_with(|| [0; 256].into())[byte] |= bit;
    }

    pub fn contains(&self, chunk: &ChunkId) -> bool {
        let (page, byte, bit) = self.place(chunk);
        self.pages.get(&page).is_some_and(|page| page[byte] & bit != 0)
    }

    fn place(&self, chunk: &ChunkId) -> (usize, usize, u8) {
        let [a, b, byte, bit, ..] = Hash::of("keel/needed/1", &(self.salt, chunk)).0;
        (usize::from(u16::from_le_bytes([a, b])) % self.most_pages, byte.into(), 1 << (bit % 8))
    }
}
