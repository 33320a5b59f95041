//! Answers to the clients that wait for a request: its outcome, our commit vote, or a redirect to another ring.

use std::collections::BTreeSet;

use keel_execution::Executed;
use keel_proof::{Answer, Certificate, Proof, Query, RequestKey};
use keel_wire::consensus::Vote;
use keel_wire::outcomes::Outcomes;
use keel_wire::reply::{Declined, Reply};

use super::Replica;
use crate::ctx::Ctx;
use crate::pool::waiters::Waiter;

impl Replica {
    /// Removes these requests from the pool, because they have outcomes, and answers the clients that wait for
    /// them.
    pub(super) fn settle(&mut self, ctx: &mut Ctx, requests: impl IntoIterator<Item = RequestKey>) {
        let mut waiting = Vec::new();
        for request in requests {
            self.settle_in_pool(ctx, &request);
            if self.restart.is_done() {
                waiting.extend(self.waiters.take(&request).into_iter().map(|waiter| (request, waiter)));
            }
        }
        waiting.sort_by_key(|(_, waiter)| waiter.link.number);
        for of_one_link in waiting.chunk_by(|(_, first), (_, second)| first.link == second.link) {
            self.answer_together(ctx, of_one_link);
        }
    }

    /// Answers every waiting request that has an outcome. Call this after skipping the blocks that would have
    /// answered them.
    pub(super) fn settle_all(&mut self, ctx: &mut Ctx) {
        let waiting = self.pool.keys().into_iter().chain(self.waiters.requests());
        let decided = Vec::from_iter(waiting.filter(|request| self.is_decided(request)));
        self.settle(ctx, decided);
    }

    /// Answers the waiters of one connection in as few replies as possible.
    fn answer_together(&self, ctx: &mut Ctx, waiting: &[(RequestKey, Waiter)]) {
        let Some(certificate) = self.blocks.certificate() else { return };
        let (link, mut replies) = (waiting[0].1.link, Vec::<Outcomes>::new());
        for (request, waiter) in waiting {
            if waiting.len() == 1 || !self.epoch_chain.since(waiter.reply_to.epoch).is_empty() {
                self.answer(ctx, *request, waiter);
            } else if let Some(proof) = prove_outcome(self.blocks.last(), *request, waiter)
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

    pub(super) fn answer(&self, ctx: &mut Ctx, request: RequestKey, waiter: &Waiter) {
        let Some((certificate, proof)) =
            self.blocks.certificate().zip(prove_outcome(self.blocks.last(), request, waiter))
        else {
            return;
        };
        let epoch_changes = self.epoch_chain.page(waiter.reply_to.epoch).to_vec();
        let answer = Answer { epoch_changes, certificate: Certificate::clone(certificate), proof };
        ctx.reply(waiter.link, waiter.reply_to.tag, Reply::Answer { answer, freshness: None, slice: None });
    }

    /// Sends our commit vote, with the proof of the outcome, to the clients that asked for it early. A client with
    /// no member nearby can then assemble the certificate itself, without a detour through one member.
    pub(super) fn show_vote_to_clients(&self, ctx: &mut Ctx, vote: &Vote) {
        let Some(executed) = self.blocks.executed(&vote.vote_target.header) else { return };
        for (request, _) in &executed.outcomes {
            for waiter in self.waiters.of(request).iter().filter(|waiter| waiter.early) {
                let Some(proof) = prove_outcome(executed, *request, waiter) else { return };
                let (view, header) = (vote.vote_target.position.view, Box::new(executed.header.clone()));
                ctx.reply(
                    waiter.link,
                    waiter.reply_to.tag,
                    Reply::Vote { view, header, batch_signature: vote.batch_signature.clone(), proof },
                );
            }
        }
    }

    /// Drops the pooled requests whose keys have gone to a child ring, and tells their clients of the split.
    pub(super) fn redirect_moved_requests(&mut self, ctx: &mut Ctx) {
        // An overloaded ring has thousands of waiters, and a proof of the epoch for each would fill every member's
        // link. So each connection gets the proof once, with its newest request, which the client is least likely
        // to have given up on.
        let mut shown = BTreeSet::new();
        for request in self.pool.keys().into_iter().rev() {
            let signed = self.pool.get(&request).map(|pending| &pending.update.entry.signed);
            let range = &self.pbft.committee().range;
            if signed.is_some_and(|it| !range.contains(&it.request.key)) {
                self.pool.remove(&request);
                for waiter in self.waiters.take(&request) {
                    if shown.insert((waiter.link, waiter.reply_to.epoch)) {
                        self.redirect(ctx, &waiter);
                    } else {
                        ctx.reply(
                            waiter.link,
                            waiter.reply_to.tag,
                            Reply::Declined(Declined::NotHere(Vec::new())),
                        );
                    }
                }
            }
        }
    }

    /// Tells a client that its request belongs elsewhere, with the epoch changes that it lacks.
    pub(super) fn redirect(&self, ctx: &mut Ctx, Waiter { link, reply_to, .. }: &Waiter) {
        let epoch_changes = self.epoch_chain.page(reply_to.epoch).to_vec();
        ctx.reply(*link, reply_to.tag, Reply::Declined(Declined::NotHere(epoch_changes)));
    }
}

/// The Merkle proof of a request's outcome under this header, and of whether the header has what the client has seen.
fn prove_outcome(
    Executed { header, state, .. }: &Executed,
    request: RequestKey,
    waiter: &Waiter,
) -> Option<Proof> {
    let (_, mut proof) = state.prove(&header.range, &Query::Outcome(request)).ok()?;
    state.prove_past(header, waiter.reply_to.mark.as_slice(), &mut proof).ok().map(|()| proof)
}
