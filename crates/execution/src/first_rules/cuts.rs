//! An announcement listed where its ring's recoveries had cut the chain.

use keel_proof::{Cut, Ruleset};

use crate::execution::Execution;

/// As many as fit in a record beside the largest committee.
const ANNOUNCED_CUTS: usize = 61;

impl Execution {
    /// Keeps the latest cuts, and the last that has a name. Later rules keep none.
    pub(crate) fn first_rules_trim(&self, cuts: &mut Vec<Cut>) {
        if self.follows(Ruleset::V1) {
            return cuts.clear();
        }
        let excess = cuts.len().saturating_sub(ANNOUNCED_CUTS);
        if let Some(at) = cuts.iter().rposition(|cut| cut.name.is_some()).filter(|at| *at < excess) {
            cuts.swap(at, excess);
        }
        cuts.drain(..excess);
    }
}
