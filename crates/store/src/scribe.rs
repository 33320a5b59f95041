//! The ring's writes come here first, and this thread alone keeps votes waiting.
//!
//! It syncs one file, the log, whose blocks are mostly written already, so the file system has nothing of
//! its own to commit. Content rides in the log until the ring's lane has synced it in a pack.
//! Whatever queues up during one commit goes into the next: that is the group commit.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, channel};

use keel_machine::{Part, Ticket, Write};

use crate::lane::{Job, UNSYNCED_BYTES, weight};
use crate::log::{Folder, Log, Progress};
use crate::queue::Queue;
use crate::{Completion, Shared};

/// The lane is asked to sync its pack after this much content. More would make that sync long.
const STOW_BYTES: usize = 2 << 20;

pub struct Scribe {
    shared: Arc<Shared>,
    log: Log<Folder>,
    lane: Arc<Queue<Job>>,
    /// The lane's syncs that are under way, and how far the log was when each was asked for.
    stowing: VecDeque<(Progress, Receiver<()>)>,
    unstowed_bytes: usize,
    unsynced_bytes: usize,
    ticket: Option<Ticket>,
}

impl Scribe {
    pub fn new(shared: Arc<Shared>, log: Log<Folder>, lane: Arc<Queue<Job>>) -> Self {
        Self {
            shared,
            log,
            lane,
            stowing: VecDeque::new(),
            unstowed_bytes: 0,
            unsynced_bytes: 0,
            ticket: None,
        }
    }

    /// Runs until the queue is closed, or until the first error.
    pub fn run(mut self, queue: &Queue<Job>) -> io::Result<()> {
        while let Some(jobs) = queue.take() {
            for job in jobs {
                self.take(job)?;
            }
            if self.ticket.is_some() {
                self.commit()?;
            }
        }
        self.commit()
    }

    fn take(&mut self, job: Job) -> io::Result<()> {
        match job {
            Job::Write(write) => self.write(write),
            Job::Sync(ticket) => self.ticket = Some(ticket),
            Job::Checkpoint(..) => {
                self.commit()?;
                self.stow();
                self.lane.push(job, 0, true);
            }
            Job::Free(_) | Job::Confirm(_) => self.lane.push(job, 0, true),
        }
        if self.unsynced_bytes >= UNSYNCED_BYTES { self.commit() } else { Ok(()) }
    }

    fn write(&mut self, write: Write) {
        let bytes = weight(&write);
        self.unsynced_bytes += bytes;
        match write {
            Write::Record(record) => self.log.append(record),
            Write::Mark => self.log.mark(),
            Write::Forget => self.log.forget(),
            Write::Shred => self.log.shred(),
            other => {
                if let Write::Chunk(id, content) = &other {
                    self.log.carry(*id, content.clone());
                    self.unstowed_bytes += bytes;
                }
                self.lane.push(Job::Write(other), bytes, false);
            }
        }
    }

    fn commit(&mut self) -> io::Result<()> {
        let overloaded = self.log.is_overloaded();
        if overloaded {
            self.stow();
        }
        self.hear_the_lane(overloaded)?;
        if overloaded {
            self.log.unload();
        }
        self.log.write().and_then(|()| self.log.sync())?;
        self.unsynced_bytes = 0;
        if let Some(ticket) = self.ticket.take() {
            (self.shared.report)(Completion::Synced(Part::Ring, ticket));
        }
        if self.unstowed_bytes >= STOW_BYTES {
            self.stow();
        }
        self.log.tidy()
    }

    fn stow(&mut self) {
        let (confirm, confirmed) = channel();
        self.lane.push(Job::Confirm(confirm), 0, true);
        self.stowing.push_back((self.log.progress(), confirmed));
        self.unstowed_bytes = 0;
    }

    fn hear_the_lane(&mut self, wait: bool) -> io::Result<()> {
        while let Some((progress, confirmed)) = self.stowing.front() {
            match if wait { confirmed.recv().map_err(TryRecvError::from) } else { confirmed.try_recv() } {
                Ok(()) => self.log.stowed(*progress),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => {
                    return Err(io::Error::other("a pack could not be written"));
                }
            }
            self.stowing.pop_front();
        }
        Ok(())
    }
}
