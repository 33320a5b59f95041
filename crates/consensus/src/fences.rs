//! Rule F2: a fence also stops a server from voting in the epoch that a handover of the fenced epoch begins.
//!
//! A liar may hold the certificate of a handover that the fenced members have only prepared. The recovery goes on from
//! that handover and skips the epoch after it, so nothing may be saved in that epoch either.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Epoch, EpochChain, EpochChange, RingId};

/// Every epoch in which this server was fenced. All replicas share the list, because a handover may begin a new ring.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fences(BTreeSet<(RingId, Epoch)>);

impl Fences {
    pub fn add(&mut self, ring: RingId, epoch: Epoch) {
        self.0.insert((ring, epoch));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the epoch chain's newest epoch began with a handover from an epoch in which this server was fenced. The
    /// handover may be certified, or a split that the administrators have completed (rule F5).
    pub fn carry_into(&self, epoch_chain: &EpochChain) -> bool {
        let ended = epoch_chain.since(Epoch(0)).last().map(EpochChange::last_header);
        epoch_chain.committee().recovered_from.is_none()
            && ended.is_some_and(|header| self.0.contains(&(header.ring, header.epoch)))
    }
}
