//! A pack writer carries out one part's writes, in order, on its own thread and into its own packs. So an upload's
//! megabytes are never in the same sync as a vote.
//!
//! It uses group commit: whatever is queued during one commit goes into the next.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Sender, SyncSender};

use keel_machine::{Part, Snapshot, Ticket, Write};
use keel_proof::Blob;
use keel_proof::content::ChunkId;

use crate::background::Chore;
use crate::chunks::{Packer, Place};
use crate::index::Table;

use crate::queue::{Queue, Serving};

use crate::{Completion, Shared};

/// A writer commits after this many bytes even if nobody has asked, so that no sync on this disk has a large
/// backlog to flush.
pub const UNSYNCED_BYTES: usize = 4 << 20;

/// An item in a part's queue.
pub enum Job {
    Write(Write),
    /// Free the space of a chunk that was discarded.
    Free(Place),
    /// Have all this writer's chunks indexed now, since only an indexed chunk can be discarded.
    Index,
    Sync(Ticket),
    /// A sync for the WAL writer, which is answered on this channel.
    Confirm(Sender<()>),
    Checkpoint(Ticket, Vec<Snapshot>),
    /// See [`crate::Store::write_beside`].
    Beside(Box<dyn FnOnce() + Send>),
}

pub struct PackWriter {
    part: Part,
    shared: Arc<Shared>,
    chores: SyncSender<Chore>,
    packer: Packer,

    /// The chunks to add to the cache after the present run of jobs.
    cached: Vec<(ChunkId, Blob)>,
    unsynced_bytes: usize,
    unsynced_nodes: bool,
    /// The highest ticket that the next commit answers.
    ticket: Option<Ticket>,
    must_index: bool,
    confirms: Vec<Sender<()>>,
    /// The chores to hand to the background thread after the next commit.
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

    /// Runs until the queue is closed, or until the first error. A failed sync must not be retried: the kernel may
    /// have dropped the data, and would then report success.
    pub fn run(mut self, queue: &Queue<Job>) -> io::Result<()> {
        let _serving = Serving(queue);
        while let Some(jobs) = queue.take() {
            let mut freed = Vec::new();
            self.leave_a_full_disk()?;
            for job in jobs {
                match job {
                    Job::Write(write) => self.write(write)?,
                    Job::Free(place) => freed.push(place),
                    Job::Beside(write) => write(),
                    Job::Index => self.must_index = true,
                    Job::Sync(ticket) => self.ticket = Some(ticket),
                    Job::Confirm(confirm) => self.confirms.push(confirm),
                    Job::Checkpoint(ticket, snapshots) => {
                        // ⚠ The sweep must cover all that was cached before, since no later checkpoint may come.
                        self.write_cached();
                        let Shared { cache, cache_sweep, .. } = &*self.shared;
                        cache_sweep.iter().for_each(|sweep| sweep.note(&snapshots, Some(cache.end())));
                        // A mark at this checkpoint relies on the index for every chunk (rule X10).
                        self.must_index = true;
                        self.checkpoints.push(Chore::Checkpoint(self.part, ticket, snapshots));
                    }
                }
                if self.unsynced_bytes >= UNSYNCED_BYTES {
                    self.commit()?;
                    self.leave_a_full_disk()?;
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
            self.write_cached();
        }
        self.commit()
    }

    fn write_cached(&mut self) {
        if !self.cached.is_empty() {
            self.shared.cache.admit(&std::mem::take(&mut self.cached));
        }
    }

    fn leave_a_full_disk(&mut self) -> io::Result<()> {
        if self.packer.must_close() {
            self.commit()?;
            self.packer.close().into_iter().for_each(|packed| _ = self.chores.send(Chore::Index(packed)));
        }
        Ok(())
    }

    fn write(&mut self, write: Write) -> io::Result<()> {
        if !matches!(write, Write::Cache(..)) {
            self.unsynced_bytes += weight(&write);
        }
        match write {
            Write::Record(_) | Write::Mark | Write::Forget | Write::Shred => {
                unreachable!("only the consensus part writes to the vote log")
            }
            Write::Chunk(id, bytes) => self.packer.append(id, &bytes)?,
            Write::Lease(id, _) | Write::Adopt(id) => self.packer.adopt(id)?,
            Write::Pin(..) | Write::Unpin(..) | Write::UnpinCopied(..) => {}
            Write::Discard(..) | Write::BeginCopy(_) => {}
            Write::KeepFallback(_) | Write::DropFallback(_) | Write::HurryCheckpoint => {}
            Write::Run(..) | Write::KeepRuns(_) | Write::HoldNodes(_) | Write::NotWhole(_) => {}
            Write::Whole(ring, note, _) => {
                self.must_index = true;
                match self.checkpoints.last_mut() {
                    Some(Chore::Marks(notes)) => notes.push((ring, note)),
                    _ => self.checkpoints.push(Chore::Marks(vec![(ring, note)])),
                }
            }
            Write::FindFallbacks(jump) => self.checkpoints.push(Chore::FindFallbacks(jump)),
            Write::Keeping(ring, kept) => self.checkpoints.push(Chore::Keeping(ring, kept)),
            Write::Abandon(ring) => self.checkpoints.push(Chore::Abandon(ring)),
            Write::SetAside(_) => self.checkpoints.push(Chore::SetAside),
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

    /// Syncs everything written so far, and then answers whoever waits for that.
    fn commit(&mut self) -> io::Result<()> {
        self.packer.sync()?;
        if std::mem::take(&mut self.unsynced_nodes) {
            self.shared.nodes.sync()?;
        }
        // The chunks part's leases are in the index. Always sync it, since a lease from before a restart may not be
        // durable yet.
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use keel_proof::{Hash, ProjectId, Role};

    use super::*;
    use crate::Config;

    /// The writer takes one long run of jobs. It is then held between the two checkpoints at the end of that run.
    #[test]
    fn the_queue_has_room_again_before_a_long_run_of_jobs_has_ended() {
        let (folder, queue) = (tempfile::tempdir().unwrap(), Queue::new());
        let shared = Shared::open(folder.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
        for nth in 0..34 {
            let bytes = Blob::from(vec![nth; 1 << 20]);
            let write = Write::Chunk(ChunkId { project: ProjectId(1), hash: Hash::of_bytes(&bytes) }, bytes);
            queue.push(Job::Write(write), 1 << 20, false);
        }
        (0..2).for_each(|_| queue.push(Job::Checkpoint(Ticket::default(), Vec::new()), 0, true));
        assert!(queue.is_busy());
        queue.close();

        let (chores, done) = mpsc::sync_channel(0);
        let writer = PackWriter::new(Part::Chunks, Arc::new(shared), chores);
        let is_busy = std::thread::scope(|threads| {
            threads.spawn(|| writer.run(&queue).unwrap());
            done.iter().find(|chore| matches!(chore, Chore::Checkpoint(..))).unwrap();
            let is_busy = queue.is_busy();
            done.iter().for_each(drop);
            is_busy
        });
        assert!(!is_busy);
    }

    /// The writer is held between two checkpoints while the request is queued. It then panics on a job that is not for it.
    #[test]
    fn a_writer_that_fails_leaves_nobody_waiting_for_a_job_that_it_never_took() {
        let (folder, queue) = (tempfile::tempdir().unwrap(), Queue::new());
        let shared = Shared::open(folder.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
        let write = |bytes: Vec<u8>| {
            let id = ChunkId { project: ProjectId(1), hash: Hash::of_bytes(&bytes) };
            queue.push(Job::Write(Write::Chunk(id, bytes.into())), 0, true);
        };
        (0..2).for_each(|_| queue.push(Job::Checkpoint(Ticket::default(), Vec::new()), 0, true));
        (0..4).for_each(|nth| write(vec![nth; UNSYNCED_BYTES / 4]));
        queue.push(Job::Write(Write::Mark), 0, true);

        let ((chores, done), (confirm, confirmation)) = (mpsc::sync_channel(0), mpsc::channel());
        let writer = PackWriter::new(Part::Chunks, Arc::new(shared), chores);
        std::thread::scope(|threads| {
            let writing = threads.spawn(|| writer.run(&queue));
            done.iter().find(|chore| matches!(chore, Chore::Checkpoint(..))).unwrap();
            queue.push(Job::Confirm(confirm), 0, true);
            done.iter().for_each(drop);
            assert!(writing.join().is_err());
        });
        assert_eq!(confirmation.try_recv(), Err(mpsc::TryRecvError::Disconnected));
    }
}
