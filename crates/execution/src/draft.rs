//! The leader's side of execution. Entries are added one at a time, and an invalid entry is left out of the block.

use keel_proof::map::MissingNode;
use keel_proof::{Batch, Block, Entry, Outcome};

use crate::execution::Execution;
use crate::{Error, Executed};

/// A block that the leader is filling.
pub struct Draft {
    execution: Execution,
    batch: Batch,
    /// Set once a map node was found missing. An entry may then be half applied, so the draft cannot be finished.
    damage: Option<MissingNode>,
}

impl Draft {
    pub(crate) fn new(execution: Execution) -> Self {
        Self { batch: Batch { view: execution.view, entries: Vec::new() }, execution, damage: None }
    }

    /// Admits and executes an entry. An invalid entry, such as one that has an outcome already, changes nothing.
    pub fn push(&mut self, entry: Entry) -> Result<Outcome, Error> {
        let key = self.execution.rules.admit(&entry, self.execution.time)?;
        let result = self.execution.apply(key, &entry);
        match result {
            Ok(_) => self.batch.entries.push(entry),
            Err(Error::Missing(node)) => self.damage = Some(node),
            Err(Error::Invalid(_)) => {}
        }
        result
    }

    /// Whether nothing more may be pushed: the batch is at a limit, or its last entry ended the epoch.
    pub fn is_closed(&self) -> bool {
        self.execution.is_closed()
    }

    pub fn finish(mut self) -> Result<(Block, Executed), MissingNode> {
        self.damage.map_or(Ok(()), Err)?;
        self.execution.run_upkeep()?;
        let executed = self.execution.finish(&self.batch)?;
        Ok((Block { header: executed.header.clone(), batch: self.batch }, executed))
    }
}
