//! A primary's links to the other primaries, for votes and for batches, each kind on a thread of its own.
//!
//! Clients and secondaries can keep the other threads as busy as they like, and no vote waits for them.

use keel_proof::{Directory, Role, ServerId};
use keel_wire::Lane;
use tokio::runtime::Handle;

#[derive(Clone)]
pub struct Express {
    pub votes: Handle,
    pub batches: Handle,
}

impl Express {
    pub(crate) fn thread_for(&self, directory: &Directory, peer: ServerId, lane: Lane) -> Option<Handle> {
        directory.servers.get(&peer).filter(|server| server.role == Role::Primary)?;
        match lane {
            Lane::Votes => Some(self.votes.clone()),
            Lane::Batches => Some(self.batches.clone()),
            Lane::Bulk => None,
        }
    }
}
