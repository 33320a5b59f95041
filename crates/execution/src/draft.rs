//! The leader's side of execution. Entries are added one at a time, and an invalid entry is left out of the block.

use keel_proof::map::MissingNode;
use keel_proof::{Batch, Block, Entry, Outcome, View};

use crate::execution::Execution;
use crate::{Error, Executed};

/// A block that the leader is filling.
pub struct Draft {
    /// An error once a map node was found missing. An entry may then be half applied, so the draft cannot be finished.
    execution: Result<Execution, MissingNode>,
    batch: Batch,
}

impl Draft {
    pub(crate) fn new(view: View, execution: Result<Execution, MissingNode>) -> Self {
        Self { batch: Batch { view, entries: Vec::new() }, execution }
    }

    /// Admits and executes an entry. An invalid entry, such as one that has an outcome already, changes nothing.
    pub fn push(&mut self, entry: Entry) -> Result<Outcome, Error> {
        let execution = self.execution.as_mut().map_err(|node| *node)?;
        let key = execution.rules.admit(&entry, execution.time)?;
        let result = execution.apply(key, &entry);
        match result {
            Ok(_) => self.batch.entries.push(entry),
            Err(Error::Missing(node)) => self.execution = Err(node),
            Err(Error::Invalid(_)) => {}
        }
        result
    }

    /// Whether nothing more may be pushed: the batch is at a limit, or its last entry ended the epoch.
    pub fn is_closed(&self) -> bool {
        self.execution.as_ref().is_ok_and(Execution::is_closed)
    }

    pub fn finish(self) -> Result<(Block, Executed), MissingNode> {
        let mut execution = self.execution?;
        execution.run_upkeep()?;
        let executed = execution.finish(&self.batch)?;
        Ok((Block { header: executed.header.clone(), batch: self.batch }, executed))
    }
}
