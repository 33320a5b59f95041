//! Pins: the chunks that may not be discarded at present, even if a reconciliation has found no version that needs
//! them.
//!
//! Every save pins a chunk, so pins are kept only in memory, and cost one insert. After a restart, the consensus
//! part pins again whatever it finds in its log, before the chunks part hears of the ring.

use std::collections::{BTreeMap, HashSet};

use keel_machine::Pinned;
use keel_proof::content::ChunkId;
use keel_proof::{KeyRange, RingId, Time};

/// Pins are grouped into spans of this many microseconds of the ring's time. A span is released as a whole.
const SPAN: u64 = 4_000_000;

#[derive(Clone, Default)]
pub struct Pins(BTreeMap<(RingId, u64), Span>);

#[derive(Clone, Default)]
struct Span {
    /// The first 8 bytes of each pinned chunk's hash. A collision only spares another chunk a little longer.
    chunks: HashSet<u64>,
    ranges: Vec<KeyRange>,
}

impl Pins {
    pub fn pin(&mut self, ring: RingId, time: Time, pinned: &Pinned) {
        let span = self.0.entry((ring, time.0 / SPAN)).or_default();
        match pinned {
            Pinned::Chunks(chunks) => span.chunks.extend(chunks.iter().map(start_of)),
            Pinned::All(range) => span.ranges.push(range.clone()),
        }
    }

    pub fn release(&mut self, ring: RingId, before: Time) {
        self.0.retain(|(of, span), _| *of != ring || *span >= before.0 / SPAN);
    }

    pub fn hold(&self, chunk: &ChunkId) -> bool {
        self.0.values().any(|Span { chunks, ranges }| {
            chunks.contains(&start_of(chunk)) || ranges.iter().any(|range| range.meets(chunk.project))
        })
    }
}

fn start_of(chunk: &ChunkId) -> u64 {
    u64::from_le_bytes(*chunk.hash.0.first_chunk().expect("a hash has eight bytes"))
}
