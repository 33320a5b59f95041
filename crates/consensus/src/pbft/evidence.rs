//! Rule A1: finding a member that voted for two headers at one position, or whose VIEW-CHANGE names a lock below a
//! header that it voted to commit.
//!
//! Such a liar shows each peer only one of its two statements, so the peers must compare what they have seen. They
//! do so in two cases:
//!
//! - A member sees votes for different headers at one position, which means that someone has lied. It relays those
//!   votes.
//! - A member joins a view without seeing its NEW-VIEW. It relays the commit votes of its last certificate, so that
//!   the other members can compare them with the statements in the NEW-VIEW.

use keel_proof::{BatchSignature, Claim, Evidence, ServerId, VoteTarget};
use keel_wire::consensus::{ToMember, ViewChange, Vote};

use super::{Ctx, Event, Pbft, Recipient};

impl Pbft {
    /// The votes at the latest position where they were not all for one header. Each dispute is returned only once.
    pub fn take_disputed_votes(&mut self) -> Option<Vec<(ServerId, Vote)>> {
        self.tally.take_disputed()
    }

    /// Compares the votes that another member has relayed with the statements that we have. Relayed votes are never
    /// counted.
    pub fn on_relayed_votes(&self, ctx: &mut Ctx, votes: Vec<(ServerId, Vote)>) {
        for (voter, vote) in votes.into_iter().take(self.committee.members.len()) {
            self.compare_with_other_vote(ctx, voter, &vote);
            self.compare_with_view_change(ctx, voter, vote);
        }
    }

    /// Reports the voter if we have its vote for another header in the same phase and at the same position.
    pub(super) fn compare_with_other_vote(&self, ctx: &mut Ctx, voter: ServerId, vote: &Vote) {
        if let Some((header, batch_signature)) = self.tally.contradiction(voter, vote) {
            let other = (Claim::Vote(vote.phase, VoteTarget { header, ..vote.vote_target }), batch_signature);
            self.suspect(
                ctx,
                voter,
                [other, (Claim::Vote(vote.phase, vote.vote_target), vote.batch_signature.clone())],
            );
        }
    }

    pub(super) fn compare_new_view_with_last_commits(&self, ctx: &mut Ctx) {
        for (voter, vote) in self.last_commits(ctx) {
            self.compare_with_view_change(ctx, voter, vote);
        }
    }

    pub(super) fn relay_last_commits(&self, ctx: &mut Ctx) {
        let votes = self.last_commits(ctx);
        if !votes.is_empty() {
            ctx.effects.messages.push((Recipient::AllMembers, ToMember::RelayedVotes(votes)));
        }
    }

    /// The votes of our last certificate, if that certificate is of this epoch.
    fn last_commits(&self, ctx: &Ctx) -> Vec<(ServerId, Vote)> {
        let Some(last) = ctx.blocks.certificate().filter(|last| last.header.epoch == self.committee.epoch)
        else {
            return Vec::new();
        };
        let vote = |batch_signature: &BatchSignature| Vote {
            phase: last.phase,
            vote_target: last.vote_target(),
            batch_signature: batch_signature.clone(),
        };
        last.votes.iter().map(|(voter, batch_signature)| (*voter, vote(batch_signature))).collect()
    }

    /// Pairs a vote with the voter's statement in the last NEW-VIEW, if it has one there. The receiver of the event
    /// checks whether the two conflict.
    fn compare_with_view_change(&self, ctx: &mut Ctx, voter: ServerId, vote: Vote) {
        if let Some(ViewChange { view, lock, batch_signature }) =
            self.view_changes.last_new_view.get(&voter).cloned()
        {
            let vote = (Claim::Vote(vote.phase, vote.vote_target), vote.batch_signature);
            self.suspect(ctx, voter, [vote, (Claim::ViewChange { view, lock }, batch_signature)]);
        }
    }

    fn suspect(&self, ctx: &mut Ctx, culprit: ServerId, claims: [(Claim, BatchSignature); 2]) {
        let (ring, epoch) = (self.committee.ring, self.committee.epoch);
        ctx.effects.events.push(Event::Suspected(Box::new(Evidence { ring, epoch, culprit, claims })));
    }
}
