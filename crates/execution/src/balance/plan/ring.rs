//! All that the planner knows about one ring, joined once so that no rule has to look a ring up.

use keel_proof::balance::{Change, Decision, Load};
use keel_proof::{Committee, NextMember, RingId};

use crate::balance::balancer::{Balancer, RingHistory};

pub(in crate::balance) struct Ring<'a> {
    pub(super) id: RingId,
    pub(super) committee: &'a Committee,
    pub(super) history: &'a RingHistory,
    /// The updates a second that the ring has had on average, as far as it has kept them up for longer than a surge.
    pub(super) lasting_rate: u32,
    /// The decision that is being carried out.
    pub(super) open: Option<&'a Decision>,
    /// The ring's members once that decision is done.
    pub(super) planned_seats: Vec<NextMember>,
}

impl<'a> Ring<'a> {
    /// `None` if the balancer has no history of the ring.
    pub fn of(committee: &'a Committee, balancer: &'a Balancer) -> Option<Self> {
        let id = committee.ring;
        let history = balancer.rings.get(&id)?;
        let kept_up = balancer.placing.troughs.get(&id).map_or(0, |troughs| troughs.lasting());
        let lasting_rate = kept_up.min(history.load().updates_per_s);
        let open = balancer.open.get(&id);
        let planned_seats = match open.map(|decision| &decision.change) {
            Some(Change::Seat(member_change)) => member_change.to.clone(),
            _ => committee.next_members(),
        };
        Some(Self { id, committee, history, lasting_rate, open, planned_seats })
    }

    pub(super) fn load(&self) -> Load {
        self.history.load()
    }

    /// Rule B3.
    pub(super) fn most_leavers(&self) -> usize {
        if self.history.moves_singly { 1 } else { self.committee.faults() }
    }
}
