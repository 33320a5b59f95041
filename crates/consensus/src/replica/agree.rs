//! Where the replica calls PBFT and the pacemaker, and carries out what they return.

use keel_machine::{Action, Notice};
use keel_proof::{BatchSignature, Claim, Epoch, Phase, ServerId, View};
use keel_wire::consensus::{Progress, ToMember, Vote};

use super::Replica;
use crate::blocks::Tip;
use crate::ctx::Ctx;
use crate::pacemaker::{self, Pacemaker, Requests};
use crate::pbft::{self, Pbft, Recipient, VerifiedQuorumCert};
use crate::wal::record::ReplicaRecord;

impl Replica {
    /// Applies one of PBFT's rules.
    pub(super) fn agree<T>(&mut self, ctx: &mut Ctx, rule: impl FnOnce(&mut Pbft, &mut pbft::Ctx) -> T) -> T {
        let mut pbft_ctx = pbft::Ctx {
            chain: &self.chain,
            verifier: &ctx.context.verifier,
            time: ctx.now.time,
            certified: self.highest_certified(),
            may_sign: self.may_sign(ctx),
            effects: pbft::Effects::default(),
        };
        let result = rule(&mut self.pbft, &mut pbft_ctx);
        let pbft::Effects { records, statements, messages, events, certificates } = pbft_ctx.effects;
        for record in records {
            ctx.log(self.ring(), ReplicaRecord::from(record));
        }
        for statement in statements {
            ctx.batch_signer.after_sync(ctx.now.instant, statement);
        }
        for (recipient, message) in messages {
            match recipient {
                Recipient::Member(member) => self.send(ctx, member, message),
                Recipient::AllMembers => self.broadcast(ctx, message),
            }
        }
        for event in events {
            self.on_pbft_event(ctx, event);
        }
        for (certificate, is_logged) in certificates {
            self.on_certificate(ctx, certificate, is_logged);
        }
        result
    }

    fn on_pbft_event(&mut self, ctx: &mut Ctx, event: pbft::Event) {
        match event {
            pbft::Event::EnteredView(view) => {
                self.with_pacemaker(ctx, |pacemaker, ctx| pacemaker.on_entered_view(ctx, view));
                if self.lead.take().is_some() {
                    ctx.pacer.on_deposed(ctx.now.instant);
                }
            }
            pbft::Event::BeganView { view, base, lead } => self.on_began_view(ctx, view, base, lead),
            // The statements may agree, or be forged, and then prove nothing about anyone.
            pbft::Event::Suspected(evidence) => _ = self.on_evidence(ctx, *evidence),
            pbft::Event::Rare(what) => ctx.rare(self.ring(), what),
        }
    }

    fn on_began_view(&mut self, ctx: &mut Ctx, view: View, base: Tip, lead: bool) {
        let committee = self.pbft.committee();
        let (epoch, leader) = (committee.epoch, committee.leader(view).server);
        ctx.out.push(Action::Notice(Notice::View { ring: self.ring(), epoch, view, leader }));
        if lead {
            self.take_the_lead(ctx, base);
        }
        self.pacemaker.on_began_view();
        self.resubmit_all(ctx);
    }

    pub(super) fn learn(&mut self, ctx: &mut Ctx, quorum: &VerifiedQuorumCert) {
        self.agree(ctx, |pbft, ctx| pbft.on_quorum_cert(ctx, quorum));
    }

    /// One of our own votes or view changes is synced and signed.
    pub fn on_sealed(&mut self, ctx: &mut Ctx, epoch: Epoch, claim: Claim, batch_signature: BatchSignature) {
        if epoch != self.pbft.committee().epoch {
            return;
        }
        if let Claim::Vote(phase, vote_target) = claim {
            if !std::mem::replace(&mut self.has_voted, true) {
                ctx.out.push(Action::Notice(Notice::FirstVote(self.ring(), epoch)));
            }
            if phase == Phase::Commit {
                self.show_vote_to_clients(
                    ctx,
                    &Vote { phase, vote_target, batch_signature: batch_signature.clone() },
                );
            }
        }
        self.agree(ctx, |pbft, ctx| pbft.on_signed(ctx, claim, batch_signature));
    }

    /// Applies one of the pacemaker's rules.
    pub(super) fn with_pacemaker(
        &mut self,
        ctx: &mut Ctx,
        rule: impl FnOnce(&mut Pacemaker, &mut pacemaker::Ctx),
    ) {
        let mut pacemaker_ctx = self.pacemaker_ctx(ctx);
        rule(&mut self.pacemaker, &mut pacemaker_ctx);
        let effects = pacemaker_ctx.effects;
        self.apply_pacemaker_effects(ctx, effects);
    }

    pub fn on_heartbeat(&mut self, ctx: &mut Ctx, from: ServerId, progress: Progress) {
        let height = self.chain.height();
        self.with_pacemaker(ctx, |pacemaker, ctx| pacemaker.on_heartbeat(ctx, from, progress, height));
    }

    /// `stalled` says that this server itself has just been unable to run.
    pub(super) fn check_leader(&mut self, ctx: &mut Ctx, stalled: bool) {
        let mut pacemaker_ctx = self.pacemaker_ctx(ctx);
        let requests = Requests { pool: &self.pool, rules: self.rules(ctx), time: ctx.now.time };
        self.pacemaker.look(&mut pacemaker_ctx, &requests, stalled);
        let effects = pacemaker_ctx.effects;
        self.apply_pacemaker_effects(ctx, effects);
    }

    pub(super) fn pacemaker_ctx<'a>(&self, ctx: &'a Ctx) -> pacemaker::Ctx<'a> {
        pacemaker::Ctx {
            now: ctx.instant(),
            context: ctx.context,
            delay: ctx.delay,
            throughput: ctx.throughput,
            liars: ctx.liars,
            convicted: self.convicted(),
            is_caught_up: self.restart.is_done(),
            may_vote: self.may_vote(ctx),
            is_proposing: self.lead.is_some(),
            is_stopping: self.membership.stopping,
            effects: Vec::new(),
        }
    }

    fn apply_pacemaker_effects(&mut self, ctx: &mut Ctx, effects: Vec<pacemaker::Effect>) {
        use pacemaker::Effect;
        let epoch = self.pbft.committee().epoch;
        for effect in effects {
            // Entering a view can bring a certificate that ends the epoch, and the next epoch has views of its own.
            if self.pbft.committee().epoch != epoch {
                return;
            }
            match effect {
                Effect::Complain(view) => self.broadcast(ctx, ToMember::Complain(view)),
                Effect::EnterView(view) if view > self.pbft.view() => {
                    self.agree(ctx, |pbft, ctx| pbft.enter_view(ctx, view));
                }
                Effect::EnterView(_) => {}
                Effect::RepeatViewChange => self.agree(ctx, |pbft, ctx| pbft.send_view_change(ctx)),
                Effect::Relay(request) => self.relay(ctx, request),
                Effect::Forget(request) => self.pool.remove(&request),
                Effect::StopTiming(request) => self.pool.mark_not_forwarded(&request),
                Effect::NameAgain(request) => self.pool.unannounced.push(request),
                Effect::HandOverRequests => self.send_ahead(ctx),
                Effect::Rare(what) => ctx.rare(self.ring(), what),
            }
        }
    }
}
