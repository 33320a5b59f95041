//! Rule L10: how an update waits for its turn, and when it gives that up.

use std::time::Duration;

use super::{LONGEST_PAUSE, Standing, Update};
use crate::core::task::{Ctx, Step, Task};

/// The longest that a gateway's update waits for a rate. Once the rate is as old, it fails at once if it would wait a third of that.
const GATEWAY_WAITS: Duration = Duration::from_secs(1);

impl Update {
    /// Joins the line, or looks again whether to stay in it.
    pub(super) fn wait_for_turn(&mut self, ctx: &mut Ctx) -> Step {
        if !self.is_held_up(ctx) {
            let project = self.signed_update.request().key.project;
            ctx.cluster_view.review_limit(ctx.now.instant, self.ring, project);
        }
        if self.would_wait_too_long(ctx) {
            return Some(Err(self.give_up(ctx)));
        }
        let now = ctx.now.instant;
        if std::mem::replace(&mut self.standing, Standing::InLine) == Standing::New {
            let request = self.signed_update.request();
            let bytes = request.inline_content().map_or(0, |content| content.size as usize);
            let chance = ctx.cluster_view.chance_if_limited(self.ring);
            let is_gateway = ctx.cluster_view.is_gateway;
            let turns = &mut ctx.cluster_view.ring(self.ring).turns;
            if is_gateway {
                turns.act_as_gateway();
            }
            turns.join(
                now,
                (request.key.project, request.author),
                ctx.tag,
                self.signed_update.weight(),
                bytes,
                chance,
            );
            ctx.cluster_view.with_lines.insert(self.ring);
        }
        if now.since(self.asked) >= LONGEST_PAUSE && self.is_held_up(ctx) {
            ctx.cluster_view.has_waited_for_a_rate = true;
        }
        self.stop_the_clock(ctx);
        // The rate may have lapsed only for a moment, and then must not cost it a whole second more.
        let is_overdue = ctx.cluster_view.is_gateway && now.since(self.asked) >= GATEWAY_WAITS;
        self.next_try = now + if is_overdue { GATEWAY_WAITS / 3 } else { GATEWAY_WAITS };
        None
    }

    /// An update's time does not run while it waits, and the ring answers the updates ahead of it. The request's own expiry is
    /// the limit.
    pub(super) fn stop_the_clock(&self, ctx: &mut Ctx) {
        if let Some(moved) = ctx.cluster_view.ring(self.ring).turns.last_outcome
            && !ctx.cluster_view.is_gateway
        {
            let expires = ctx.now.instant + self.signed_update.request().expires.since(ctx.now.time);
            ctx.deadline = ctx.deadline.max(expires.min(moved + self.patience));
        }
    }

    /// A gateway's callers do not wait for each other's answers, so its line would only grow. An upload waits all the same,
    /// since it would cost more to repeat.
    fn would_wait_too_long(&self, ctx: &mut Ctx) -> bool {
        if !ctx.cluster_view.is_gateway || self.signed_update.has_receipts() {
            return false;
        }
        let (now, request) = (ctx.now.instant, self.signed_update.request());
        let turns = &ctx.cluster_view.ring(self.ring).turns;
        let Some(limit) = turns.limit(now, request.key.project) else { return false };
        match self.standing {
            Standing::New => {
                now.since(limit.since) >= GATEWAY_WAITS
                    && turns.wait(now, (request.key.project, request.author)) > GATEWAY_WAITS / 3
            }
            Standing::InLine | Standing::Open => now.since(self.asked) >= GATEWAY_WAITS,
        }
    }
}
