//! Dry runs, which read what execution will read and keep nothing. A server runs them ahead of execution, on other
//! threads, so that execution finds its nodes in memory.

use keel_proof::state::{State, Sweep};
use keel_proof::{Entry, Header, Op, Time, View};

use crate::Rules;
use crate::execution::{Execution, is_new_second};

impl Rules {
    /// Runs `entry` as if it were the only entry of the block after `parent`. Its signatures are not checked.
    ///
    /// Only operations on files and rights are run. The other operations read few nodes, and may check many
    /// signatures.
    pub fn dry_run(&self, parent: &Header, state: &State, entry: &Entry) {
        let request = &entry.signed.request;
        let is_cheap = matches!(
            request.op.unguarded().plain(),
            Op::Save { .. }
                | Op::Delete { .. }
                | Op::Move(_)
                | Op::DeleteFiles(_)
                | Op::Call(_)
                | Op::Erase(_)
                | Op::Share { .. }
                | Op::Stage(_)
                | Op::Publish(_)
                | Op::ClearName(_)
                | Op::Lease(_)
        );
        // These never read what they have written.
        let changes = match request.op.plain() {
            Op::Save { .. } | Op::Delete { .. } | Op::Move(_) | Op::DeleteFiles(_) => state.rehearse(),
            _ => state.change(),
        };
        if is_cheap
            && let Ok(key) = self.readmit(entry, request.expires)
            && let Ok(mut execution) = Execution::resume(self, parent, changes, View(0), parent.time)
        {
            _ = execution.apply(key, entry);
        }
    }

    /// Runs the upkeep of an empty block that follows `parent` at `time`.
    pub fn dry_run_upkeep(&self, parent: &Header, state: &State, time: Time) {
        if let Ok(mut execution) = Execution::begin(self, parent, state, View(0), time) {
            _ = execution.run_upkeep();
        }
    }
}

/// Whether the upkeep of a block that follows `parent` at `time` may read nodes that are seldom read.
pub fn has_upkeep(parent: &Header, state: &State, time: Time) -> bool {
    let is_due = |sweep: Sweep| state.timeline().is_ok_and(|timeline| sweep.due <= timeline.steady(time));
    is_new_second(parent.time, time)
        || state.change().first_sweep().is_ok_and(|sweep| sweep.is_some_and(is_due))
}
