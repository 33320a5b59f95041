//! Where the seat calls PBFT and the pacemaker, and carries out what they return.

use keel_machine::{Action, Notice};
use keel_proof::{Claim, Epoch, Phase, Seal, ServerId, View};
use keel_wire::ring::{Progress, ToMember, Vote};

use super::Seat;
use crate::blocks::Tip;
use crate::pacemaker::{self, Pacemaker, Requests};
use crate::pbft::{self, Pbft, QuorumCert, Recipient};
use crate::record::SeatRecord;
use crate::step::Step;

impl Seat {
    /// Applies one of PBFT's rules.
    pub(super) fn agree<T>(
        &mut self,
        step: &mut Step,
        rule: impl FnOnce(&mut Pbft, &mut pbft::Ctx) -> T,
    ) -> T {
        let mut ctx = pbft::Ctx {
            chain: &self.chain,
            verifier: &step.context.verifier,
            time: step.now.time,
            certified: self.highest_certified(),
            may_sign: self.may_sign(step),
            effects: pbft::Effects::default(),
        };
        let result = rule(&mut self.pbft, &mut ctx);
        let pbft::Effects { records, statements, messages, events, certificates } = ctx.effects;
        for record in records {
            step.log(self.ring(), SeatRecord::from(record));
        }
        for statement in statements {
            step.sealer.after_sync(step.now.instant, statement);
        }
        for (recipient, message) in messages {
            match recipient {
                Recipient::Member(member) => self.send(step, member, message),
                Recipient::AllMembers => self.broadcast(step, message),
            }
        }
        for event in events {
            self.on_pbft_event(step, event);
        }
        for (certificate, is_logged) in certificates {
            self.on_certificate(step, certificate, is_logged);
        }
        result
    }

    fn on_pbft_event(&mut self, step: &mut Step, event: pbft::Event) {
        match event {
            pbft::Event::EnteredView(view) => {
                self.pace(step, |pacemaker, ctx| pacemaker.on_entered_view(ctx, view));
                if self.lead.take().is_some() {
                    step.pacer.on_deposed(step.now.instant);
                }
            }
            pbft::Event::BeganView { view, base, lead } => self.on_began_view(step, view, base, lead),
            // The statements may agree, or be forged, and then prove nothing about anyone.
            pbft::Event::Suspected(evidence) => _ = self.on_evidence(step, *evidence),
            pbft::Event::Rare(what) => step.rare(self.ring(), what),
        }
    }

    fn on_began_view(&mut self, step: &mut Step, view: View, base: Tip, lead: bool) {
        let committee = self.pbft.committee();
        let (epoch, leader) = (committee.epoch, committee.leader(view).server);
        step.out.push(Action::Notice(Notice::View { ring: self.ring(), epoch, view, leader }));
        if lead {
            self.take_the_lead(step, base);
        }
        self.pacemaker.on_began_view();
        self.resubmit_all(step);
    }

    pub(super) fn learn(&mut self, step: &mut Step, quorum: &QuorumCert) {
        self.agree(step, |pbft, ctx| pbft.on_quorum_cert(ctx, quorum));
    }

    /// One of our own votes or view changes is synced and signed.
    pub fn on_sealed(&mut self, step: &mut Step, epoch: Epoch, claim: Claim, seal: Seal) {
        if epoch != self.pbft.committee().epoch {
            return;
        }
        if let Claim::Vote(phase, ballot) = claim {
            if !std::mem::replace(&mut self.has_voted, true) {
                step.out.push(Action::Notice(Notice::FirstVote(self.ring(), epoch)));
            }
            if phase == Phase::Commit {
                self.show_vote_to_clients(step, &Vote { phase, ballot, seal: seal.clone() });
            }
        }
        self.agree(step, |pbft, ctx| pbft.on_signed(ctx, claim, seal));
    }

    /// Applies one of the pacemaker's rules.
    pub(super) fn pace(&mut self, step: &mut Step, rule: impl FnOnce(&mut Pacemaker, &mut pacemaker::Ctx)) {
        let mut ctx = self.pacemaker_ctx(step);
        rule(&mut self.pacemaker, &mut ctx);
        let effects = ctx.effects;
        self.obey_pacemaker(step, effects);
    }

    pub fn on_pulse(&mut self, step: &mut Step, from: ServerId, progress: Progress) {
        let height = self.chain.height();
        self.pace(step, |pacemaker, ctx| pacemaker.on_pulse(ctx, from, progress, height));
    }

    /// `stalled` says that this server itself has just been unable to run.
    pub(super) fn check_leader(&mut self, step: &mut Step, stalled: bool) {
        let mut ctx = self.pacemaker_ctx(step);
        let requests = Requests { pool: &self.pool, rules: self.rules(step), time: step.now.time };
        self.pacemaker.look(&mut ctx, &requests, stalled);
        let effects = ctx.effects;
        self.obey_pacemaker(step, effects);
    }

    pub(super) fn pacemaker_ctx<'a>(&self, step: &'a Step) -> pacemaker::Ctx<'a> {
        pacemaker::Ctx {
            now: step.instant(),
            context: step.context,
            delay: step.delay,
            throughput: step.throughput,
            liars: step.liars,
            convicted: self.convicted(),
            is_caught_up: self.rejoin.is_done(),
            may_vote: self.may_vote(step),
            is_proposing: self.lead.is_some(),
            is_stopping: self.membership.stopping,
            effects: Vec::new(),
        }
    }

    fn obey_pacemaker(&mut self, step: &mut Step, effects: Vec<pacemaker::Effect>) {
        use pacemaker::Effect;
        let epoch = self.pbft.committee().epoch;
        for effect in effects {
            // Entering a view can bring a certificate that ends the epoch, and the next epoch has views of its own.
            if self.pbft.committee().epoch != epoch {
                return;
            }
            match effect {
                Effect::Complain(view) => self.broadcast(step, ToMember::Complain(view)),
                Effect::EnterView(view) if view > self.pbft.view() => {
                    self.agree(step, |pbft, ctx| pbft.enter_view(ctx, view));
                }
                Effect::EnterView(_) => {}
                Effect::RepeatViewChange => self.agree(step, |pbft, ctx| pbft.send_view_change(ctx)),
                Effect::Relay(request) => self.relay(step, request),
                Effect::Forget(request) => self.pool.remove(&request),
                Effect::StopTiming(request) => self.pool.mark_not_forwarded(&request),
                Effect::NameAgain(request) => self.pool.unannounced.push(request),
                Effect::HandOverRequests => self.send_ahead(step),
                Effect::Rare(what) => step.rare(self.ring(), what),
            }
        }
    }
}
