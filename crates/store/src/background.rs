//! The work on the index that no vote waits for. The index may stall for a compaction, so it has a thread.

use std::io;
use std::sync::mpsc::Receiver;

use keel_machine::{Part, Snapshot, Ticket};
use keel_proof::RingId;

use crate::checkpoint::Checkpointer;
use crate::chunks::Packed;
use crate::{Completion, Shared};

/// A lane waits once this many chores are waiting, which takes minutes at peak load.
pub const CHORES: usize = 256;

pub enum Chore {
    Index(Packed),
    /// The part's earlier writes are durable.
    Checkpoint(Part, Ticket, Vec<Snapshot>),
    Abandon(RingId),
}

/// Runs until every lane has stopped.
pub fn run(shared: &Shared, mut checkpointer: Checkpointer, chores: Receiver<Chore>) -> io::Result<()> {
    for chore in chores {
        match chore {
            Chore::Index(packed) => shared.kept.index(packed)?,
            Chore::Abandon(ring) => checkpointer.abandon(ring)?,
            Chore::Checkpoint(part, ticket, snapshots) => {
                checkpointer.store(&snapshots)?;
                (shared.report)(Completion::Checkpointed(part, ticket));
                checkpointer.collect()?;
            }
        }
    }
    Ok(())
}
