//! A file's bytes, as a tree of chunks named by their BLAKE3 hashes.
//!
//! - A file of up to [`CHUNK_BYTES`] is one data chunk, so its root is what `b3sum` prints.
//! - A larger file is cut by content-defined chunking ([`Builder`]), so that an edit makes few new chunks.
//! - An index chunk lists the hash and size of each child. Its author may be hostile, so a reader's [`Walk`] and a
//!   server's [`DistinctWalk`] check every index that they open.
//! - Any range of a chunk verifies without the rest ([`Slice`]).

mod build;
mod common_start;
mod distinct;
mod index;
mod slice;
#[cfg(test)]
mod tests;
mod walk;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Blob, Hash, Invalid, ProjectId};

pub use build::{Builder, split};
pub use common_start::CommonStart;
pub use distinct::{DistinctWalk, Visited};
pub use index::{IndexSink, Indexer};
pub use slice::{Slice, Slicer};
pub use walk::{Need, Piece, Walk};

/// The largest chunk.
pub const CHUNK_BYTES: u64 = 1024 * 1024;

/// The largest content: 4 TiB, which bounds what a walk has to remember.
pub const CONTENT_BYTES: u64 = 1 << 42;

/// The most levels of indexes. It is enough for [`CONTENT_BYTES`] with the smallest chunks and indexes that a builder
/// makes.
const MAX_DEPTH: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Content {
    pub size: u64,
    pub root: Hash,
    /// The levels of index chunks above the data. At 0, the root is the file's only chunk.
    pub depth: u8,
}

/// Names a chunk. Chunks are shared only within a project, so knowing a hash gives no access to another project's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChunkId {
    pub project: ProjectId,
    pub hash: Hash,
}

/// A data or index chunk, with its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub hash: Hash,
    pub bytes: Blob,
}

impl Content {
    /// Content that is a single chunk.
    pub fn of_chunk(bytes: &[u8]) -> Self {
        Self { size: bytes.len() as u64, root: Hash::of_bytes(bytes), depth: 0 }
    }

    /// Refuses content that no chunks could make up.
    pub fn check_shape(&self) -> Result<(), Invalid> {
        let most = if self.depth == 0 { CHUNK_BYTES } else { CONTENT_BYTES };
        if self.size > most || self.depth > MAX_DEPTH {
            return Err(Invalid::Malformed("content is too large or too deep"));
        }
        Ok(())
    }
}

impl Chunk {
    pub fn new(bytes: Blob) -> Self {
        Self { hash: Hash::of_bytes(&bytes), bytes }
    }
}
