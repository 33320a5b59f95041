//! A range of one chunk that verifies against the chunk's plain BLAKE3 hash.
//!
//! A whole chunk, or any range of a small chunk, is sent as the chunk itself. Other ranges are sent in Bao's
//! encoding, with the inner hashes that prove them. Both ends know the size and the range, so the slice need not say
//! which form it has.

use std::ops::Range;
use std::sync::OnceLock;

use bao_tree::io::BaoContentItem;
use bao_tree::io::outboard::PreOrderMemOutboard;
use bao_tree::io::sync::{DecodeResponseIter, encode_ranges_validated};
use bao_tree::{BaoTree, BlockSize, ChunkNum, ChunkRanges};
use borsh::{BorshDeserialize, BorshSerialize};

use super::CHUNK_BYTES;
use crate::{Blob, Hash, Invalid, Verified};

/// The smallest piece that has an inner hash of its own: 16 KiB.
const GROUP: BlockSize = BlockSize::from_chunk_log(4);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slice(pub Blob);

/// A chunk with its inner hashes cached, so that only the first slice has to hash the whole chunk.
pub struct Slicer {
    chunk: Blob,
    inner_hashes: OnceLock<PreOrderMemOutboard>,
}

impl Slicer {
    pub fn new(chunk: Blob) -> Self {
        Self { chunk, inner_hashes: OnceLock::new() }
    }

    pub fn chunk(&self) -> &Blob {
        &self.chunk
    }

    /// `range` is clamped to the chunk.
    pub fn cut(&self, range: Range<u64>) -> Slice {
        let size = self.chunk.len() as u64;
        let range = clamp(range, size);
        if range.is_empty() {
            return Slice(Blob::default());
        }
        if travels_whole(&range, size) {
            return Slice(self.chunk.clone());
        }
        let hashes = self.inner_hashes.get_or_init(|| PreOrderMemOutboard::create(&*self.chunk, GROUP));
        let mut encoded = Vec::with_capacity((range.end - range.start) as usize + 8192);
        encode_ranges_validated(&*self.chunk, hashes, &leaves(&range), &mut encoded)
            .expect("the hashes were made from these bytes");
        Slice(encoded.into())
    }
}

impl Slice {
    /// `range` is clamped to the chunk. To cut one chunk often, keep a [`Slicer`].
    pub fn cut(chunk: &Blob, range: Range<u64>) -> Self {
        Slicer::new(chunk.clone()).cut(range)
    }

    /// Verifies the slice against the chunk of this hash and size, and returns the bytes of `range`, clamped to the
    /// chunk.
    pub fn verify(&self, hash: Hash, size: u64, range: Range<u64>) -> Result<Verified<Blob>, Invalid> {
        if size > CHUNK_BYTES {
            return Err(Invalid::Malformed("a chunk is too large"));
        }
        let range = clamp(range, size);
        if range.is_empty() {
            return Ok(Verified(Blob::default()));
        }
        let (first, bytes) = if !travels_whole(&range, size) {
            (ChunkNum::full_chunks(range.start).to_bytes(), self.decode(hash, size, &range)?)
        } else if self.0.len() as u64 == size && Hash::of_bytes(&self.0) == hash {
            (0, self.0.clone())
        } else {
            return Err(Invalid::Content);
        };
        let within = (range.start - first) as usize..(range.end - first) as usize;
        bytes.get(within.clone()).ok_or(Invalid::Content)?;
        Ok(Verified(bytes.0.slice(within).into()))
    }

    /// The bytes of the leaves that cover `range`.
    fn decode(&self, hash: Hash, size: u64, range: &Range<u64>) -> Result<Blob, Invalid> {
        let (mut encoded, leaves) = (&*self.0, leaves(range));
        let mut bytes = Vec::with_capacity(encoded.len());
        for item in DecodeResponseIter::new(hash.0.into(), BaoTree::new(size, GROUP), &mut encoded, &leaves) {
            if let BaoContentItem::Leaf(leaf) = item.map_err(|_| Invalid::Content)? {
                bytes.extend_from_slice(&leaf.data);
            }
        }
        if encoded.is_empty() { Ok(bytes.into()) } else { Err(Invalid::Content) }
    }
}

fn clamp(range: Range<u64>, size: u64) -> Range<u64> {
    range.start.min(size)..range.end.min(size)
}

fn travels_whole(range: &Range<u64>, size: u64) -> bool {
    size <= GROUP.bytes() as u64 || *range == (0..size)
}

/// The BLAKE3 leaves, of 1 KiB each, that cover the range.
fn leaves(range: &Range<u64>) -> ChunkRanges {
    ChunkRanges::from(ChunkNum::full_chunks(range.start)..ChunkNum::chunks(range.end))
}
