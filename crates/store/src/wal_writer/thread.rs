//! The thread that carries out the [`WalWriter`]'s steps in a real store.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::time::Duration;

use keel_machine::Part;

use super::{Step, WalWriter};
use crate::log::{Folder, Log};
use crate::pack_writer::{Job, weight};
use crate::provenance::Tally;
use crate::queue::Queue;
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
    /// One for each of the pack writer's syncs that is under way.
    confirmations: VecDeque<Receiver<()>>,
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
            confirmations: VecDeque::new(),
        }
    }

    /// Runs until the queue is closed, or until the first error.
    pub fn run(mut self, queue: &Queue<Job>) -> io::Result<()> {
        crate::take_short_turns(TURN);
        while let Some(jobs) = queue.take() {
            self.wal_writer.take(jobs);
            self.carry_out_steps()?;
        }
        self.wal_writer.commit();
        self.carry_out_steps()
    }

    fn carry_out_steps(&mut self) -> io::Result<()> {
        while let Some(step) = self.wal_writer.step()? {
            match step {
                Step::Pass(Job::Write(write)) => {
                    let bytes = weight(&write);
                    self.pack_writer.push(Job::Write(write), bytes, false);
                }
                Step::Pass(job) => self.pack_writer.push(job, 0, true),
                Step::Flush => {
                    let (confirm, confirmation) = channel();
                    self.pack_writer.push(Job::Confirm(confirm), 0, true);
                    self.confirmations.push_back(confirmation);
                }
                Step::CollectFlushes { all } => self.collect_flushes(all)?,
                Step::AboutToSync => {}
                Step::Synced(ticket) => {
                    self.tally.iter_mut().try_for_each(|tally| tally.count(self.wal_writer.progress()))?;
                    (self.shared.report)(Completion::Synced(Part::Consensus, ticket));
                }
            }
        }
        Ok(())
    }

    fn collect_flushes(&mut self, wait: bool) -> io::Result<()> {
        while let Some(confirmation) = self.confirmations.front() {
            match if wait { confirmation.recv().map_err(TryRecvError::from) } else { confirmation.try_recv() }
            {
                Ok(()) => self.wal_writer.flushed(),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => {
                    return Err(io::Error::other("a pack could not be written"));
                }
            }
            self.confirmations.pop_front();
        }
        Ok(())
    }
}
