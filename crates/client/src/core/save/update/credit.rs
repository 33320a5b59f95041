//! Rule L10: how an update waits for credit, and what it makes of a refusal.

use keel_proof::ServerId;
use keel_wire::consensus::Intent;
use keel_wire::reply::Wait;

use super::{FIRST_PAUSE, LONGEST_PAUSE, PARTS_OF_PATIENCE, Standing, Update};
use crate::core::task::{Ctx, Step, Task};

/// This many updates at once are a copy, which waits for as long as the ring answers any of them.
const A_COPY: usize = 16;

impl Update {
    /// Joins the line for credit, or looks again whether to stay in it.
    pub(super) fn wait_for_credit(&mut self, ctx: &mut Ctx) -> Step {
        let (now, credit) = (ctx.now.instant, &mut ctx.cluster_view.ring(self.ring).credit);
        if std::mem::replace(&mut self.standing, Standing::InLine) == Standing::Without {
            let request = self.signed_update.request();
            let bytes = request.inline_content().map_or(0, |content| content.size as usize);
            match self.sent_in {
                None => credit.ask(now, request.author, ctx.tag, bytes),
                Some(_) => credit.ask_again(ctx.tag, bytes),
            }
        }
        self.is_one_of_many |= credit.wanted() >= A_COPY;
        let opens = credit.opens(now);
        if credit.has_room(now) {
            ctx.cluster_view.credit_to_check.push(self.ring);
        } else if self.sent_in.is_none() && self.should_give_up(ctx) {
            return Some(Err(self.give_up(ctx)));
        }
        self.stop_the_clock(ctx);
        self.next_try =
            opens.unwrap_or(now + FIRST_PAUSE).min(now + FIRST_PAUSE / 3 + now.since(self.asked) / 16);
        None
    }

    /// A copy's time does not run while it waits for credit, and the ring answers the updates ahead of it. The request's
    /// own expiry is the limit.
    pub(super) fn stop_the_clock(&self, ctx: &mut Ctx) {
        if self.is_one_of_many && !ctx.cluster_view.is_gateway {
            let expires = ctx.now.instant + self.signed_update.request().expires.since(ctx.now.time);
            let moved = ctx.cluster_view.ring(self.ring).credit.last_outcome;
            ctx.deadline = ctx.deadline.max(expires.min(moved + self.patience));
        }
    }

    /// Whether an update that has found no room should fail now, which it does within 2 s or not at all. It must have begun
    /// in an overload, so a burst is served whole. A gateway's load does not wait for answers, so it soon calls a ring
    /// overloaded, and also goes by its credit. Any other client sits out the backlog of an outage.
    ///
    /// A copy goes on, since it adds no load while it waits, and so does an upload, which would cost more to repeat. It takes
    /// a moment to see that an update is not the first of a copy.
    fn should_give_up(&mut self, ctx: &mut Ctx) -> bool {
        let (now, is_gateway, part) =
            (ctx.now.instant, ctx.cluster_view.is_gateway, self.patience / PARTS_OF_PATIENCE);
        let (age, credit) = (now.since(self.asked), &ctx.cluster_view.ring(self.ring).credit);
        self.is_one_of_many |= credit.wanted() >= A_COPY;
        let gives_up = if is_gateway {
            credit.was_full_for(now, part, self.asked) || credit.short_for(now) >= part
        } else {
            credit.was_full_for(now, self.patience / 2, self.asked)
                && !self.is_one_of_many
                && age >= FIRST_PAUSE
        };
        gives_up && age < 2 * FIRST_PAUSE && !self.signed_update.has_receipts()
    }

    /// Notes that a member has kept the update or refused it, and when to ask that member again.
    pub(super) fn note_word(&mut self, ctx: &mut Ctx, from: ServerId, wait: Wait, has_kept: bool) {
        if let Some(told) = self.told.get_mut(&from) {
            (told.has_kept, told.quiet_until) =
                (Some(has_kept), ctx.now.instant + wait.retry().min(LONGEST_PAUSE));
            let ring = ctx.cluster_view.ring(self.ring);
            if has_kept {
                ring.probes.on_kept(from);
                ring.credit.on_kept(ctx.now.instant, from, wait, ring.committee().faults());
            } else {
                ring.probes.on_reached(from, told.at);
            }
        }
    }

    pub(super) fn on_refused(&mut self, ctx: &mut Ctx, from: ServerId, wait: Wait) -> Step {
        self.note_word(ctx, from, wait, false);
        let (now, site, ring) = (ctx.now.instant, ctx.cluster_view.site(), ctx.cluster_view.ring(self.ring));
        let (leader, faults) = (ring.leader(), ring.committee().faults());
        ring.credit.on_refusal(now, from, wait, faults);
        if self.standing == Standing::Granted && ring.credit.withdraw(now, wait) {
            self.standing = Standing::Withdrawn;
        }
        let mut witnesses = self.told.iter().filter(|(member, _)| **member != leader);
        if witnesses.any(|(_, told)| told.has_kept != Some(false)) {
            return None;
        }
        if !ring.credit.is_full(now) {
            self.tell_another(ctx, Intent::Witness(site));
        } else if let Some(told) = self.told.get(&leader).filter(|told| told.has_kept == Some(false)) {
            self.next_try = told.quiet_until.max(now + FIRST_PAUSE / 4);
            if self.standing == Standing::Withdrawn {
                self.give_credit_back(ctx);
            }
            return self.should_give_up(ctx).then(|| Err(self.give_up(ctx)));
        }
        None
    }

    pub(super) fn give_credit_back(&mut self, ctx: &mut Ctx) {
        self.standing = Standing::Without;
        if ctx.cluster_view.ring(self.ring).credit.end(ctx.tag) {
            ctx.cluster_view.credit_to_check.push(self.ring);
        }
    }
}
