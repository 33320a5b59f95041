//! A ring's size, as its members report it: the sum of its projects' ledgers.
//!
//! Those leave out the versions that were dropped, and count once the start that a growing file's versions share. The sum
//! is taken for a report, a few projects at a time, so it costs a save nothing.

use keel_execution::Executed;
use keel_proof::map::MissingNode;
use keel_proof::state::State;
use keel_proof::{Height, KeyRange, ProjectId};
use keel_wire::admin::Inventory;

use super::Replica;
use crate::ctx::Ctx;

/// How many ledgers one report reads, and how many while reads wait for the device.
const LEDGERS: usize = 256;
const COLD_LEDGERS: usize = 8;

#[derive(Default)]
pub(super) struct Sizes {
    range: Option<KeyRange>,
    /// The last whole sum, and the height at which it was begun.
    whole: Option<(Sum, Height)>,
    /// The sum under way, likewise, and the project that it has reached.
    partial: Option<(Sum, Height, ProjectId)>,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    bytes: u64,
    /// Rule S9: whether some ledger still counts the other half's files.
    is_shedding: bool,
}

impl Sizes {
    fn advance(
        &mut self,
        state: &State,
        height: Height,
        range: &KeyRange,
        most: usize,
    ) -> Result<(), MissingNode> {
        if self.range.as_ref() != Some(range) {
            *self = Self { range: Some(range.clone()), ..Self::default() };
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
    /// The chunks part's last check, with the ring's size. That part's own count has every version at its full size, and
    /// stands in until the ledgers have been read.
    pub(super) fn inventory_with_size(&self, ctx: &Ctx) -> Option<Inventory> {
        let counted = self.membership.inventory?;
        let Executed { header, state, .. } = self.blocks.last();
        let most = if ctx.context.disk.is_cold() { COLD_LEDGERS } else { LEDGERS };
        let mut sizes = self.membership.sizes.borrow_mut();
        // A sum that meets a missing node is begun again.
        _ = sizes.advance(state, header.height, &self.pbft.committee().range, most);
        let bytes = match sizes.whole {
            Some((Sum { bytes, is_shedding: false }, _)) => bytes,
            Some((Sum { bytes, is_shedding: true }, _)) => bytes.min(counted.bytes),
            None => counted.bytes,
        };
        Some(Inventory { bytes, ..counted })
    }
}
