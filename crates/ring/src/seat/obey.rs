//! The administrators' mandates.
//!
//! - *Seat.* A server that is to join follows the ring as a guest, copies its data, and only then asks
//!   for the handover: see `membership`.
//! - *Fence* (rule F1). A member stops voting in this epoch for good, and says so once that is synced. Whatever was
//!   ever saved is then at or below the highest head that the fenced members have kept.
//! - *Split.* A member asks the ring for it: see `split`.
//! - *Recover.* The next epoch builds on the head that the administrators name.

use std::sync::Arc;

use keel_machine::{Context, RareEvent};
use keel_proof::{Command, Epoch, Invalid, Op, Quorum, Split, Succession, Verified};
use keel_wire::admin::{Activity, Instruction, SeatReport};

use super::Seat;
use crate::step::Step;

/// Whether an order may open a seat in a ring where this server has none.
pub(crate) enum Opens {
    Seat,
    Nothing,
}

/// Checks an order before any seat is opened for it. Anyone can repeat an old order, so only one that makes this
/// server a member may open a seat.
pub(crate) fn check_order(step: &Step, instruction: &Instruction) -> Result<Opens, Invalid> {
    let Context { me, verifier, directory, .. } = step.context;
    let command = verifier.mandate(directory.cluster, directory.appointment(), &instruction.mandate)?;
    let (ring, seats_us) = match command.into_inner() {
        Command::Seat(seating) => {
            (seating.ring, step.now.time <= seating.expires && seating.joiners().any(|it| it.server == *me))
        }
        Command::Recover { next, .. } => (next.ring, next.member(*me).is_ok()),
        Command::Fence { ring, .. } | Command::Split(Split { ring, .. }) => (*ring, false),
        _ => return Err(Invalid::Malformed("the mandate is not for a ring")),
    };
    if ring != instruction.ring {
        return Err(Invalid::Ring { expected: instruction.ring, found: ring });
    }
    Ok(if seats_us { Opens::Seat } else { Opens::Nothing })
}

impl Seat {
    /// The instruction has passed [`check_order`].
    pub fn obey(&mut self, step: &mut Step, instruction: Instruction) -> Result<(), Invalid> {
        let Instruction { mandate, successions, prepared, .. } = instruction;
        let (verifier, directory) = (&step.context.verifier, &step.context.directory);
        // The ring may have heard of new administrators before the directory has.
        let known = self.pbft.committee().appointment;
        let command = verifier.mandate(directory.cluster, known, &mandate)?.into_inner().clone();
        self.follow(step, &successions)?;
        match command {
            Command::Seat(seating) if seating.joiners().any(|joiner| joiner.server == self.me) => {
                if seating.applies_to(self.pbft.committee(), step.now.time) {
                    self.begin_joining(step, mandate);
                }
            }
            Command::Split(split) if split.ring == self.ring() => {
                if self.is_member() && split.applies_to(self.pbft.committee(), step.now.time) {
                    self.ask_for_epoch(step, Op::Split(Box::new(mandate)));
                }
            }
            Command::Fence { ring, epoch } if ring == self.ring() => self.fence(step, epoch),
            Command::Recover { .. } => self.follow(step, &[Succession::Recovery(Box::new(mandate))])?,
            _ => return Err(Invalid::Malformed("the mandate is not for this server and ring")),
        }
        prepared.map_or(Ok(()), |prepared| self.seek(step, prepared))
    }

    /// A fenced member needs its lock only to know what to fetch. The blocks of a higher one may have been
    /// lost with the others, and must not keep it from the head that the administrators have chosen.
    fn seek(&mut self, step: &mut Step, prepared: Arc<Quorum>) -> Result<(), Invalid> {
        // The administrators do not sign `prepared`. A lock below what we have kept would hide our own commit votes.
        let is_due = Some(prepared.position()) >= self.pbft.held_lock().map(|kept| kept.position());
        if self.pbft.state().fenced && prepared.head.epoch == self.pbft.committee().epoch && is_due {
            let prepared = step.context.verifier.quorum(self.pbft.committee(), prepared)?;
            self.catch_up.give_up_above(prepared.head.height);
            self.agree(step, |pbft, ctx| pbft.lock_for_recovery(ctx, prepared));
        }
        Ok(())
    }

    fn fence(&mut self, step: &mut Step, epoch: Epoch) {
        if epoch == self.pbft.committee().epoch && !self.pbft.state().fenced {
            step.rare(self.ring(), RareEvent::WasFenced);
            step.fences.add(self.ring(), epoch);
            step.log_fences();
            self.agree(step, |pbft, ctx| pbft.fence(ctx));
            self.fence_sync = step.sealer.sync_soon();
        }
    }

    pub fn report(&self, step: &Step) -> SeatReport {
        let is_fenced = self.pbft.state().fenced || self.is_member() && step.fences.carry_into(&self.lineage);
        let activity = if is_fenced && step.sealer.is_synced(self.fence_sync) {
            Activity::Fenced
        } else if !self.wants_a_seat() {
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
        let keys = &step.sealer.keys;
        SeatReport {
            ring: self.ring(),
            voting: keys.key_in(self.ring()).unwrap_or(keys.offer(self.ring())).public(),
            successions: self.lineage.since(Epoch(0)).to_vec(),
            certificate: self.chain.certificate().cloned().map(Verified::into_inner),
            kept: self.pbft.held_lock().cloned().map(Verified::into_inner),
            evidence: self.evidence.values().cloned().map(Verified::into_inner).collect(),
            view: self.pbft.view(),
            activity,
            stocktaking: self.membership.stocktaking,
            updates: self.membership.updates,
            full_link_mbit_s: (step.pacer.limit(step.instant()).filter(|_| self.lead.is_some()))
                .map(|bytes_per_s| (bytes_per_s * 8e-6) as u32),
            unheard: self
                .others()
                .filter(|it| !self.pacemaker.peers().is_alive(step.instant(), *it))
                .collect(),
        }
    }
}
