//! Whether a ring has more work than its leader can be held to.
//!
//! - A leader's window may be as small as [`LEAST_WINDOW`], and what does not fit waits or is turned away. So
//!   while the ring certifies that much in the time of one save, or we ourselves cannot keep up, it is
//!   *crowded*. Only guaranteed requests are then held against the leader, or any writer could depose it by bursts.
//! - It is *overloaded* if its leader then says so too. Copies of requests would only add to the load, so
//!   we take none but the guaranteed, unless we are the clients' witness. No figure for capacity comes into it.

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::Block;

use super::{Ctx, Pacemaker};
use crate::pool::window::LEAST_WINDOW;

/// A leader says that it is busy for this long after its queue was last long.
const BUSY_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Overload {
    /// The fewest of the newest final blocks that would fill the window.
    blocks: VecDeque<(Instant, usize)>,
    weight: usize,
    busy_until: Instant,
}

impl Overload {
    pub fn count(&mut self, now: Instant, block: &Block) {
        let weight: usize = block.batch.entries.iter().map(keel_rules::weight).sum();
        self.blocks.extend((weight > 0).then_some((now, weight)));
        self.weight += weight;
        while let Some((_, oldest)) =
            self.blocks.pop_front_if(|(_, oldest)| self.weight - *oldest >= LEAST_WINDOW)
        {
            self.weight -= oldest;
        }
    }

    /// We lead, and our queue is long.
    pub fn queued(&mut self, now: Instant) {
        self.busy_until = now + BUSY_FOR;
    }

    pub fn has_queued_lately(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    fn filled_a_window(&self, now: Instant, within: Duration) -> bool {
        self.weight >= LEAST_WINDOW && self.blocks.front().is_some_and(|(at, _)| now.since(*at) <= within)
    }
}

impl Pacemaker {
    pub fn on_final_block(&mut self, now: Instant, block: &Block) {
        self.overload.count(now, block);
    }

    pub fn on_long_queue(&mut self, now: Instant) {
        self.overload.queued(now);
    }

    pub fn has_queued_lately(&self, now: Instant) -> bool {
        self.overload.has_queued_lately(now)
    }

    pub(super) fn is_crowded(&self, ctx: &Ctx) -> bool {
        ctx.drag.is_strained(ctx.now) || self.overload.filled_a_window(ctx.now, self.bound(ctx) * 3 / 2)
    }

    pub(super) fn is_overloaded(&self, ctx: &Ctx) -> bool {
        self.peers.says_busy(self.leader()) && self.is_crowded(ctx)
    }

    pub fn turns_copies_away(&self, ctx: &Ctx) -> bool {
        let is_witness = self.committee.leader(self.view.next()).server == self.me;
        !is_witness && self.is_overloaded(ctx)
    }
}
