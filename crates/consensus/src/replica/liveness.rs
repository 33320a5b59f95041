//! The replica's side of the [`crate::pacemaker`]: it runs the pacemaker's rules, and carries out their effects.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;
use keel_wire::consensus::{Progress, ToMember};

use super::Replica;
use crate::ctx::Ctx;
use crate::pacemaker::{self, Effect, Health, Pacemaker, Requests};

/// From this many updates a second, a leader's pulses cost little beside its blocks.
const WORTH_A_PULSE: f64 = 5.0;

impl Replica {
    /// Runs one of the pacemaker's rules, and carries out its effects.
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

    pub fn on_heartbeat(&mut self, ctx: &mut Ctx, from: ServerId, progress: Progress, rest: Duration) {
        let height = self.blocks.height();
        self.with_pacemaker(ctx, |pacemaker, ctx| pacemaker.on_heartbeat(ctx, from, progress, height, rest));
    }

    /// Whether this is a ring for projects that has never had one.
    pub fn is_unused(&self) -> bool {
        let last = self.blocks.last();
        self.blocks.certificate().is_some() && keel_machine::is_unused(&last.header, &last.state)
    }

    /// Whether nobody needs prompt news of us in this ring.
    pub fn may_rest(&self, ctx: &Ctx) -> bool {
        self.is_unused() && self.watched_until <= ctx.instant() && self.is_settled() && self.may_vote(ctx)
    }

    pub fn on_closed(&mut self, now: Instant, server: ServerId) {
        self.pacemaker.on_closed(now, server);
    }

    /// Whether we lead, and so many saves come that the members should soon notice if we go (rule L12).
    pub fn owes_a_pulse(&self, now: Instant) -> bool {
        self.proposer.is_some() && self.certified_updates.per_second(now) >= WORTH_A_PULSE
    }

    pub fn own_health(&self, ctx: &Ctx) -> Health {
        self.pacemaker.own_health(&self.pacemaker_ctx(ctx))
    }

    pub fn health_for_readers(&self, ctx: &Ctx) -> Health {
        self.pacemaker.health_for_readers(&self.pacemaker_ctx(ctx))
    }

    /// Has the pacemaker check the leader against its deadlines.
    pub(super) fn check_leader(&mut self, ctx: &mut Ctx) {
        let mut pacemaker_ctx = self.pacemaker_ctx(ctx);
        let requests = Requests { pool: &self.pool, rules: self.rules(ctx), time: ctx.now.time };
        self.pacemaker.check_leader(&mut pacemaker_ctx, &requests);
        let effects = pacemaker_ctx.effects;
        self.apply_pacemaker_effects(ctx, effects);
    }

    fn apply_pacemaker_effects(&mut self, ctx: &mut Ctx, effects: Vec<Effect>) {
        let epoch = self.pbft.committee().epoch;
        for effect in effects {
            // Entering a view can bring a certificate that ends the epoch. The remaining effects name views of the
            // old epoch, so drop them.
            if self.pbft.committee().epoch != epoch {
                return;
            }
            match effect {
                Effect::Complain(view) => {
                    if self.pool.is_starved(ctx.instant()) {
                        self.broadcast(ctx, ToMember::Starved);
                    }
                    self.broadcast(ctx, ToMember::Complain(view));
                }
                Effect::Doubt(view) => self.broadcast(ctx, ToMember::Doubt(view)),
                Effect::EnterView(view) if view > self.pbft.view() => {
                    self.agree(ctx, |pbft, ctx| pbft.enter_view(ctx, view));
                }
                Effect::EnterView(_) => {}
                Effect::Repeat => self.agree(ctx, |pbft, ctx| pbft.repeat(ctx)),
                Effect::Suspect(leader, term) => ctx.suspects.ban(ctx.now.instant, leader, term),
                Effect::Relay(request) => self.relay(ctx, request),
                Effect::Forget(request) => self.pool.remove(&request),
                Effect::StopTiming(request) => self.pool.mark_not_forwarded(&request),
                Effect::NameAgain(request) => self.pool.unannounced.push(request),

                Effect::Rare(what) => ctx.rare(self.ring(), what),
            }
        }
    }
}
