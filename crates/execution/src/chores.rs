//! Once a second, a batch ends with the chores that are due. One that is not finished goes to the back of the queue.

use keel_proof::Key;
use keel_proof::map::MissingNode;
use keel_proof::state::{Chore, ChoreKind};

use crate::execution::Execution;

const CHORES: usize = 64;

/// The most versions that one batch looks at, which takes a few milliseconds.
const STEPS: usize = 1024;

/// The files that are searched for old deletes each second. A cold disk must read them, and nobody waits for it.
const SEARCHED_FILES: usize = 256;

impl Execution {
    /// Returns whether it has run out of steps.
    pub(crate) fn do_chores(&mut self) -> Result<bool, MissingNode> {
        let mut steps = STEPS;
        for chore in self.state.due_chores(self.steady_time(), CHORES)? {
            self.state.remove_chore(&chore)?;
            match chore.kind {
                ChoreKind::MoveOldDeletes(path) => self.move_old_deletes(Key::new(chore.project, path))?,
                ChoreKind::LowerRecoveryKeys(walk) => {
                    steps -= self.find_recovery_keys(chore.project, walk, steps)?
                }
                _ if !self.rules.committee.range.meets(chore.project) => {}
                ChoreKind::Unpin(reached) => steps -= self.unpin_some(chore.project, reached, steps)?,
                ChoreKind::DropOldLeases(walk) => {
                    steps -= self.drop_old_leases(chore.project, walk, steps)?
                }
                ChoreKind::EndIdlePublications => self.end_idle_publications(chore.project)?,
            }
            if steps == 0 {
                break;
            }
        }
        Ok(steps == 0)
    }

    fn move_old_deletes(&mut self, from: Key) -> Result<(), MissingNode> {
        let range = &self.rules.committee.range;
        let next = self.state.move_old_deletes(&from.max(range.start.clone()), &range.end, SEARCHED_FILES)?;
        next.filter(|next| range.contains(next)).map_or(Ok(()), |next| self.queue_old_deletes(next))
    }

    pub(crate) fn queue_old_deletes(&mut self, Key { project, path }: Key) -> Result<(), MissingNode> {
        self.state.add_chore(&Chore {
            due: self.steady_time(),
            project,
            kind: ChoreKind::MoveOldDeletes(path),
        })
    }
}
