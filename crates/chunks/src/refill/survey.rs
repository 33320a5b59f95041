//! The half of a refill that reads the disk: it walks chunk trees, and finds which of their chunks are missing.

use std::collections::VecDeque;

use keel_machine::Disk;
use keel_proof::Blob;
use keel_proof::content::{ChunkId, DistinctWalk, Visited};

use crate::listing::Listing;

/// A step ends after this many chunks. One that is read counts for `READ_COST` of them.
const STEP_CHUNKS: usize = 256;
const READ_COST: usize = 16;

/// The assumed size of an index. An index does not list the sizes of its child indexes.
const INDEX_BYTES: u64 = 8 << 10;

/// The walk over one content, which the refill has numbered.
pub type Walk = (u64, DistinctWalk);

#[derive(Default)]
pub struct Survey {
    /// What the disk had a while ago. Any other chunk is looked up.
    pub listing: Listing,
    /// Whether every data chunk is taken for present, because only their ids are wanted.
    pub assumes_data: bool,
    visited: Visited,
}

pub struct Missing {
    pub chunk: ChunkId,
    pub size: u64,
    pub content: u64,
    /// For an index: the walk that waits for it.
    pub parked: Option<Box<DistinctWalk>>,
}

#[derive(Default)]
pub struct Findings {
    pub present: Vec<ChunkId>,
    pub present_bytes: u64,
    pub missing: Vec<Missing>,
    /// The missing chunks that are in the cache.
    pub cached: Vec<(ChunkId, Blob)>,
    pub unfinished: VecDeque<Walk>,
    pub has_malformed: bool,
}

impl Survey {
    pub fn step(&mut self, disk: &dyn Disk, walks: VecDeque<Walk>) -> Findings {
        let (mut found, mut cost) = (Findings { unfinished: walks, ..Findings::default() }, 0);
        while let Some((content, mut walk)) = found.unfinished.pop_front_if(|_| cost < STEP_CHUNKS) {
            let Some((chunk, size)) = walk.need(&mut self.visited) else { continue };
            // A kept data chunk is not read, since any number of indexes may list it, and the scrub finds damage.
            let has_data = size.is_some_and(|size| {
                self.assumes_data || self.listing.has(&chunk, size) || disk.keeps(&chunk)
            });
            let bytes = if has_data { None } else { disk.chunk(&chunk) };
            let is_kept = has_data || bytes.is_some() && disk.keeps(&chunk);
            cost += if bytes.is_some() { READ_COST } else { 1 };
            let missing = Missing { chunk, size: size.unwrap_or(INDEX_BYTES), content, parked: None };
            if size.is_none() {
                let Some(index) = &bytes else {
                    found.missing.push(Missing { parked: Some(walk.into()), ..missing });
                    continue;
                };
                found.has_malformed |= !open(&mut walk, index);
            }
            if is_kept {
                found.present.push(chunk);
                found.present_bytes = found.present_bytes.saturating_add(size.unwrap_or(0));
            } else {
                found.missing.push(missing);
                found.cached.extend(bytes.map(|bytes| (chunk, bytes)));
            }
            found.unfinished.push_front((content, walk));
        }
        found
    }
}

/// Descends into an index, or passes over it if it is malformed. That is its author's fault, and no honest member gave a
/// receipt for it.
pub fn open(walk: &mut DistinctWalk, index: &[u8]) -> bool {
    walk.open(index).map_err(|_| walk.skip()).is_ok()
}
