//! A ring's size, as its members report it: the sum of its projects' ledgers.
//!
//! Those leave out the versions that were dropped, and count once the start that a growing file's versions share. The sum
//! is taken a few projects at a time: for each report, and once a second until it covers the ring's latest request.
//!
//! The ledgers count in full what versions share in other ways. So a member that lacks nothing never reports more than all
//! the content that it stores.

use std::time::Duration;

use keel_execution::Executed;
use keel_machine::Instant;
use keel_proof::map::MissingNode;
use keel_proof::state::State;
use keel_proof::{Height, KeyRange, ProjectId};
use keel_wire::admin::Inventory;

use super::Replica;
use crate::ctx::Ctx;

/// How many ledgers one step reads, and how many while reads wait for the device.
const LEDGERS: usize = 256;
const COLD_LEDGERS: usize = 8;

const STEP_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Sizes {
    range: Option<KeyRange>,
    /// The last whole sum, and the height at which it was begun.
    whole: Option<(Sum, Height)>,
    /// The sum under way, likewise, and the project that it has reached.
    partial: Option<(Sum, Height, ProjectId)>,
    /// The height of the last final block with a request.
    pub changed: Height,
    next_step: Instant,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    bytes: u64,
    /// Rule S9: whether some ledger still counts the other half's files.
    is_shedding: bool,
}

impl Sizes {
    /// Whether to take a step that no report has asked for.
    fn takes_step(&mut self, now: Instant) -> bool {
        let is_due = self.next_step <= now && self.whole.is_none_or(|(_, begun)| begun < self.changed);
        if is_due {
            self.next_step = now + STEP_EVERY;
        }
        is_due
    }

    fn advance(
        &mut self,
        state: &State,
        height: Height,
        range: &KeyRange,
        most: usize,
    ) -> Result<(), MissingNode> {
        if self.range.as_ref() != Some(range) {
            *self = Self { range: Some(range.clone()), whole: None, partial: None, ..*self };
        }
        if self.whole.is_some_and(|(_, begun)| begun == height) {
            return Ok(());
        }
        let (mut sum, begun, mut least) =
            self.partial.take().unwrap_or((Sum::default(), height, range.start.project));
        for _ in 0..most {
            let Some(project) = state.project_from(least)?.filter(|it| range.meets(*it)) else {
                self.whole = Some((sum, begun));
                return Ok(());
            };
            let ledger = state.ledger(project)?;
            sum.bytes = sum.bytes.saturating_add(ledger.content_bytes());
            sum.is_shedding |= ledger.correction.is_some_and(|it| it.is_shedding);
            least = ProjectId(project.0.saturating_add(1));
        }
        self.partial = Some((sum, begun, least));
        Ok(())
    }
}

impl Replica {
    /// Keeps the sum recent in a ring whose projects are too many for one report.
    pub(super) fn keep_size_recent(&self, ctx: &Ctx) {
        if self.membership.sizes.borrow_mut().takes_step(ctx.instant()) {
            self.sum_more_ledgers(ctx);
        }
    }

    fn sum_more_ledgers(&self, ctx: &Ctx) {
        let Executed { header, state, .. } = self.blocks.last();
        let most = if ctx.context.disk.is_cold() { COLD_LEDGERS } else { LEDGERS };
        let mut sizes = self.membership.sizes.borrow_mut();
        // A sum that meets a missing node is begun again.
        _ = sizes.advance(state, header.height, &self.pbft.committee().range, most);
    }

    /// The chunks part's last check, with the ring's size. That part's own count has every version at its full size, and
    /// stands in until the ledgers have been read.
    pub(super) fn inventory_with_size(&self, ctx: &Ctx) -> Option<Inventory> {
        let counted = self.membership.inventory?;
        self.sum_more_ledgers(ctx);
        let bytes = match self.membership.sizes.borrow().whole {
            Some((Sum { bytes, is_shedding: false }, _)) => bytes,
            Some((Sum { bytes, is_shedding: true }, _)) => bytes.min(counted.bytes),
            None => counted.bytes,
        };
        let stored = ctx.context.disk.most_kept_bytes().filter(|_| counted.lacking == 0);
        let bytes = bytes.min(stored.unwrap_or(u64::MAX));
        Some(Inventory { bytes, ..counted })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keel_proof::RingId;
    use keel_proof::map::MemoryNodes;

    use super::*;

    #[test]
    fn the_sum_catches_up_with_the_last_request_though_nobody_asks_and_then_rests() {
        let range = KeyRange::born_in(RingId(1));
        let mut state = State::empty(Arc::new(MemoryNodes::default()));
        let mut sizes = Sizes::default();
        let mut steps = Vec::new();
        for tenth in 1..=200 {
            // The second change comes while a sum is under way.
            if [1, 15].contains(&tenth) {
                let mut changes = state.change();
                for project in (0..1000).map(|nth| ProjectId(range.start.project.0 + nth)) {
                    let mut ledger = changes.ledger(project).unwrap();
                    ledger.live_bytes += 1;
                    changes.set_ledger(project, &ledger).unwrap();
                }
                state = changes.finish().unwrap();
                sizes.changed = Height(tenth);
            }
            if sizes.takes_step(Instant(Duration::from_millis(100 * tenth))) {
                sizes.advance(&state, Height(tenth), &range, LEDGERS).unwrap();
                steps.push(tenth);
            }
        }
        assert_eq!(sizes.whole.unwrap().0.bytes, 2000);
        assert_eq!(steps, [1, 11, 21, 31, 41, 51, 61, 71]);
    }
}
