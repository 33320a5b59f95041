//! What speaks against a member having all its content, though its last reconciliation lacked nothing. It goes into the
//! operator's reports, and no rule acts on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{Action, Count, Event, Instant, Part};
use keel_proof::{RingId, ServerId};
use keel_wire::admin::Handicap;

use crate::backfill::Backfill;
use crate::seats::Seats;

const SPACING: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Shortfalls {
    /// The members whose last challenge said that they doubt us.
    doubters: BTreeSet<ServerId>,
    told: BTreeMap<RingId, Handicap>,
    next_look: Instant,
}

impl Shortfalls {
    pub fn on_challenge(&mut self, from: ServerId, is_doubted: bool) {
        _ = if is_doubted { self.doubters.insert(from) } else { self.doubters.remove(&from) };
    }

    pub fn poll(&mut self, now: Instant, seats: &Seats, backfill: &Backfill, out: &mut Vec<Action>) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + SPACING;
        let (behind, told) = (backfill.late_rings(now), std::mem::take(&mut self.told));
        for snapshot in seats.rings().filter_map(|ring| seats.get(ring)) {
            let (ring, committee) = (snapshot.ring(), snapshot.epoch_chain.committee());
            let doubters = committee.servers().filter(|member| self.doubters.contains(member));
            let shortfall = (doubters.count() > committee.faults())
                .then_some(Handicap::ContentDoubted)
                .or(behind.contains(&ring).then_some(Handicap::ContentBehind));
            if shortfall != told.get(&ring).copied() {
                out.push(Action::Tell(Part::Consensus, Event::Counted(ring, Count::Shortfall(shortfall))));
            }
            self.told.extend(shortfall.map(|it| (ring, it)));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.told.is_empty()).then_some(self.next_look)
    }
}
