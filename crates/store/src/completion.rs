//! What the store reports to its server.

use keel_machine::{Part, Ticket};

use crate::Error;

/// The end of some background work. The store's own threads report it, so the callback must not block.
#[derive(Debug)]
pub enum Completion {
    Synced(Part, Ticket),
    Checkpointed(Part, Ticket),
    Prefetched(Part, Ticket),
    /// The server must stop.
    Failed(Error),
}
