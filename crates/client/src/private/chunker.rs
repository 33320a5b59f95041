//! Cutting a private file into chunks with a secret table. With the public table, the chunks' sizes would identify
//! a known file.

use fastcdc::v2020::{Normalization, cut_gear, select_masks};
use keel_proof::content::CHUNK_BYTES;

use super::cipher::{PADDED_FROM_BYTES, ProjectKey, SEGMENT_BYTES};

/// The most plain text in one chunk. The rest of a chunk is room for the segments' headers and tags.
pub(super) const MOST_PLAIN_BYTES: usize = (CHUNK_BYTES - SEGMENT_BYTES) as usize;

const MIN_BYTES: usize = PADDED_FROM_BYTES as usize;
pub(super) const USUAL_BYTES: usize = CHUNK_BYTES as usize / 2;
/// It leaves at least [`MIN_BYTES`] after each cut, so that a file's last chunk is padded like the others.
const MAX_BYTES: usize = MOST_PLAIN_BYTES - MIN_BYTES;

/// FastCDC, with a table that is derived from one generation of the project's key.
pub(super) struct Chunker {
    pub generation: u32,
    gear: Vec<u64>,
    shifted_gear: Vec<u64>,
}

impl Chunker {
    pub fn new(key: &ProjectKey) -> Self {
        let entry = |byte: u8| {
            u64::from_le_bytes(std::array::from_fn({
                let secret = key.derive("gear", &byte);
                move |index| secret[index]
            }))
        };
        let gear: Vec<_> = (0..=u8::MAX).map(entry).collect();
        Self { generation: key.generation, shifted_gear: gear.iter().map(|entry| entry << 1).collect(), gear }
    }

    /// The length of the first chunk of `bytes`, which must be too long for a single chunk.
    pub fn boundary(&self, bytes: &[u8]) -> usize {
        let (strict, loose) = select_masks(USUAL_BYTES, Normalization::Level1);
        let Self { gear, shifted_gear, .. } = self;
        cut_gear(
            bytes,
            MIN_BYTES,
            USUAL_BYTES,
            MAX_BYTES,
            strict,
            loose,
            strict << 1,
            loose << 1,
            gear,
            shifted_gear,
        )
        .1
    }
}
