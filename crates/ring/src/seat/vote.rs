//! Steps 3 and 4, prepare and commit. Safety rests on these rules.
//!
//! - P1. In a view, a member prepares only descendants of its tip, which starts as the view's base and
//!   moves to each head that it prepares. So it votes along one chain, and never for an ancestor.
//! - P2. The tip may also move to a head at least as high that is already prepared in this view. All
//!   such heads lie on one chain, so a member that was fed a fork can come back.
//! - C1. A member commits a head that is prepared in its current view, and whose whole chain it holds.
//! - C2. Its lock, synced first, is at or past every head that it commits.
//!
//! No vote can be shown by anyone until what it vouches for is synced: see [`crate::sealer`] and [`crate::veil`].

use std::ops::Bound;
use std::sync::Arc;

use keel_machine::{Action, Notice};
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::{Ballot, Claim, Hash, Height, Phase, Position, Quorum, ServerId, Verified};
use keel_wire::ring::{ToMember, Vote};

use super::{Seat, Term};
use crate::record::{SeatRecord, Tip};
use crate::step::Step;

impl Seat {
    /// Prepares every proposal that P1 allows.
    pub(super) fn prepare(&mut self, step: &mut Step) {
        if !self.may_vote(step) {
            return;
        }
        self.prepare_handover_again(step);
        while let Some(next) = self.term.promise.tip.and_then(|tip| self.next_to_prepare(step, tip)) {
            self.pledge_prepare(step, next);
        }
    }

    fn next_to_prepare(&self, step: &Step, tip: Tip) -> Option<Tip> {
        let proposals = self.term.proposed.range((Bound::Excluded(tip.height), Bound::Unbounded));
        proposals.map(|(&height, &hash)| Tip { height, hash }).find(|next| {
            self.chain.block(&next.hash).is_some_and(|block| {
                let (stamp, clock) = (block.head.time, step.now.time);
                // The batch may have been fetched, and a handover's view becomes the next epoch's first.
                block.batch.view == self.term.view()
                    && stamp.since(clock).max(clock.since(stamp)) <= CLOCK_TOLERANCE
                    && self.chain.descends(next.hash, tip)
            })
        })
    }

    /// Nothing may extend a handover. So a view whose base is one votes for the base, however old it is.
    fn prepare_handover_again(&mut self, step: &mut Step) {
        let promise = self.term.promise;
        if let Some(base) = promise.tip
            && promise.prepared.is_none_or(|prepared| prepared.view < promise.view)
            && self
                .chain
                .executed(&base.hash)
                .is_some_and(|base| base.head.handover.is_some() && base.head.epoch == promise.epoch)
        {
            step.rare(self.ring(), "voted again for a handover");
            self.pledge_prepare(step, base);
        }
    }

    fn pledge_prepare(&mut self, step: &mut Step, head: Tip) {
        let position = Position { view: self.term.view(), height: head.height };
        assert!(self.term.promise.prepared < Some(position), "a member prepares once at each position");
        self.term.promise.tip = Some(head);
        self.term.promise.prepared = Some(position);
        self.watch.prepared(step.instant(), head.height);
        self.log_promise(step);
        self.pledge(step, Claim::Vote(Phase::Prepare, Ballot { position, head: head.hash }));
    }

    pub(super) fn pledge(&self, step: &mut Step, claim: Claim) {
        step.sealer.after_sync(step.now.instant, self.term.committee.statement(claim));
    }

    /// Sends out a vote of ours, now synced and signed.
    pub(super) fn cast(&mut self, step: &mut Step, vote: Vote) {
        if !std::mem::replace(&mut self.has_voted, true) {
            step.out.push(Action::Notice(Notice::FirstVote(self.ring(), self.term.committee.epoch)));
        }
        self.broadcast(step, ToMember::Vote(vote.clone()));
        if vote.phase == Phase::Commit {
            self.show_vote_to_clients(step, &vote);
        }
        self.on_vote(step, self.me, vote);
    }

    pub(super) fn on_vote(&mut self, step: &mut Step, from: ServerId, vote: Vote) {
        self.term.tally.witness(from, &vote);
        let (phase, ballot) = (vote.phase, vote.ballot);
        let Position { view, height } = ballot.position;
        let nearby_view = view.0.abs_diff(self.term.view().0) <= self.term.committee.members.len() as u64;
        if !nearby_view || !self.is_within_reach(height) {
            return;
        }
        self.compare(step, from, &vote);
        self.term.tally.add(from, vote);
        if height > self.chain.height() {
            self.count_votes(step, phase, ballot);
        }
    }

    /// Counts the votes that came before their block.
    pub(super) fn count_votes_at(&mut self, step: &mut Step, height: Height, head: Hash) {
        for (view, phase) in self.term.tally.rounds_at(height) {
            self.count_votes(step, phase, Ballot { position: Position { view, height }, head });
        }
    }

    fn count_votes(&mut self, step: &mut Step, phase: Phase, ballot: Ballot) {
        let Some(executed) =
            self.chain.executed(&ballot.head).filter(|it| it.head.height == ballot.position.height)
        else {
            return;
        };
        let term = &mut self.term;
        let Some(quorum) =
            term.tally.quorum(&step.context.verifier, &term.committee, phase, ballot, &executed.head)
        else {
            return;
        };
        self.learn(step, &quorum);
        if phase == Phase::Prepare && ballot.position.view == self.term.view() && self.may_vote(step) {
            assert!(self.term.locked_at() >= Some(ballot.position), "a member locks before it commits");
            self.pledge(step, Claim::Vote(Phase::Commit, ballot));
        }
    }

    /// Takes in a quorum of this epoch or an earlier one, however we came by it.
    pub(super) fn learn(&mut self, step: &mut Step, quorum: &Verified<Arc<Quorum>>) {
        let mut logged = false;
        if quorum.head.epoch == self.term.committee.epoch {
            let highest = Some(quorum.position()) > self.term.locked_at();
            let highest_kept = Some(quorum.position()) > self.term.kept.as_ref().map(|kept| kept.position())
                && self.chain.holds(&quorum.head.hash());
            if highest {
                self.term.lock = Some(quorum.clone());
            }
            if highest_kept {
                self.term.kept = Some(quorum.clone());
            }
            if highest || highest_kept {
                step.log(self.ring(), SeatRecord::Quorum(Arc::clone(quorum)));
                logged = true;
            }
            self.follow_prepared(step, quorum);
        }
        if let Some(certificate) = quorum.as_certificate() {
            self.on_certificate(step, certificate, logged);
        }
    }

    /// Notes that we now hold the chain of a lock that we had only heard of.
    pub(super) fn keep_lock(&mut self) {
        let Term { lock, kept, .. } = &mut self.term;
        if lock.as_ref().is_some_and(|lock| {
            Some(lock.position()) > kept.as_ref().map(|kept| kept.position())
                && self.chain.holds(&lock.head.hash())
        }) {
            kept.clone_from(lock);
        }
    }

    /// Rule P2. A head prepared in a view also shows that the view has begun, and descends from its base.
    fn follow_prepared(&mut self, step: &mut Step, quorum: &Quorum) {
        if quorum.view > self.term.view() {
            step.rare(self.ring(), "joined a view by its votes");
            self.enter_view(step, quorum.view);
        }
        match self.term.promise.tip {
            _ if quorum.view < self.term.view() => {}
            None => {
                self.have_view_examined(step);
                self.begin_view(step, Tip::from(&quorum.head), false);
            }
            Some(tip) if tip.height <= quorum.head.height && tip != Tip::from(&quorum.head) => {
                self.term.promise.tip = Some(Tip::from(&quorum.head));
                self.prepare(step);
            }
            Some(_) => {}
        }
    }
}
