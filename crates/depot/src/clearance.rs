//! Deleting the content of the rings that this server has left.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Action, Instant, Notice, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Committee, Hash, KeyRange, RingId, Time};

use crate::yard::Yard;

/// About 5,000 chunks a second.
const TICK: Duration = Duration::from_millis(50);
const STEPS: usize = 256;

#[derive(Default)]
pub struct Clearance {
    /// Each ring's range, and how far it has been cleared.
    rings: BTreeMap<RingId, (KeyRange, ChunkId)>,
    next_tick: Instant,
}

impl Clearance {
    pub fn begin(&mut self, Committee { ring, range, .. }: &Committee) {
        let start = ChunkId { project: range.start.project, hash: Hash::default() };
        self.rings.insert(*ring, (range.clone(), start));
    }

    /// For a ring that we are joining again.
    pub fn cancel(&mut self, ring: RingId) {
        self.rings.remove(&ring);
    }

    pub fn poll(&mut self, now: Instant, yard: &Yard, out: &mut Vec<Action>) {
        let Some(mut first) = self.rings.first_entry().filter(|_| self.next_tick <= now) else { return };
        self.next_tick = now + TICK;
        let (range, cleared) = first.get_mut();
        let page = yard.shelf.disk.kept_after(Some(*cleared), STEPS);
        // A project that goes on in another ring of ours is left to that ring's census.
        let unneeded =
            |chunk: &&ChunkId| range.meets(chunk.project) && yard.seats.collector(chunk.project).is_none();
        for chunk in page.iter().map(|(chunk, _)| chunk).filter(unneeded) {
            out.push(Action::Write(Write::Discard(*chunk, Time(u64::MAX))));
        }
        match page.last().filter(|(last, _)| range.meets(last.project)) {
            Some((last, _)) => *cleared = *last,
            None => out.push(Action::Notice(Notice::Rare(first.remove_entry().0, "deleted its content"))),
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.rings.is_empty()).then_some(self.next_tick)
    }
}
