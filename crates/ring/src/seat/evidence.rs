//! Catching a member that votes for two heads, or that leaves a head which it committed out of a view change.
//!
//! It shows each peer one of them, so no peer sees both. But votes for different heads at one position
//! mean that someone has lied, and whoever sees that tells the others what it heard. Likewise whoever finds
//! that a view began without it shows the votes of its last certificate to those who saw that view begin.

use std::time::Duration;

use keel_machine::{Action, Notice, Peer};
use keel_proof::{Ballot, Claim, Evidence, Invalid, Seal, ServerId};
use keel_wire::ring::{ToMember, ViewChange, Vote};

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
            self.compare_with_view_change(step, voter, vote);
        }
    }

    /// Sets a vote beside the one that we had from its voter.
    pub(super) fn compare(&mut self, step: &mut Step, voter: ServerId, vote: &Vote) {
        if let Some((head, seal)) = self.term.tally.contradiction(voter, vote) {
            let other = Claim::Vote(vote.phase, Ballot { head, ..vote.ballot });
            self.accuse(
                step,
                voter,
                [(other, seal), (Claim::Vote(vote.phase, vote.ballot), vote.seal.clone())],
            );
        }
    }

    /// We have been shown what a view rests on.
    pub(super) fn examine_view(&mut self, step: &mut Step) {
        for (voter, vote) in self.last_commits() {
            self.compare_with_view_change(step, voter, vote);
        }
    }

    /// We have not, so those who were are to look.
    pub(super) fn have_view_examined(&self, step: &mut Step) {
        let votes = self.last_commits();
        if !votes.is_empty() {
            self.broadcast(step, ToMember::Hearsay(votes));
        }
    }

    fn last_commits(&self) -> Vec<(ServerId, Vote)> {
        let Some(last) = self.chain.certificate().filter(|it| it.head.epoch == self.term.committee.epoch)
        else {
            return Vec::new();
        };
        let vote = |seal: &Seal| Vote { phase: last.phase, ballot: last.ballot(), seal: seal.clone() };
        last.votes.iter().map(|(voter, seal)| (*voter, vote(seal))).collect()
    }

    fn compare_with_view_change(&mut self, step: &mut Step, voter: ServerId, vote: Vote) {
        if let Some(ViewChange { view, lock, seal }) = self.term.changes.basis.get(&voter).cloned() {
            let vote = (Claim::Vote(vote.phase, vote.ballot), vote.seal);
            self.accuse(step, voter, [vote, (Claim::ViewChange { view, lock }, seal)]);
        }
    }

    fn accuse(&mut self, step: &mut Step, culprit: ServerId, claims: [(Claim, Seal); 2]) {
        let (ring, epoch) = (self.ring(), self.term.committee.epoch);
        // The claims may agree, or be forged, and then prove nothing about anyone.
        _ = self.on_evidence(step, Evidence { ring, epoch, culprit, claims });
    }

    /// Whether it has lied with the key that it still votes with.
    pub(super) fn is_convicted(&self, server: ServerId) -> bool {
        let key_in = |epoch| Some(self.lineage.committee_at(epoch)?.member(server).ok()?.voting);
        self.evidence
            .get(&server)
            .is_some_and(|proof| key_in(proof.epoch) == key_in(self.term.committee.epoch))
    }

    /// Keeps one proof against each member, and passes it on. A later epoch's takes its place, or a liar
    /// that had changed its key could never be convicted again.
    pub(super) fn on_evidence(&mut self, step: &mut Step, evidence: Evidence) -> Result<(), Invalid> {
        if self.evidence.get(&evidence.culprit).is_none_or(|kept| kept.epoch < evidence.epoch) {
            let verified = step.context.verifier.evidence(&self.lineage, evidence.clone())?;
            self.evidence.insert(evidence.culprit, verified);
            step.out.push(Action::Notice(Notice::Misbehaved {
                peer: Peer::Server(evidence.culprit),
                why: Invalid::Malformed(
                    "it signed two things that conflict; `keel admin evidence` has the proof",
                ),
            }));
            step.rare(self.ring(), "kept evidence");
            step.log(self.ring(), SeatRecord::Evidence(Box::new(evidence.clone())));
            self.broadcast(step, ToMember::Evidence(Box::new(evidence)));
        }
        Ok(())
    }
}
