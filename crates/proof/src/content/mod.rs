//! A file's bytes, as a tree of chunks named by their BLAKE3 hashes.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Blob, Hash, Invalid, ProjectId, Verified};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Content {
    pub size: u64,
    pub root: Hash,
    /// The levels of index chunks above the data. At 0, the root is the file's only chunk.
    pub depth: u8,
}

/// Chunks are shared within a project only, so a hash opens no other project's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChunkId {
    pub project: ProjectId,
    pub hash: Hash,
}

/// A range of one chunk, with what it takes to verify it against the chunk's hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slice(pub Blob);

impl Content {
    /// Content that is a single chunk.
    pub fn of_chunk(bytes: &[u8]) -> Self {
        Self { size: bytes.len() as u64, root: Hash::of_bytes(bytes), depth: 0 }
    }
}

#[allow(unused_variables)]
impl Slice {
    /// `range` is clamped to the chunk.
    pub fn cut(chunk: &Blob, range: Range<u64>) -> Self {
        todo!()
    }

    /// Exactly the bytes of `range`, clamped to the chunk of this hash and size.
    pub fn verify(&self, hash: Hash, size: u64, range: Range<u64>) -> Result<Verified<Blob>, Invalid> {
        todo!()
    }
}
