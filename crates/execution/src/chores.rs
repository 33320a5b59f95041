//! Once a second, a batch ends with the chores that are due. One that is not finished goes to the back of the queue.

use keel_proof::map::MissingNode;
use keel_proof::state::ChoreKind;

use crate::execution::Execution;

const CHORES: usize = 64;

/// The most versions that one batch looks at, which takes a few milliseconds.
const STEPS: usize = 1024;

impl Execution {
    pub(crate) fn do_chores(&mut self) -> Result<(), MissingNode> {
        let mut steps = STEPS;
        for chore in self.state.due_chores(self.steady_time(), CHORES)? {
            self.state.remove_chore(&chore)?;
            match chore.kind {
                _ if !self.rules.committee.range.meets(chore.project) => {}
                ChoreKind::Unpin(reached) => steps -= self.unpin_some(chore.project, reached, steps)?,
                ChoreKind::EndIdlePublications => self.end_idle_publications(chore.project)?,
            }
            if steps == 0 {
                break;
            }
        }
        Ok(())
    }
}
