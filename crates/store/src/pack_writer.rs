//! A lane carries out one part's writes, in order, on its own thread and into its own packs. So an
//! upload's megabytes are never in the same sync as a vote.
//!
//! Whatever queues up during one commit goes into the next: that is the group commit.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Sender, SyncSender};

use keel_machine::{Part, Snapshot, Ticket, Write};
use keel_proof::Blob;
use keel_proof::content::ChunkId;

use crate::background::Chore;
use crate::chunks::{Packer, Place};
use crate::index::Table;

use crate::queue::Queue;

use crate::{Completion, Shared};

/// A lane commits unasked after this much, so that no sync, its own or another's, meets a flood.
pub const UNSYNCED_BYTES: usize = 4 << 20;

pub enum Job {
    Write(Write),
    /// The place of a chunk that was discarded.
    Free(Place),
    /// Has all the lane's chunks indexed now, since only an indexed chunk can be discarded.
    Index,
    Sync(Ticket),
    /// A sync that the WAL writer asks for.
    Confirm(Sender<()>),
    Checkpoint(Ticket, Vec<Snapshot>),
}

pub struct PackWriter {
    part: Part,
    shared: Arc<Shared>,
    chores: SyncSender<Chore>,
    packer: Packer,

    cached: Vec<(ChunkId, Blob)>,
    unsynced_bytes: usize,
    unsynced_nodes: bool,
    /// Waiting for the next commit.
    ticket: Option<Ticket>,
    must_index: bool,
    confirms: Vec<Sender<()>>,
    checkpoints: Vec<Chore>,
}

/// About how much memory a write holds.
pub fn weight(write: &Write) -> usize {
    size_of::<Job>()
        + match write {
            Write::Record(bytes) | Write::Chunk(_, bytes) | Write::Cache(_, bytes) => bytes.len(),
            Write::Nodes(_, nodes) => nodes.iter().map(|(_, bytes)| bytes.len()).sum(),
            _ => 0,
        }
}

impl PackWriter {
    pub fn new(part: Part, shared: Arc<Shared>, chores: SyncSender<Chore>) -> Self {
        Self {
            part,
            chores,
            packer: Packer::new(Arc::clone(&shared.kept)),

            shared,
            cached: Vec::new(),
            unsynced_bytes: 0,
            unsynced_nodes: false,
            ticket: None,
            must_index: false,
            confirms: Vec::new(),
            checkpoints: Vec::new(),
        }
    }

    /// Runs until the queue is closed. After an error nothing more is confirmed: a sync that failed
    /// once may succeed the next time, having dropped the data.
    pub fn run(mut self, queue: &Queue<Job>) -> io::Result<()> {
        while let Some(jobs) = queue.take() {
            let mut freed = Vec::new();
            for job in jobs {
                match job {
                    Job::Write(write) => self.write(write)?,
                    Job::Free(place) => freed.push(place),
                    Job::Index => self.must_index = true,
                    Job::Sync(ticket) => self.ticket = Some(ticket),
                    Job::Confirm(confirm) => self.confirms.push(confirm),
                    Job::Checkpoint(ticket, snapshots) => {
                        self.checkpoints.push(Chore::Checkpoint(self.part, ticket, snapshots));
                    }
                }
                if self.unsynced_bytes >= UNSYNCED_BYTES {
                    self.commit()?;
                    queue.release(UNSYNCED_BYTES);
                }
            }
            if self.must_index
                || self.ticket.is_some()
                || !self.confirms.is_empty()
                || !self.checkpoints.is_empty()
            {
                self.commit()?;
            }
            self.packer.write_out()?;
            if !freed.is_empty() {
                self.shared.kept.free(&freed)?;
            }
            if !self.cached.is_empty() {
                self.shared.cache.admit(&std::mem::take(&mut self.cached));
            }
        }
        self.commit()
    }

    fn write(&mut self, write: Write) -> io::Result<()> {
        if !matches!(write, Write::Cache(..)) {
            self.unsynced_bytes += weight(&write);
        }
        match write {
            Write::Record(_) | Write::Mark | Write::Forget | Write::Shred => {
                unreachable!("only the ring writes to the vote log")
            }
            Write::Chunk(id, bytes) => self.packer.append(id, &bytes)?,
            Write::Lease(id, _) | Write::Adopt(id) => self.packer.adopt(id)?,
            Write::Pin(..) | Write::Unpin(..) | Write::Discard(..) => {}
            Write::Abandon(ring) => self.checkpoints.push(Chore::Abandon(ring)),
            Write::Scrubbed(note) => {
                let mut batch = self.shared.index.batch();
                batch.insert(Table::Scrub, &(), &note);
                batch.commit()?;
            }
            Write::Cache(id, bytes) => self.cached.push((id, bytes)),
            Write::Nodes(ring, nodes) => {
                self.unsynced_nodes = true;
                self.shared.nodes.insert_queued(ring, &nodes)?;
            }
        }
        Ok(())
    }

    fn commit(&mut self) -> io::Result<()> {
        if let Some(pack) = self.packer.write_out()? {
            self.shared.device.sync(&pack)?;
        }
        if std::mem::take(&mut self.unsynced_nodes) {
            self.shared.nodes.sync()?;
        }
        // The depot's leases are in the index, and may be from before a restart.
        if self.part == Part::Chunks && self.ticket.is_some() {
            self.shared.index.sync()?;
        }
        self.unsynced_bytes = 0;
        // The WAL writer may have stopped.
        self.confirms.drain(..).for_each(|confirm| _ = confirm.send(()));
        if let Some(ticket) = self.ticket.take() {
            (self.shared.report)(Completion::Synced(self.part, ticket));
        }
        let packed = self.packer.synced(std::mem::take(&mut self.must_index));
        for chore in packed.map(Chore::Index).into_iter().chain(self.checkpoints.drain(..)) {
            // If the background thread has stopped, it has reported why.
            self.chores.send(chore).ok();
        }
        Ok(())
    }
}
