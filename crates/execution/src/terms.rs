//! Rule T3: which block begins a term, and what the term is called.

use std::time::Duration;

use keel_proof::map::MissingNode;
use keel_proof::state::Mark;
use keel_proof::{Hash, Ruleset, Term};

use crate::execution::Execution;

/// A block that is stamped more than this after its parent begins a term. A ring whose disks are all put back reaches
/// the same views again, and only the time shows the break.
pub const LONGEST_GAP: Duration = Duration::from_secs(5);

impl Execution {
    pub(crate) fn begins_term(&self) -> Result<bool, MissingNode> {
        Ok(self.follows(Ruleset::V1)
            && (self.parent.term == Term(0)
                || self.parent.epoch != self.rules.committee.epoch
                || self.time.since(self.parent.time) > LONGEST_GAP
                || self.state.view_of_term()? != self.view))
    }

    /// The term of the block that has this batch. If that is a new one, the state lists the parent's as ended.
    pub(crate) fn enter_term(&mut self, parent: Hash, batch: Hash) -> Result<Term, MissingNode> {
        if !self.begins_term()? {
            return Ok(self.parent.term);
        }
        self.state.begin_term(Mark::of(&self.parent), self.view)?;
        let committee = &self.rules.committee;
        // The halves of a split, and rival recoveries, build on the same parent.
        let first = (committee.ring, committee.era, parent, self.time, batch);
        let [a, b, c, d, e, f, g, h, ..] = Hash::of("keel/term/1", &first).0;
        Ok(Term(u64::from_le_bytes([a, b, c, d, e, f, g, h]).max(1)))
    }
}
