//! The thread that carries out the [`WalWriter`]'s steps in a real store.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::time::{Duration, Instant};

use keel_machine::Part;

use super::{Step, WalWriter};
use crate::log::{CARRIED_BYTES, Folder, Log};
use crate::pack_writer::{Job, weight};
use crate::provenance::Tally;
use crate::queue::{Queue, Serving};
use crate::{Completion, Shared};

/// The pack writer is asked to sync its pack after this many bytes of content. More would make that sync long.
const FLUSH_BYTES: usize = 2 << 20;

/// About the processor time of one commit.
const TURN: Duration = Duration::from_micros(300);

pub struct WalThread {
    shared: Arc<Shared>,
    wal_writer: WalWriter<Folder>,
    tally: Option<Tally>,
    pack_writer: Arc<Queue<Job>>,
    /// The pack writer's writes that wait for the end of the commit. Woken before that, it could take this thread's core.
    unpassed: Vec<Job>,
    unpassed_bytes: usize,
    /// One for each of the pack writer's syncs that is under way.
    confirmations: VecDeque<Receiver<()>>,
}

enum Stopped {
    Failed(io::Error),
    /// The pack writer has failed, and reports why. The operator is told only the first error, so we add none.
    WithPackWriter,
}

impl From<io::Error> for Stopped {
    fn from(error: io::Error) -> Self {
        Self::Failed(error)
    }
}

impl WalThread {
    pub fn new(
        shared: Arc<Shared>,
        log: Log<Folder>,
        tally: Option<Tally>,
        pack_writer: Arc<Queue<Job>>,
    ) -> Self {
        Self {
            shared,
            wal_writer: WalWriter::new(log, FLUSH_BYTES),
            tally,
            pack_writer,
            unpassed: Vec::new(),
            unpassed_bytes: 0,
            confirmations: VecDeque::new(),
        }
    }

    /// Runs until the queue is closed, or until the first error.
    pub fn run(mut self, queue: &Queue<Job>) -> io::Result<()> {
        let _serving = Serving(queue);
        match self.run_until_stopped(queue) {
            Err(Stopped::Failed(error)) => Err(error),
            Ok(()) | Err(Stopped::WithPackWriter) => Ok(()),
        }
    }

    fn run_until_stopped(&mut self, queue: &Queue<Job>) -> Result<(), Stopped> {
        crate::take_short_turns(TURN);
        while let Some(jobs) = queue.take() {
            self.wal_writer.take(jobs);
            self.carry_out_steps()?;
        }
        self.wal_writer.commit();
        self.carry_out_steps()
    }

    fn carry_out_steps(&mut self) -> Result<(), Stopped> {
        let mut sync_began: Option<Instant> = None;
        while let Some(step) = self.wal_writer.step()? {
            if let Some(began) = sync_began.take() {
                self.shared.on_log_synced(began.elapsed());
            }
            match step {
                Step::Pass(Job::Write(write)) => {
                    self.unpassed_bytes += weight(&write);
                    self.unpassed.push(Job::Write(write));
                    if self.unpassed_bytes > CARRIED_BYTES {
                        self.pass(None);
                    }
                }
                Step::Pass(job) => self.pass(Some(job)),
                Step::Flush => {
                    let (confirm, confirmation) = channel();
                    self.pass(Some(Job::Confirm(confirm)));
                    self.confirmations.push_back(confirmation);
                }
                Step::CollectFlushes { all } => self.collect_flushes(all)?,
                Step::AboutToSync => sync_began = Some(Instant::now()),
                Step::Synced(ticket) => {
                    self.tally.iter_mut().try_for_each(|tally| tally.count(self.wal_writer.progress()))?;
                    (self.shared.report)(Completion::Synced(Part::Consensus, ticket));
                }
            }
        }
        self.pass(None);
        Ok(())
    }

    /// Gives the pack writer the writes so far, and then a job that it must do at once.
    fn pass(&mut self, urgent: Option<Job>) {
        let (bytes, is_urgent) = (std::mem::take(&mut self.unpassed_bytes), urgent.is_some());
        if is_urgent || !self.unpassed.is_empty() {
            self.pack_writer.push_all(self.unpassed.drain(..).chain(urgent), bytes, is_urgent);
        }
    }

    fn collect_flushes(&mut self, wait: bool) -> Result<(), Stopped> {
        while let Some(confirmation) = self.confirmations.front() {
            match if wait { confirmation.recv().map_err(TryRecvError::from) } else { confirmation.try_recv() }
            {
                Ok(()) => self.wal_writer.flushed(),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return Err(Stopped::WithPackWriter),
            }
            self.confirmations.pop_front();
        }
        Ok(())
    }
}

impl Drop for WalThread {
    /// The pack writer finishes what it has been passed, and ends.
    fn drop(&mut self) {
        self.pack_writer.close();
    }
}
