//! Keeping the proof that a member has signed conflicting statements, and passing it on. PBFT finds such pairs.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_machine::{Action, Notice, Peer, RareEvent};
use keel_proof::{Evidence, Invalid, ServerId};
use keel_wire::ring::ToMember;

use super::Seat;
use crate::record::SeatRecord;
use crate::step::Step;

const HEARSAY_SPACING: Duration = Duration::from_millis(500);

impl Seat {
    pub(super) fn tick_evidence(&mut self, step: &mut Step) {
        if self.next_hearsay <= step.instant()
            && let Some(votes) = self.pbft.take_disputed_votes()
        {
            self.next_hearsay = step.instant() + HEARSAY_SPACING;
            self.broadcast(step, ToMember::Hearsay(votes));
        }
    }

    /// The members that have lied with the keys that they still vote with.
    pub(super) fn convicted(&self) -> BTreeSet<ServerId> {
        let key_in = |epoch, server| Some(self.lineage.committee_at(epoch)?.member(server).ok()?.voting);
        let current = self.pbft.committee().epoch;
        let proofs = self.evidence.values();
        proofs
            .filter(|proof| key_in(proof.epoch, proof.culprit) == key_in(current, proof.culprit))
            .map(|proof| proof.culprit)
            .collect()
    }

    /// Keeps one proof against each member, and passes it on. A later epoch's takes its place, or a liar
    /// that had changed its key could never be convicted again.
    pub(super) fn on_evidence(&mut self, step: &mut Step, evidence: Evidence) -> Result<(), Invalid> {
        if self.evidence.get(&evidence.culprit).is_none_or(|kept| kept.epoch < evidence.epoch) {
            let verified = step.context.verifier.evidence(&self.lineage, evidence.clone())?;
            // Blame counts against a server in all rings, and a stolen ring can make up epochs and keys for any server.
            if self.evidence.insert(evidence.culprit, verified).is_none() {
                step.out.push(Action::Notice(Notice::Misbehaved {
                    peer: Peer::Server(evidence.culprit),
                    why: Invalid::Malformed(
                        "it signed two things that conflict; `keel admin evidence` has the proof",
                    ),
                }));
            }
            step.rare(self.ring(), RareEvent::KeptEvidence);
            step.log(self.ring(), SeatRecord::Evidence(Box::new(evidence.clone())));
            self.broadcast(step, ToMember::Evidence(Box::new(evidence)));
        }
        Ok(())
    }
}
