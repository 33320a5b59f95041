//! The state that a member has only while it leads.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::Height;

use super::Replica;
use crate::blocks::BlockId;
use crate::ctx::Ctx;
use crate::pool::window::Window;

/// A ring has at most about this many blocks in flight on the configured network, however fast its processors are.
const BLOCKS_IN_FLIGHT: u32 = 64;

/// The leader's state in one view.
pub(super) struct Proposer {
    /// The last block that we proposed, or the view's base.
    pub tip: BlockId,
    pub last_proposal: Option<Instant>,
    /// No request is proposed before this time, because of the pacer and the least spacing.
    pub next_block: Instant,
    /// Nor before this time, unless many are waiting.
    pub next_small_block: Instant,
    /// When the next empty block is due, if the ring stays idle.
    pub next_idle_block: Instant,
    /// Whether the last proposal's parent had a [backlog](keel_execution::has_backlog).
    pub has_upkeep_left: bool,
    /// The height of the last block that had requests, or was an idle ring's periodic block. Only the lateness of
    /// blocks up to here calls for an extra empty block. Otherwise a slow ring would never fall idle.
    pub last_needed: Height,
    pub window: Window,
    /// The most that a block waits because earlier ones are late.
    pub most_late_spacing: Duration,
    /// The time that the members allow a block, before any slack.
    pub expected: Duration,
    /// What a block takes on the configured network.
    pub configured: Duration,
    /// Since when every block has left requests in the queue.
    pub backlog_since: Option<Instant>,
    pub busy_until: Instant,
}

impl Proposer {
    /// The least time between any two blocks.
    pub fn least_spacing(&self) -> Duration {
        self.configured / BLOCKS_IN_FLIGHT
    }

    /// The time from a block that empties the queue to the next small one, while blocks are on time (rule L3). A block costs
    /// much the same whatever it holds, so blocks get larger and fewer as our own loop fills.
    pub fn spacing(&self, ctx: &Ctx) -> Duration {
        self.least_spacing().max(ctx.tick.block_spacing())
    }

    /// The same, while the members fall behind.
    pub fn late_spacing(&self) -> Duration {
        self.window.spacing(self.configured).min(self.most_late_spacing)
    }
}

impl Replica {
    pub(super) fn take_the_lead(&mut self, ctx: &Ctx, base: BlockId) {
        let expected = self.pacemaker.expected_block_time(&self.pacemaker_ctx(ctx));
        let window = Window::for_load(self.certified_weight.per_second(ctx.instant()), expected);
        self.proposer = Some(Proposer {
            tip: base,
            last_proposal: None,
            next_block: ctx.instant(),
            next_small_block: ctx.instant(),
            next_idle_block: ctx.instant(),
            has_upkeep_left: false,
            last_needed: base.height.next(),
            window,
            most_late_spacing: Duration::ZERO,
            expected,
            configured: self.pacemaker.save_time(&self.pacemaker_ctx(ctx)),
            backlog_since: None,
            busy_until: Instant::default(),
        });
    }

    pub(super) fn on_proposals_certified(&mut self, ctx: &Ctx, height: Height) {
        if let Some(mut proposer) = self.proposer.take() {
            let (now, pacemaker_ctx) = (ctx.instant(), self.pacemaker_ctx(ctx));
            proposer.expected = self.pacemaker.expected_block_time(&pacemaker_ctx);
            proposer.configured = self.pacemaker.save_time(&pacemaker_ctx);
            let is_full = ctx.context.uplink.limit(now).is_some() || ctx.delay.disk_is_full(now);
            proposer.window.on_certified(now, height, proposer.expected, is_full);
            self.proposer = Some(proposer);
        }
    }
}
