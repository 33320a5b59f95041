//! Step 5, rule C3. A certificate makes its head and every ancestor final, and the waiting clients are answered.
//!
//! If the head is a handover, the next epoch begins.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Event, Part, RareEvent};
use keel_proof::{
    Answer, Block, Certificate, Head, Height, Invalid, Proof, Query, RequestKey, Succession, Time, Verified,
};
use keel_wire::outcomes::Outcomes;
use keel_wire::reply::Reply;
use keel_wire::ring::Vote;

use super::Seat;
use crate::blocks::Chain;
use crate::blocks::Tip;
use crate::pbft::Pbft;
use crate::pool::waiters::Waiter;
use crate::record::SeatRecord;
use crate::step::Step;

/// A certificate can be had again from the others, so not every one is logged.
const LOG_SPACING: Duration = Duration::from_millis(100);

impl Seat {
    pub fn chain_mut(&mut self) -> &mut Chain {
        &mut self.chain
    }

    pub(super) fn on_certificate(
        &mut self,
        step: &mut Step,
        certificate: Verified<Certificate>,
        logged: bool,
    ) {
        let Head { epoch, height, .. } = certificate.head;
        let lost =
            self.lineage.since(epoch).iter().filter_map(Succession::cut).any(|cut| cut.height < height);
        if height <= self.chain.height() || lost {
            return;
        }
        if self.chain.holds(&certificate.head.hash()) {
            self.finalize(step, &certificate, logged);
        } else {
            self.catch_up.aim_for(certificate);
        }
    }

    /// Applies the certificates that came before their blocks.
    pub(super) fn finalize_known(&mut self, step: &mut Step) {
        while let Some(certificate) = self.catch_up.take_reached(&self.chain) {
            self.finalize(step, &certificate, false);
        }
        self.finalize_ranges(step);
    }

    pub(super) fn highest_certified(&self) -> Height {
        self.catch_up.best().map_or(Height(0), |best| best.head.height).max(self.chain.height())
    }

    fn finalize(&mut self, step: &mut Step, certificate: &Verified<Certificate>, logged: bool) {
        let before = self.chain.last().head.time;
        let finals = self.chain.finalize(certificate);
        if finals.is_empty() {
            return step.rare(self.ring(), RareEvent::SawForkedCertificate);
        }
        let period = |time: Time| u128::from(time.0) / LOG_SPACING.as_micros();
        if !logged && period(before) != period(certificate.head.time) {
            step.log(self.ring(), SeatRecord::Quorum(Arc::clone(&certificate.0)));
        }
        let entries = finals.iter().flat_map(|held| &held.block.batch.entries);
        self.moved_on(step, entries.map(keel_rules::weight).sum());
        if let Some(handover) = self.chain.last().handover(certificate) {
            self.follow(step, &[handover]).expect("we executed this handover, and verified its certificate");
        }
        for held in &finals {
            self.bequeath(step, held);
            self.membership.count(held);
            step.pace.count(step.now.instant, self.ring(), held.executed.outcomes.len());
            if let Some(committee) = self.lineage.committee_at(held.block.head.epoch) {
                let leader = committee.leader(held.block.batch.view).server;
                step.throughput.count(step.now.instant, leader, &held.block, committee.members.len() - 1);
            }
        }
        self.settle(
            step,
            finals.iter().flat_map(|held| &held.executed.outcomes).map(|(request, _)| *request),
        );
        self.publish(step, finals.into_iter().map(|held| held.block).collect());
    }

    /// Tells the parts that the final head has moved, over blocks of this weight.
    pub(super) fn moved_on(&mut self, step: &mut Step, weight: usize) {
        let height = self.chain.height();
        self.pbft.on_finalized(height);
        self.pacemaker.on_finalized(step.instant(), weight);
        self.on_proposals_certified(step, height);
    }

    /// These requests have their outcomes.
    pub(super) fn settle(&mut self, step: &mut Step, requests: impl IntoIterator<Item = RequestKey>) {
        let mut waiting = Vec::new();
        for request in requests {
            self.pool.remove(&request);
            if self.rejoin.is_done() {
                waiting.extend(self.waiters.take(&request).into_iter().map(|waiter| (request, waiter)));
            }
        }
        waiting.sort_by_key(|(_, waiter)| waiter.link.number);
        for of_one_link in waiting.chunk_by(|(_, first), (_, second)| first.link == second.link) {
            self.answer_together(step, of_one_link);
        }
    }

    /// Answers the waiters of one connection in as few replies as possible.
    fn answer_together(&self, step: &mut Step, waiting: &[(RequestKey, Waiter)]) {
        let Some(certificate) = self.chain.certificate() else { return };
        let (link, mut replies) = (waiting[0].1.link, Vec::<Outcomes>::new());
        for (request, waiter) in waiting {
            if waiting.len() == 1 || !self.lineage.since(waiter.asker.epoch).is_empty() {
                self.answer(step, *request, waiter);
            } else if let Some(proof) = self.prove_outcome(*request)
                && !replies.last_mut().is_some_and(|last| last.try_add(waiter.asker.tag, &proof))
            {
                let mut next = Outcomes::new(Certificate::clone(certificate));
                if next.try_add(waiter.asker.tag, &proof) {
                    replies.push(next);
                } else {
                    self.answer(step, *request, waiter);
                }
            }
        }
        for outcomes in replies {
            step.reply(link, outcomes.proofs[0].0, Reply::Outcomes(outcomes));
        }
    }

    /// Tells the rest of the server of the final state, once we are fit to answer for it.
    pub(super) fn publish(&self, step: &mut Step, blocks: Vec<Arc<Block>>) {
        if let Some(snapshot) = self.snapshot().filter(|_| self.rejoin.is_done()) {
            let event = Event::Certified { snapshot, blocks };
            step.out.push(Action::Tell(Part::Tree, event.clone()));
            step.out.push(Action::Tell(Part::Depot, event));
        }
    }

    pub(super) fn answer(&self, step: &mut Step, request: RequestKey, waiter: &Waiter) {
        let Some((certificate, proof)) = self.chain.certificate().zip(self.prove_outcome(request)) else {
            return;
        };
        let successions = self.lineage.since(waiter.asker.epoch).to_vec();
        let answer = Answer { successions, certificate: Certificate::clone(certificate), proof };
        step.reply(waiter.link, waiter.asker.tag, Reply::Answer { answer, freshness: None, slice: None });
    }

    /// Under the final head.
    fn prove_outcome(&self, request: RequestKey) -> Option<Proof> {
        let last = self.chain.last();
        last.state.prove(&last.head.range, &Query::Outcome(request)).ok().map(|(_, proof)| proof)
    }

    /// Saves a client with no member nearby the detour of its certificate through one.
    pub(super) fn show_vote_to_clients(&self, step: &mut Step, vote: &Vote) {
        let Some(executed) = self.chain.executed(&vote.ballot.head) else { return };
        for (request, _) in &executed.outcomes {
            for waiter in self.waiters.of(request).iter().filter(|waiter| waiter.early) {
                let Ok((_, proof)) = executed.state.prove(&executed.head.range, &Query::Outcome(*request))
                else {
                    return;
                };
                let (view, head) = (vote.ballot.position.view, Box::new(executed.head.clone()));
                step.reply(
                    waiter.link,
                    waiter.asker.tag,
                    Reply::Vote { view, head, seal: vote.seal.clone(), proof },
                );
            }
        }
    }

    /// Enters the newest epoch that these successions prove.
    pub(super) fn follow(&mut self, step: &mut Step, successions: &[Succession]) -> Result<(), Invalid> {
        let old = self.pbft.committee().epoch;
        let verdict = self.lineage.extend(&step.context.verifier, successions);
        let new = self.lineage.since(old).to_vec();
        let Some(last) = new.last() else { return verdict };
        step.rare(self.ring(), RareEvent::EnteredEpoch);
        for succession in &new {
            step.log(self.ring(), SeatRecord::Succession(succession.clone()));
        }
        self.renew_key(step);
        let (ended, committee) = (Arc::clone(self.pbft.committee()), Arc::clone(self.lineage.committee()));
        self.lead = None;
        self.pbft = Pbft::new(self.me, Arc::clone(&committee), Tip::from(last.last_head()));
        self.pacemaker.on_epoch(step.instant(), Arc::clone(&committee));
        let early = std::mem::take(&mut self.early);
        if committee.range != ended.range {
            self.announce_offshoots(old);
            self.send_on_the_disowned(step);
        }
        if let Some(cut) = last.cut() {
            self.catch_up.give_up_above(cut.height);
            self.rejoin.expect_no_more_than(cut.height);
        }
        self.agree(step, |pbft, ctx| pbft.resume(ctx, true));
        if let Succession::Handover { certificate, .. } = last {
            self.learn_unverified(step, Arc::clone(&certificate.0))?;
        }
        for (from, message) in early {
            self.on_member(step, from, old.next(), message);
        }
        verdict
    }
}
