//! What past recoveries may have dropped. A ring's epoch changes prove that for good.

use std::collections::BTreeSet;
use std::ops::Range;

use keel_proof::{Command, Epoch, EpochChange, ProjectId, Time};

use crate::Survey;

impl Survey {
    /// The periods whose saves in this project a recovery may have dropped, oldest first.
    pub fn losses(&self, project: ProjectId) -> Vec<Range<Time>> {
        let period = |change: &EpochChange| {
            let recovery = change.recovery_order()?;
            let Command::Recover { last, next, .. } = recovery.command() else { return None };
            (next.is_provisional && next.range.meets(project)).then_some((last.time, recovery.order.planned))
        };
        let changes = self.rings.values().flat_map(|ring| ring.epoch_chain.since(Epoch(0)));
        BTreeSet::from_iter(changes.filter_map(period)).into_iter().map(|(start, end)| start..end).collect()
    }
}
