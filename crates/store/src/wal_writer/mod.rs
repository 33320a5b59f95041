//! The writer of the vote log. All writes of the consensus part come here first, and votes normally wait for no
//! other writer.
//!
//! It syncs only one file, the log. That file's blocks are mostly allocated already, so the file system has no
//! metadata to commit. A block's content is carried in the log until the consensus part's pack writer has *flushed*
//! it, by syncing it in a pack. It uses group commit: whatever is queued during one commit goes into the next.
//!
//! [`WalWriter`] makes every decision and never waits for another thread, so the simulator can run it too. In a
//! real server, `thread` carries out its steps.

#[cfg(test)]
mod tests;
pub(crate) mod thread;

use std::collections::VecDeque;
use std::io;

use keel_machine::{Ticket, Write};

use crate::log::{Files, Log, Progress};
use crate::pack_writer::{Job, UNSYNCED_BYTES, weight};

pub struct WalWriter<F> {
    log: Log<F>,
    /// The pack writer is asked to flush after this many bytes of content.
    flush_bytes: usize,
    jobs: VecDeque<Job>,
    /// The stages to run before the next job is taken.
    plan: VecDeque<Stage>,
    /// The log's position at each [`Step::Flush`] that is not yet confirmed.
    flushing: VecDeque<Progress>,
    unflushed_bytes: usize,
    unsynced_bytes: usize,
    /// The highest ticket that the next commit answers.
    ticket: Option<Ticket>,
}

/// What the WAL writer's caller must do before it asks for the next step.
pub enum Step {
    /// Queue this job for the pack writer.
    Pass(Job),
    /// Have the pack writer sync everything that it has been passed.
    Flush,
    /// Call [`WalWriter::flushed`] for each [`Step::Flush`] that the pack writer has finished. With `all`, wait
    /// until it has finished every one.
    CollectFlushes { all: bool },
    /// A group is written, and the next step will sync it. The simulator may crash the server here.
    AboutToSync,
    /// Report this sync to the consensus part.
    Synced(Ticket),
}

/// One item of the plan. The first four are the stages of a commit, in order.
enum Stage {
    Begin,
    Write { without_chunks: bool },
    Sync,
    Tidy,
    Flush,
    Ask(Step),
}

impl<F: Files> WalWriter<F> {
    pub fn new(log: Log<F>, flush_bytes: usize) -> Self {
        let (jobs, plan, flushing) = Default::default();
        Self { log, flush_bytes, jobs, plan, flushing, unflushed_bytes: 0, unsynced_bytes: 0, ticket: None }
    }

    pub(crate) fn progress(&self) -> Progress {
        self.log.progress()
    }

    /// Takes all the jobs that have queued up. Their syncs share one commit.
    pub fn take(&mut self, jobs: Vec<Job>) {
        self.jobs.extend(jobs);
    }

    /// Commits what has been written, though nobody has asked for a sync.
    pub fn commit(&mut self) {
        self.plan.push_back(Stage::Begin);
    }

    /// Records that the pack writer has finished the oldest outstanding [`Step::Flush`].
    pub fn flushed(&mut self) {
        self.log.flushed(self.flushing.pop_front().expect("the pack writer was asked to flush"));
    }

    pub fn is_flushing(&self) -> bool {
        !self.flushing.is_empty()
    }

    /// Works until the caller must do something, and returns what. `None` once all jobs are done.
    pub fn step(&mut self) -> io::Result<Option<Step>> {
        loop {
            if let Some(stage) = self.plan.pop_front() {
                if let Some(step) = self.run(stage)? {
                    return Ok(Some(step));
                }
            } else if let Some(job) = self.jobs.pop_front() {
                self.plan_job(job);
            } else if self.ticket.is_some() {
                self.commit();
            } else {
                return Ok(None);
            }
        }
    }

    fn plan_job(&mut self, job: Job) {
        match job {
            Job::Write(write) => self.write(write),
            Job::Beside(write) => write(),
            Job::Sync(ticket) => self.ticket = Some(ticket),
            Job::Checkpoint(..) => {
                self.plan.extend([Stage::Begin, Stage::Flush, Stage::Ask(Step::Pass(job))])
            }
            Job::Free(_) | Job::Index | Job::Confirm(_) => self.plan.push_back(Stage::Ask(Step::Pass(job))),
        }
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
                    self.unflushed_bytes += bytes;
                }
                self.plan.push_back(Stage::Ask(Step::Pass(Job::Write(other))));
            }
        }
        if self.unsynced_bytes >= UNSYNCED_BYTES {
            self.commit();
        }
    }

    fn run(&mut self, stage: Stage) -> io::Result<Option<Step>> {
        match stage {
            Stage::Begin => self.plan_commit(),
            Stage::Write { without_chunks } => {
                if without_chunks {
                    self.log.unload();
                }
                self.log.write()?;
                return Ok(self.log.has_group_in_flight().then_some(Step::AboutToSync));
            }
            Stage::Sync => {
                self.log.sync()?;
                self.unsynced_bytes = 0;
                if self.unflushed_bytes >= self.flush_bytes {
                    self.plan.push_front(Stage::Flush);
                }
                return Ok(self.ticket.take().map(Step::Synced));
            }
            Stage::Tidy => self.log.tidy()?,
            Stage::Flush => {
                self.flushing.push_back(self.log.progress());
                self.unflushed_bytes = 0;
                return Ok(Some(Step::Flush));
            }
            Stage::Ask(step) => return Ok(Some(step)),
        }
        Ok(None)
    }

    /// Plans a commit. Chunks that the group cannot carry are flushed before the group is written, so that no
    /// record is durable before its content.
    fn plan_commit(&mut self) {
        let overloaded = self.log.is_overloaded();
        let (hear, write) =
            (Step::CollectFlushes { all: overloaded }, Stage::Write { without_chunks: overloaded });
        let stages = overloaded.then_some(Stage::Flush).into_iter();
        let stages = stages.chain([Stage::Ask(hear), write, Stage::Sync, Stage::Tidy]);
        stages.rev().for_each(|stage| self.plan.push_front(stage));
    }
}
