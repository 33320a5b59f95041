//! The administrators' mandates.
//!
//! - *Seat.* A server that is to join follows the ring as a guest, copies its data, and only then asks
//!   for the handover.
//! - *Fence.* A member stops voting in this epoch for good, and says so once that is synced. Whatever was
//!   ever saved is then at or below the highest head that the fenced members have kept.
//! - *Recover.* The next epoch builds on the head that the administrators name.

use std::time::Duration;

use keel_proof::{Command, Epoch, Invalid, Op, Succession, Verified};
use keel_wire::admin::{Activity, Instruction, SeatReport};
use keel_wire::ring::ToMember;

use super::Seat;
use crate::step::Step;

/// A joiner asks for its seat only while its state is at most this old.
const JOINER_LAG: Duration = Duration::from_secs(3);

impl Seat {
    pub fn obey(&mut self, step: &mut Step, instruction: Instruction) -> Result<(), Invalid> {
        let Instruction { mandate, successions, prepared, .. } = instruction;
        let command =
            step.context.verifier.mandate(step.context.directory.cluster, &mandate)?.into_inner().clone();
        if !mandate.generations().any(|generation| *generation == step.context.directory.administrators) {
            return Err(Invalid::Malformed("these administrators have been replaced"));
        }
        self.follow(step, &successions)?;
        match command {
            Command::Seat(seating) if seating.ring == self.ring() && seating.joiner == self.me => {
                self.joining = (step.now.time <= seating.expires && !self.is_member()).then_some(mandate);
            }
            Command::Fence { ring, epoch } if ring == self.ring() => self.fence(step, epoch),
            Command::Recover { .. } => self.follow(step, &[Succession::Recovery(Box::new(mandate))])?,
            _ => return Err(Invalid::Malformed("the mandate is not for this server and ring")),
        }
        prepared.map_or(Ok(()), |prepared| self.learn_unverified(step, prepared))
    }

    fn fence(&mut self, step: &mut Step, epoch: Epoch) {
        if epoch == self.term.committee.epoch && !self.term.promise.fenced {
            step.rare(self.ring(), "was fenced");
            self.term.promise.fenced = true;
            self.log_promise(step);
            self.term.fence_sync = step.sealer.sync_soon();
        }
    }

    pub(super) fn ask_to_join(&mut self, step: &mut Step) {
        let Some(mandate) = self.joining.clone() else { return };
        // Asking is what makes the members send a guest their pulses.
        self.broadcast(step, ToMember::Inquire { nonce: Default::default() });
        if step.now.time.since(self.chain.last().head.time) <= JOINER_LAG && !self.catch_up.is_copying() {
            step.rare(self.ring(), "asked to join");
            let (epoch, voting) = (self.term.committee.epoch, step.sealer.key().public());
            self.ask_for_epoch(step, Op::Join { mandate: Box::new(mandate), epoch, voting });
        }
    }

    pub fn report(&self, step: &Step) -> SeatReport {
        let activity = if self.term.promise.fenced && step.sealer.is_synced(self.term.fence_sync) {
            Activity::Fenced
        } else if !self.is_member() && self.joining.is_none() {
            Activity::Retired
        } else if self.catch_up.is_copying() {
            Activity::Copying
        } else if self.may_vote(step) {
            Activity::Voting
        } else if self.rejoin.is_done() {
            Activity::AwaitingEpoch
        } else {
            Activity::Rejoining
        };
        SeatReport {
            ring: self.ring(),
            successions: self.lineage.since(Epoch(0)).to_vec(),
            certificate: self.chain.certificate().cloned().map(Verified::into_inner),
            kept: self.term.kept.clone().map(Verified::into_inner),
            evidence: self.evidence.values().cloned().map(Verified::into_inner).collect(),
            view: self.term.view(),
            activity,
        }
    }

    /// Whether we have left this ring under the key that we still hold, and it has gone on without us.
    pub fn has_left_under_this_key(&self, step: &Step) -> bool {
        let gone_on = self.peers.ahead_of(step.instant(), self.term.committee.epoch, self.term.start.height);
        !self.is_member() && gone_on.len() > self.term.committee.faults() && self.sat_under_this_key(step)
    }

    pub fn wants_a_seat(&self) -> bool {
        self.is_member() || self.joining.is_some()
    }
}
