//! The firm reservations that `keel admin recover` has left with this follower (rule F4). It shows them to each member
//! that starts, so a member that was given up for lost is fenced even if it reaches no survivor.
//!
//! They are only in memory. A follower that has lost them is like one that the command did not reach.

use std::collections::BTreeMap;

use keel_machine::Context;
use keel_proof::{ProvenOrder, Reservation, RingId};

#[derive(Default)]
pub struct Reservations(BTreeMap<RingId, ProvenOrder>);

impl Reservations {
    /// Keeps this order, if it is a firm reservation of the administrators, and its ring's latest.
    pub fn keep(&mut self, Context { verifier, directory, .. }: &Context, proven_order: &ProvenOrder) {
        let Some(new) = proven_order.reservation().filter(|it| it.is_firm) else { return };
        let is_signed = |it| verifier.proven_order(directory.cluster, directory.appointment(), it).is_ok();
        let rank = |it: &Reservation| (it.next.epoch, it.rank());
        let old = self.0.get(&new.next.ring).filter(|old| is_signed(old)).and_then(ProvenOrder::reservation);
        if old.map(rank) < Some(rank(new)) && is_signed(proven_order) {
            self.0.insert(new.next.ring, proven_order.clone());
        }
    }

    pub fn of(&self, ring: RingId) -> Option<Box<ProvenOrder>> {
        self.0.get(&ring).cloned().map(Box::new)
    }
}
