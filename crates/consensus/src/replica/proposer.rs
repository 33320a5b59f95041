//! The state that a member has only while it leads.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::Height;

use super::Replica;
use crate::blocks::Tip;
use crate::ctx::Ctx;
use crate::pool::window::Window;

pub(super) struct Proposer {
    pub tip: Tip,
    pub last_proposal: Option<Instant>,
    /// The block spacing and the pacer allow no requests to be proposed before this.
    pub next_block: Instant,
    pub next_heartbeat: Instant,
    /// Of the last block that had requests or was a heartbeat. The lateness of a later block calls for no further
    /// block, or a slow ring would never fall idle.
    pub last_needed: Height,
    pub window: Window,
    /// The requests of [heavy](crate::pool::Pool::is_heavy) users need room in this as well. It closes first when processors are short,
    /// and so leaves `window` open for everyone else.
    pub heavy_window: Window,
    /// What the members allow a block before any slack.
    pub expected: Duration,
    /// Since when every block has left requests in the queue.
    pub backlog_since: Option<Instant>,
    pub busy_until: Instant,
}

impl Replica {
    pub(super) fn take_the_lead(&mut self, ctx: &Ctx, base: Tip) {
        self.lead = Some(Proposer {
            tip: base,
            last_proposal: None,
            next_block: ctx.instant(),
            next_heartbeat: ctx.instant(),
            last_needed: base.height.next(),
            window: Window::default(),
            heavy_window: Window::default(),
            expected: self.pacemaker.expected_block_time(&self.pacemaker_ctx(ctx)),
            backlog_since: None,
            busy_until: Instant::default(),
        });
    }

    pub(super) fn on_proposals_certified(&mut self, ctx: &Ctx, height: Height) {
        if let Some(mut lead) = self.lead.take() {
            let (now, pacemaker_ctx) = (ctx.instant(), self.pacemaker_ctx(ctx));
            lead.expected = self.pacemaker.expected_block_time(&pacemaker_ctx);
            lead.window.on_certified(now, height, lead.expected);
            lead.heavy_window.on_certified(
                now,
                height,
                self.pacemaker.expected_block_time_for_heavy_users(&pacemaker_ctx),
            );
            self.lead = Some(lead);
        }
    }
}
