//! The thread that updates the index and stores checkpoints. The index may stall for a compaction, so no vote waits
//! for this thread.

use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use keel_machine::{Part, Snapshot, Ticket};
use keel_proof::{Blob, RingId, Role};

use crate::checkpoint::Checkpointer;
use crate::chunks::Packed;
use crate::set_aside::Waiting;
use crate::{Completion, Shared};

/// A pack writer blocks once this many chores are waiting. At peak load, that takes minutes.
pub const CHORES: usize = 256;

/// How often an idle thread looks whether there is room for what waits to be set aside.
const IDLE: Duration = Duration::from_secs(3);

pub enum Chore {
    /// Add a synced stretch of a pack to the index.
    Index(Packed),
    /// Store a checkpoint. The part's earlier writes are durable already.
    Checkpoint(Part, Ticket, Vec<Snapshot>),
    /// Store this state with the ring's next checkpoint.
    Keeping(RingId, Option<Box<Snapshot>>),
    /// Store these rings' notes that their content is whole.
    Marks(Vec<(RingId, Blob)>),
    /// Delete the checkpoint and the nodes of a ring that this server has left.
    Abandon(RingId),
    /// Copy out the saves that a recovery has dropped.
    SetAside,
    /// Note the older versions whose bytes must stay, though a copied state may not list them.
    FindFallbacks(Box<keel_machine::Jump>),
}

/// Runs until every pack writer has stopped.
pub fn run(
    shared: &Shared,
    mut checkpointer: Checkpointer,
    mut waiting: Waiting,
    chores: Receiver<Chore>,
) -> io::Result<()> {
    loop {
        waiting.go_on(shared);
        let chore = match chores.recv_timeout(IDLE) {
            Ok(chore) => chore,
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        // Rule F6. After either of the last two, a restart would no longer find a dropped state.
        if matches!(chore, Chore::SetAside | Chore::Checkpoint(..) | Chore::Abandon(_)) {
            let all = std::mem::take(&mut *shared.dropped.lock());
            all.iter().try_for_each(|dropped| crate::set_aside::store(shared, dropped, &mut waiting))?;
        }
        match chore {
            Chore::Index(packed) => shared.kept.index(packed)?,
            Chore::Marks(notes) => shared.kept.marks.store(&notes)?,
            Chore::Keeping(ring, kept) => checkpointer.keep(ring, kept),
            Chore::Abandon(ring) => checkpointer.abandon(ring)?,
            Chore::SetAside => {}
            Chore::FindFallbacks(jump) => shared.fallbacks.find(shared, &jump)?,
            Chore::Checkpoint(part, ticket, snapshots) => {
                shared.fallbacks.copy()?;
                checkpointer.store(&snapshots, part == Part::Consensus || shared.role == Role::Secondary)?;
                (shared.report)(Completion::Checkpointed(part, ticket));
                checkpointer.collect()?;
            }
        }
    }
}
