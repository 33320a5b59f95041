//! What a server promises the administrators in a recovery.
//!
//! - F2. A fence also stops a server from voting in the epoch that a handover of the fenced epoch begins. A liar may
//!   hold the certificate of a handover that the fenced members have only prepared, and show it at any time.
//! - F4. A fenced server takes no reservation below one that it has taken, and reports the highest firm one.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Epoch, EpochChain, ProvenOrder, QuorumCert, Reservation, RingId};

/// Every epoch in which this server was fenced, with the order that did it. All replicas share the list, because a
/// handover may begin a new ring.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fences(BTreeMap<(RingId, Epoch), ProvenOrder>);

impl Fences {
    pub fn add(&mut self, ring: RingId, epoch: Epoch, order: ProvenOrder) {
        self.0.insert((ring, epoch), order);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the epoch chain's newest epoch began with a handover from an epoch in which this server was fenced. The
    /// handover may be certified, or completed by the administrators (rule F5).
    pub fn carry_into(&self, epoch_chain: &EpochChain) -> bool {
        epoch_chain.handed_over_from().is_some_and(|ended| self.0.contains_key(&(ended.ring, ended.epoch)))
    }

    /// The order that keeps this server from voting in the epoch chain's newest epoch.
    pub fn order_for(&self, epoch_chain: &EpochChain) -> Option<&ProvenOrder> {
        let mut fenced = [epoch_chain.committee()].into_iter().chain(epoch_chain.handed_over_from());
        fenced.find_map(|committee| self.0.get(&(committee.ring, committee.epoch)))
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
