//! Notes each version that expires as a [fallback](keel_machine::Fallback), whatever has taken its place (rule F10).

use std::collections::BTreeMap;

use keel_machine::{Action, Fallback, Jump, PrefetchClass, Snapshot, Write};
use keel_proof::RingId;

use crate::aside::Aside;

#[derive(Default)]
pub struct Expiries {
    /// Each ring's final state, even while the ring is only held, and its total of released bytes.
    latest: BTreeMap<RingId, (Snapshot, Option<u64>)>,
    waiting: Vec<Jump>,
    /// Gives the fallbacks of the jumps up to this count.
    read: Option<Aside<(u64, Vec<Fallback>)>>,
    /// How many jumps have released bytes, and how many of those have had their fallbacks noted.
    pub seen: u64,
    pub noted: u64,
}

impl Expiries {
    pub fn advance(&mut self, snapshot: &Snapshot) {
        let released = snapshot.state.released_bytes().ok();
        let earlier = self.latest.insert(snapshot.ring(), (snapshot.clone(), released));
        // What a recovery has dropped is set aside instead (rule F6).
        if let Some((earlier, _)) = earlier.filter(|(_, before)| *before != released)
            && !snapshot.epoch_chain.has_lost(earlier.epoch(), earlier.certificate.header.height)
        {
            self.waiting.push(*Jump::new((&earlier).into(), snapshot));
            self.seen += 1;
        }
    }

    pub fn leave(&mut self, ring: RingId) {
        self.latest.remove(&ring);
    }

    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.latest.values().map(|(snapshot, _)| snapshot)
    }

    pub fn released(&self, ring: RingId) -> Option<u64> {
        self.latest.get(&ring)?.1
    }

    pub fn poll(&mut self, out: &mut Vec<Action>) {
        if let Some((noted, fallbacks)) = Aside::finish(&mut self.read) {
            self.noted = noted;
            out.extend(fallbacks.into_iter().map(|it| Action::Write(Write::KeepFallback(it.into()))));
        }
        if self.read.is_none() && !self.waiting.is_empty() {
            let (seen, jumps) = (self.seen, std::mem::take(&mut self.waiting));
            self.read = Some(Aside::start(PrefetchClass::Bulk, out, move |disk| {
                let mut fallbacks = Vec::new();
                jumps.iter().for_each(|jump| jump.each_fallback(disk, |it| fallbacks.push(it)));
                (seen, fallbacks)
            }));
        }
    }
}
