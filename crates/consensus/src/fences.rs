//! What a server promises the administrators in a recovery.
//!
//! - F1. A fenced server keeps the order that fenced it, to show that it is no liar's word.
//! - F4. A fenced server takes no reservation below one that it has taken, and reports the highest firm one.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Committee, Epoch, ProvenOrder, QuorumCert, Reservation, RingId};

/// Every epoch in which this server was fenced, with the order that did it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fences(BTreeMap<(RingId, Epoch), ProvenOrder>);

impl Fences {
    pub fn add(&mut self, ring: RingId, epoch: Epoch, order: ProvenOrder) {
        self.0.insert((ring, epoch), order);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The order that keeps this server from voting in this committee.
    pub fn order_for(&self, committee: &Committee) -> Option<&ProvenOrder> {
        self.0.get(&(committee.ring, committee.epoch))
    }
}

/// The reservations that one replica has taken: its state as an acceptor.
#[derive(Default)]
pub(crate) struct Reservations {
    firm: Option<ProvenOrder>,
    /// Set only while the highest reservation is not firm.
    tentative: Option<ProvenOrder>,
    /// The votes for the reserved headers. The signers need them (rule O3), and a replayed fence can move our lock on.
    votes: Vec<Arc<QuorumCert>>,
}

impl Reservations {
    /// Whether this reservation is above all that were taken in this epoch. Of one attempt's two, the firm one is the higher.
    pub fn are_below(&self, epoch: Epoch, new: &Reservation) -> bool {
        let mut taken = self.after(epoch).filter_map(ProvenOrder::reservation);
        taken.all(|old| (old.rank(), old.is_firm) < (new.rank(), new.is_firm))
    }

    pub fn take(&mut self, proven_order: ProvenOrder) {
        if proven_order.reservation().is_some_and(|reservation| reservation.is_firm) {
            (self.firm, self.tentative) = (Some(proven_order), None);
        } else {
            self.tentative = Some(proven_order);
        }
    }

    /// Keeps these votes if they are for a reserved header. Returns whether that is news.
    pub fn keep(&mut self, votes: &Arc<QuorumCert>) -> bool {
        let is_news = self.rests_on(votes) && !self.votes().any(|kept| kept.position() == votes.position());
        if is_news {
            self.votes = self.votes().chain([votes]).cloned().collect();
        }
        is_news
    }

    pub fn votes(&self) -> impl Iterator<Item = &Arc<QuorumCert>> {
        self.votes.iter().filter(|votes| self.rests_on(votes))
    }

    fn rests_on(&self, votes: &QuorumCert) -> bool {
        self.all().filter_map(ProvenOrder::reservation).any(|it| it.last == votes.header)
    }

    pub fn retain(&mut self, keep: impl Fn(&ProvenOrder) -> bool) {
        self.firm.take_if(|proven_order| !keep(proven_order));
        self.tentative.take_if(|proven_order| !keep(proven_order));
    }

    /// In the order in which they were taken.
    pub fn all(&self) -> impl Iterator<Item = &ProvenOrder> {
        self.firm.iter().chain(&self.tentative)
    }

    /// The firm one, if it is for the successor of this epoch.
    pub fn firm_after(&self, epoch: Epoch) -> Option<&ProvenOrder> {
        self.after(epoch).find(|it| it.reservation().is_some_and(|it| it.is_firm))
    }

    /// Those for the successor of this epoch.
    pub fn after(&self, epoch: Epoch) -> impl Iterator<Item = &ProvenOrder> {
        self.all().filter(move |it| it.reservation().is_some_and(|it| it.next.succeeds(epoch)))
    }
}
