//! Step 5, rule C3. A certificate makes its header and every ancestor final, and the waiting clients are answered.
//!
//! If the header is a handover, the next epoch begins.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Event, Part, RareEvent};
use keel_proof::{
    Answer, Block, Certificate, Epoch, EpochChange, Header, Height, Invalid, Proof, Query, RequestKey, Time,
    Verified,
};
use keel_wire::consensus::Vote;
use keel_wire::outcomes::Outcomes;
use keel_wire::reply::Reply;

use super::Replica;
use crate::blocks::BlockTree;
use crate::blocks::Tip;
use crate::ctx::Ctx;
use crate::pbft::Pbft;
use crate::pool::waiters::Waiter;
use crate::wal::record::ReplicaRecord;

/// A certificate can be had again from the others, so not every one is logged.
const LOG_SPACING: Duration = Duration::from_millis(100);

impl Replica {
    pub fn chain_mut(&mut self) -> &mut BlockTree {
        &mut self.chain
    }

    pub(super) fn on_certificate(&mut self, ctx: &mut Ctx, certificate: Verified<Certificate>, logged: bool) {
        let Header { epoch, height, .. } = certificate.header;
        let lost =
            self.epoch_chain.since(epoch).iter().filter_map(EpochChange::cut).any(|cut| cut.height < height);
        if height <= self.chain.height() || lost {
            return;
        }
        if self.chain.holds(&certificate.header.hash()) {
            self.finalize(ctx, &certificate, logged);
        } else {
            self.catch_up.aim_for(certificate);
        }
    }

    /// Applies the certificates that came before their blocks.
    pub(super) fn finalize_known(&mut self, ctx: &mut Ctx) {
        while let Some(certificate) = self.catch_up.take_reached(&self.chain) {
            self.finalize(ctx, &certificate, false);
        }
        self.finalize_ranges(ctx);
    }

    pub(super) fn highest_certified(&self) -> Height {
        self.catch_up.best().map_or(Height(0), |best| best.header.height).max(self.chain.height())
    }

    fn finalize(&mut self, ctx: &mut Ctx, certificate: &Verified<Certificate>, logged: bool) {
        let before = self.chain.last().header.time;
        let finals = self.chain.finalize(certificate);
        if finals.is_empty() {
            return ctx.rare(self.ring(), RareEvent::SawForkedCertificate);
        }
        let period = |time: Time| u128::from(time.0) / LOG_SPACING.as_micros();
        if !logged && period(before) != period(certificate.header.time) {
            ctx.log(self.ring(), ReplicaRecord::QuorumCert(Arc::clone(&certificate.0)));
        }
        let entries = finals.iter().flat_map(|held| &held.block.batch.entries);
        self.moved_on(ctx, entries.map(keel_execution::weight).sum());
        if let Some(handover) = self.chain.last().handover(certificate) {
            self.follow(ctx, &[handover]).expect("we executed this handover, and verified its certificate");
        }
        for held in &finals {
            self.bequeath(ctx, held);
            self.membership.count(held);
            ctx.batch_interval.count(ctx.now.instant, self.ring(), held.executed.outcomes.len());
            if let Some(committee) = self.epoch_chain.committee_at(held.block.header.epoch) {
                let leader = committee.leader(held.block.batch.view).server;
                ctx.throughput.count(ctx.now.instant, leader, &held.block, committee.members.len() - 1);
            }
        }
        self.settle(ctx, finals.iter().flat_map(|held| &held.executed.outcomes).map(|(request, _)| *request));
        self.publish(ctx, finals.into_iter().map(|held| held.block).collect());
    }

    /// Tells the parts that the final header has moved, over blocks of this weight.
    pub(super) fn moved_on(&mut self, ctx: &mut Ctx, weight: usize) {
        let height = self.chain.height();
        self.pbft.on_finalized(height);
        self.pacemaker.on_finalized(ctx.instant(), self.chain.last().header.epoch, weight);
        self.on_proposals_certified(ctx, height);
    }

    /// These requests have their outcomes.
    pub(super) fn settle(&mut self, ctx: &mut Ctx, requests: impl IntoIterator<Item = RequestKey>) {
        let mut waiting = Vec::new();
        for request in requests {
            self.pool.remove(&request);
            if self.restart.is_done() {
                waiting.extend(self.waiters.take(&request).into_iter().map(|waiter| (request, waiter)));
            }
        }
        waiting.sort_by_key(|(_, waiter)| waiter.link.number);
        for of_one_link in waiting.chunk_by(|(_, first), (_, second)| first.link == second.link) {
            self.answer_together(ctx, of_one_link);
        }
    }

    /// Answers the waiters of one connection in as few replies as possible.
    fn answer_together(&self, ctx: &mut Ctx, waiting: &[(RequestKey, Waiter)]) {
        let Some(certificate) = self.chain.certificate() else { return };
        let (link, mut replies) = (waiting[0].1.link, Vec::<Outcomes>::new());
        for (request, waiter) in waiting {
            if waiting.len() == 1 || !self.epoch_chain.since(waiter.reply_to.epoch).is_empty() {
                self.answer(ctx, *request, waiter);
            } else if let Some(proof) = self.prove_outcome(*request)
                && !replies.last_mut().is_some_and(|last| last.try_add(waiter.reply_to.tag, &proof))
            {
                let mut next = Outcomes::new(Certificate::clone(certificate));
                if next.try_add(waiter.reply_to.tag, &proof) {
                    replies.push(next);
                } else {
                    self.answer(ctx, *request, waiter);
                }
            }
        }
        for outcomes in replies {
            ctx.reply(link, outcomes.proofs[0].0, Reply::Outcomes(outcomes));
        }
    }

    /// Tells the rest of the server of the final state, once we are fit to answer for it.
    pub(super) fn publish(&self, ctx: &mut Ctx, blocks: Vec<Arc<Block>>) {
        if let Some(snapshot) = self.snapshot().filter(|_| self.restart.is_done()) {
            let event = Event::Certified { snapshot, blocks };
            ctx.out.push(Action::Tell(Part::Reads, event.clone()));
            ctx.out.push(Action::Tell(Part::Chunks, event));
        }
    }

    pub(super) fn answer(&self, ctx: &mut Ctx, request: RequestKey, waiter: &Waiter) {
        let Some((certificate, proof)) = self.chain.certificate().zip(self.prove_outcome(request)) else {
            return;
        };
        let epoch_changes = self.epoch_chain.since(waiter.reply_to.epoch).to_vec();
        let answer = Answer { epoch_changes, certificate: Certificate::clone(certificate), proof };
        ctx.reply(waiter.link, waiter.reply_to.tag, Reply::Answer { answer, freshness: None, slice: None });
    }

    /// Under the final header.
    fn prove_outcome(&self, request: RequestKey) -> Option<Proof> {
        let last = self.chain.last();
        last.state.prove(&last.header.range, &Query::Outcome(request)).ok().map(|(_, proof)| proof)
    }

    /// Saves a client with no member nearby the detour of its certificate through one.
    pub(super) fn show_vote_to_clients(&self, ctx: &mut Ctx, vote: &Vote) {
        let Some(executed) = self.chain.executed(&vote.vote_target.header) else { return };
        for (request, _) in &executed.outcomes {
            for waiter in self.waiters.of(request).iter().filter(|waiter| waiter.early) {
                let Ok((_, proof)) = executed.state.prove(&executed.header.range, &Query::Outcome(*request))
                else {
                    return;
                };
                let (view, header) = (vote.vote_target.position.view, Box::new(executed.header.clone()));
                ctx.reply(
                    waiter.link,
                    waiter.reply_to.tag,
                    Reply::Vote { view, header, batch_signature: vote.batch_signature.clone(), proof },
                );
            }
        }
    }

    /// Tells the pacemaker who led when the last handover was certified, if this epoch has begun in another view.
    pub(super) fn carry_leader_over(&mut self, ctx: &Ctx) {
        if let Some(EpochChange::Handover { certificate, .. }) = self.epoch_chain.since(Epoch(0)).last()
            && certificate.view != self.pbft.committee().first_view
            && let Some(ended) = self.epoch_chain.committee_at(certificate.header.epoch)
        {
            self.pacemaker.on_handover_certified_under(ctx.instant(), ended.leader(certificate.view).server);
        }
    }

    /// Enters the newest epoch that these epoch changes prove.
    pub(super) fn follow(&mut self, ctx: &mut Ctx, epoch_changes: &[EpochChange]) -> Result<(), Invalid> {
        let old = self.pbft.committee().epoch;
        let verdict = self.epoch_chain.extend(&ctx.context.verifier, epoch_changes);
        let new = self.epoch_chain.since(old).to_vec();
        let Some(last) = new.last() else { return verdict };
        ctx.rare(self.ring(), RareEvent::EnteredEpoch);
        for epoch_change in &new {
            ctx.log(self.ring(), ReplicaRecord::EpochChange(epoch_change.clone()));
        }
        self.renew_key(ctx);
        let (ended, committee) =
            (Arc::clone(self.pbft.committee()), Arc::clone(self.epoch_chain.committee()));
        self.lead = None;
        self.pbft = Pbft::new(self.me, Arc::clone(&committee), Tip::from(last.last_header()));
        self.pacemaker.on_epoch(ctx.instant(), Arc::clone(&committee));
        self.carry_leader_over(ctx);
        let early = std::mem::take(&mut self.early);
        if committee.range != ended.range {
            self.announce_child_rings(old);
            self.bequeath_uncertified_splits(ctx);
            self.send_on_the_disowned(ctx);
        }
        if let Some(cut) = last.cut() {
            self.catch_up.give_up_above(cut.height);
            self.restart.expect_no_more_than(cut.height);
        }
        self.agree(ctx, |pbft, ctx| pbft.resume(ctx, true));
        if let EpochChange::Handover { certificate, .. } = last {
            self.learn_unverified(ctx, Arc::clone(&certificate.0))?;
        }
        for (from, message) in early {
            self.on_member(ctx, from, old.next(), message);
        }
        verdict
    }
}
