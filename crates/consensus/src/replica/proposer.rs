//! The state that a member has only while it leads.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::Height;

use super::Replica;
use crate::blocks::BlockId;
use crate::ctx::Ctx;
use crate::pool::window::Window;

/// The leader's state in one view.
pub(super) struct Proposer {
    /// The last block that we proposed, or the view's base.
    pub tip: BlockId,
    pub last_proposal: Option<Instant>,
    /// No request is proposed before this time, because of the block spacing and the pacer.
    pub next_block: Instant,
    /// When the next empty block is due, if the ring stays idle.
    pub next_idle_block: Instant,
    /// The height of the last block that had requests, or was an idle ring's periodic block. Only the lateness of
    /// blocks up to here calls for an extra empty block. Otherwise a slow ring would never fall idle.
    pub last_needed: Height,
    pub window: Window,
    /// A second window, in which the requests of [heavy](crate::pool::Pool::is_heavy) users need room as well. It
    /// closes first when processors are short, and so leaves `window` open for everyone else.
    pub heavy_window: Window,
    /// The time that the members allow a block, before any slack.
    pub expected: Duration,
    /// Since when every block has left requests in the queue.
    pub backlog_since: Option<Instant>,
    pub busy_until: Instant,
}

impl Replica {
    pub(super) fn take_the_lead(&mut self, ctx: &Ctx, base: BlockId) {
        let expected = self.pacemaker.expected_block_time(&self.pacemaker_ctx(ctx));
        let window = || Window::for_load(self.certified_weight.per_second(ctx.instant()), expected);
        self.proposer = Some(Proposer {
            tip: base,
            last_proposal: None,
            next_block: ctx.instant(),
            next_idle_block: ctx.instant(),
            last_needed: base.height.next(),
            window: window(),
            heavy_window: window(),
            expected,
            backlog_since: None,
            busy_until: Instant::default(),
        });
    }

    pub(super) fn on_proposals_certified(&mut self, ctx: &Ctx, height: Height) {
        if let Some(mut proposer) = self.proposer.take() {
            let (now, pacemaker_ctx) = (ctx.instant(), self.pacemaker_ctx(ctx));
            proposer.expected = self.pacemaker.expected_block_time(&pacemaker_ctx);
            proposer.window.on_certified(now, height, proposer.expected);
            proposer.heavy_window.on_certified(
                now,
                height,
                self.pacemaker.expected_block_time_for_heavy_users(&pacemaker_ctx),
            );
            self.proposer = Some(proposer);
        }
    }
}
