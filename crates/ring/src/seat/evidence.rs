//! Catching a member that votes for two heads.
//!
//! It shows each peer one of them, so no peer sees both. But votes for different heads at one position
//! mean that someone has lied, and whoever sees that tells the others what it heard.

use std::time::Duration;

use keel_machine::{Action, Notice};
use keel_proof::{Evidence, Invalid, ServerId};
use keel_wire::ring::{ToMember, Vote};

use super::Seat;
use crate::record::SeatRecord;
use crate::step::Step;

const HEARSAY_SPACING: Duration = Duration::from_millis(500);

impl Seat {
    pub(super) fn tick_evidence(&mut self, step: &mut Step) {
        if self.term.next_hearsay <= step.instant()
            && let Some(votes) = self.term.tally.take_disputed()
        {
            self.term.next_hearsay = step.instant() + HEARSAY_SPACING;
            self.broadcast(step, ToMember::Hearsay(votes));
        }
    }

    pub(super) fn on_hearsay(&mut self, step: &mut Step, votes: Vec<(ServerId, Vote)>) {
        for (voter, vote) in votes.into_iter().take(self.term.committee.members.len()) {
            self.compare(step, voter, &vote);
        }
    }

    /// Sets a vote beside the one that we had from its voter.
    pub(super) fn compare(&mut self, step: &mut Step, culprit: ServerId, vote: &Vote) {
        let Some(other) = self.term.tally.contradiction(culprit, vote) else { return };
        let votes = [other, (vote.ballot.head, vote.seal.clone())];
        let (ring, epoch) = (self.ring(), self.term.committee.epoch);
        // Neither signature has been checked yet, and a forged one proves nothing about anyone.
        _ = self.on_evidence(
            step,
            Evidence { ring, epoch, culprit, phase: vote.phase, position: vote.ballot.position, votes },
        );
    }

    /// Whether it has signed two heads with the key that it still votes with.
    pub(super) fn is_convicted(&self, server: ServerId) -> bool {
        let key_in = |epoch| Some(self.lineage.committee_at(epoch)?.member(server).ok()?.voting);
        self.evidence
            .get(&server)
            .is_some_and(|proof| key_in(proof.epoch) == key_in(self.term.committee.epoch))
    }

    /// Keeps the first proof against each member, and passes it on.
    pub(super) fn on_evidence(&mut self, step: &mut Step, evidence: Evidence) -> Result<(), Invalid> {
        if !self.evidence.contains_key(&evidence.culprit) {
            let verified = step.context.verifier.evidence(&self.lineage, evidence.clone())?;
            self.evidence.insert(evidence.culprit, verified);
            step.out.push(Action::Notice(Notice::Misbehaved {
                peer: keel_machine::Peer::Server(evidence.culprit),
                why: Invalid::Malformed(
                    "it signed two heads at one position; `keel admin evidence` has the proof",
                ),
            }));
            step.rare(self.ring(), "kept evidence");
            step.log(self.ring(), SeatRecord::Evidence(Box::new(evidence.clone())));
            self.broadcast(step, ToMember::Evidence(Box::new(evidence)));
        }
        Ok(())
    }
}
