//! Rule X13: a ring works through its upkeep while nobody is waiting.
//!
//! A block does only a few milliseconds of expiry, chores and shedding. If that leaves some undone, the ring has a *backlog*.
//! Each *quiet* block, which is empty and follows a pause, then does a second's share. So a leader makes many of them.

use std::time::Duration;

use keel_proof::map::MissingNode;
use keel_proof::state::{Note, State};
use keel_proof::{Block, Ruleset};

use crate::execution::Execution;

/// The pause before a quiet block.
const PAUSE: Duration = Duration::from_millis(20);

/// The time from one quiet block to the next, with some room for a late timer.
pub const QUIET_SPACING: Duration = Duration::from_millis(22);

pub fn has_backlog(state: &State) -> bool {
    state.change().note(Note::Backlog) == Ok(Some(true))
}

impl Execution {
    /// Whether this block, with that many entries, is quiet and has a backlog to work on.
    pub(crate) fn is_catching_up(&self, entries: usize) -> Result<bool, MissingNode> {
        Ok(entries == 0 && self.time.since(self.parent.time) >= PAUSE && self.has_backlog()?)
    }

    pub(crate) fn may_catch_up_in(&self, next: &Block) -> Result<bool, MissingNode> {
        Ok(next.batch.entries.is_empty() && self.has_backlog()?)
    }

    pub(crate) fn set_backlog(&mut self, has_backlog: bool) -> Result<(), MissingNode> {
        if self.follows(Ruleset::V3) && has_backlog != self.has_backlog()? {
            self.state.set_note(Note::Backlog, &has_backlog)?;
        }
        Ok(())
    }

    fn has_backlog(&self) -> Result<bool, MissingNode> {
        Ok(self.state.note(Note::Backlog)? == Some(true))
    }
}
