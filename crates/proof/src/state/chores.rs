//! The queue of *chores*: work on a project that no request waits for, and that a ring does a little of each second.

use borsh::{BorshDeserialize, BorshSerialize};

use super::schema::{self, CHORES};
use super::{Changes, KeyringWalk, LeaseWalk, Reached};
use crate::map::MissingNode;
use crate::{ProjectId, Time};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Chore {
    /// In the ring's [steady time](super::Timeline::steady).
    pub due: Time,
    pub project: ProjectId,
    pub kind: ChoreKind,
}

/// A project has at most one chore of each kind in the queue. Its ledger says which it has.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ChoreKind {
    /// Drops the pinned versions that no snapshot has any more, from after this one.
    Unpin(Option<Reached>),
    EndIdlePublications,
    /// Moves the first rules' deletes to the deleted names, from this path on, and then those of each later project.
    MoveOldDeletes(String),
    /// Drops the leases that can no longer be renewed, in the rest of this walk.
    DropOldLeases(LeaseWalk),
    /// Takes an owner's right from earlier rules' recovery keys, in the rest of this walk, and then in each later project.
    LowerRecoveryKeys(KeyringWalk),
}

impl Chore {
    fn key(&self) -> Vec<u8> {
        let mut key = schema::sweep_key(self.due, self.project);
        key.push(match self.kind {
            ChoreKind::Unpin(_) => 0,
            ChoreKind::EndIdlePublications => 1,
            ChoreKind::MoveOldDeletes(_) => 2,
            ChoreKind::DropOldLeases(_) => 3,
            ChoreKind::LowerRecoveryKeys(_) => 4,
        });
        key
    }
}

impl Changes {
    /// The first chores that are due, as the queue was before this batch.
    pub fn due_chores(&self, now: Time, limit: usize) -> Result<Vec<Chore>, MissingNode> {
        let (mut reader, mut chores) = (self.before().0.reader(), Vec::new());
        let mut cursor = reader.section(CHORES)?;
        let mut item = cursor.seek(&mut reader, &[])?;
        while let Some(chore) = item.map(|item| item.decode::<Chore>()).transpose()?
            && chore.due <= now
            && chores.len() < limit
        {
            chores.push(chore);
            item = cursor.next(&mut reader)?;
        }
        Ok(chores)
    }

    pub fn add_chore(&mut self, chore: &Chore) -> Result<(), MissingNode> {
        self.map.insert(CHORES, &chore.key(), chore)
    }

    pub fn remove_chore(&mut self, chore: &Chore) -> Result<(), MissingNode> {
        self.map.remove(CHORES, &chore.key())
    }
}
