//! A server's disk.
#![allow(unused)]

mod config;
mod error;

use std::path::Path;
use std::sync::Arc;

use keel_machine::{Disk, Part, Recovered, Snapshot, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::map::NodeSource;
use keel_proof::{Blob, Directory, RingId, Verifier};

pub use config::Config;
pub use error::Error;

#[derive(Debug)]
pub enum Completion {
    Synced(Part, Ticket),
    Checkpointed(Part, Ticket),
    /// Nothing more will complete, and the server must stop.
    Failed(Error),
}

pub struct Store;

pub fn found(folder: &Path, first_record: Blob) -> Result<(), Error> {
    todo!()
}

impl Store {
    pub fn open(
        folder: &Path,
        config: &Config,
        directory: &Directory,
        verifier: &Verifier,
        report: impl Fn(Completion) + Send + Sync + 'static,
    ) -> Result<(Self, Recovered), Error> {
        todo!()
    }

    pub fn write(&self, part: Part, write: Write) {}
    pub fn sync(&self, part: Part, ticket: Ticket) {}
    pub fn checkpoint(&self, part: Part, ticket: Ticket, snapshots: Vec<Snapshot>) {}
}

impl Disk for Store {
    fn nodes(&self, ring: RingId) -> Arc<dyn NodeSource> {
        todo!()
    }
    fn chunk(&self, id: &ChunkId) -> Option<Blob> {
        todo!()
    }
    fn keeps(&self, id: &ChunkId) -> bool {
        todo!()
    }
    fn nearly_full(&self) -> bool {
        todo!()
    }
}
