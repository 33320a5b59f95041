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
pub struct Pins {
    /// The first 8 bytes of each pinned chunk's hash, by span. A collision only spares another chunk a little longer.
    chunks: BTreeMap<(RingId, u64), HashSet<u64>>,
    /// In the order in which they were pinned.
    ranges: Vec<(RingId, Time, KeyRange)>,
}

impl Pins {
    pub fn pin(&mut self, ring: RingId, time: Time, pinned: &Pinned) {
        match pinned {
            Pinned::Chunks(chunks) => {
                self.chunks.entry((ring, time.0 / SPAN)).or_default().extend(chunks.iter().map(start_of))
            }
            Pinned::All(range) => self.ranges.push((ring, time, range.clone())),
        }
    }

    pub fn release(&mut self, ring: RingId, before: Time) {
        self.chunks.retain(|(of, span), _| *of != ring || *span >= before.0 / SPAN);
        self.ranges.retain(|(of, time, _)| *of != ring || time.0 / SPAN >= before.0 / SPAN);
    }

    /// See [`keel_machine::Write::UnpinCopied`]. It goes by the pins' order, since a recovery can set a ring's time back.
    pub fn release_copied(&mut self, ring: RingId, time: Time) {
        if let Some(last) = self.ranges.iter().rposition(|(of, at, _)| (*of, *at) == (ring, time)) {
            self.ranges.extract_if(..=last, |(of, ..)| *of == ring).for_each(drop);
        }
    }

    pub fn hold(&self, chunk: &ChunkId) -> bool {
        self.chunks.values().any(|chunks| chunks.contains(&start_of(chunk)))
            || self.ranges.iter().any(|(.., range)| range.meets(chunk.project))
    }
}

fn start_of(chunk: &ChunkId) -> u64 {
    u64::from_le_bytes(*chunk.hash.0.first_chunk().expect("a hash has eight bytes"))
}

#[cfg(test)]
mod tests {
    use keel_proof::{Hash, ProjectId};

    use super::*;

    #[test]
    fn the_end_of_a_copy_releases_no_later_copys_pin_and_no_blocks() {
        let ring = RingId(1);
        let [copied, in_block] = [1, 2].map(|it| ChunkId { project: ProjectId(7), hash: Hash([it; 32]) });
        let all = Pinned::All(KeyRange::of(ProjectId(7)));
        let mut pins = Pins::default();
        pins.pin(ring, Time(1), &Pinned::Chunks(vec![in_block]));
        for time in [5, 9, 3] {
            pins.pin(ring, Time(time), &all);
        }
        pins.release_copied(RingId(2), Time(3));
        pins.release_copied(ring, Time(10));
        pins.release_copied(ring, Time(9));
        assert!(pins.hold(&copied));
        pins.release_copied(ring, Time(3));
        assert!(!pins.hold(&copied) && pins.hold(&in_block));
    }
}
