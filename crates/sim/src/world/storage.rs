//! Models the store's threads, for one run of a server: the WAL writer, a pack writer for each part, and the
//! thread that stores checkpoints. The WAL writer is the store's own code.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use keel_machine::{Disk, Input, Instant, Lookup, Part, Snapshot, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_store::Job;
use keel_store::log::{Log, MemoryFiles};
use keel_store::wal_writer::{Step, WalWriter};

use super::process::{Effect, Task};
use crate::SeededRng;
use crate::disk::SimulatedDisk;

/// How much content the vote log may carry before it is flushed. It is small, so that every run also flushes
/// between checkpoints.
const FLUSH_BYTES: usize = 64 * 1024;

/// A disk operation that is now complete.
pub enum Finish {
    LogSync,
    LaneCommit(Part),
    Checkpoint(Part, Ticket),
    Prefetch(Part, Ticket, Vec<Lookup>),
}

pub struct Storage {
    /// Each sync takes up to this much longer than the configured time.
    pub lag: Duration,
    pub exact_syncs: bool,
    /// How often the vote log has been synced.
    pub syncs: u64,
    sync_time: Duration,
    mib_s: Option<u64>,
    /// When the device will have written all that it was given. The log and the lanes share the device.
    device_free: Instant,
    /// What the log's next sync has to write.
    unsynced_log_bytes: usize,
    pub disk: SimulatedDisk,
    wal_writer: WalWriter<MemoryFiles>,
    wal_writer_waits_for: Option<Wait>,
    /// The consensus part's jobs that the WAL writer has not taken yet.
    queued: Vec<Job>,
    /// The chunks of the log's next group.
    carried: Vec<ChunkId>,
    lanes: BTreeMap<Part, Lane>,
    pub checkpointer_free: Instant,
    /// The checkpoints that are being stored, oldest first.
    checkpoints: Vec<((Part, Ticket), Vec<Snapshot>)>,
    rng: SeededRng,
}

#[derive(PartialEq)]
enum Wait {
    Sync,
    Lane,
}

/// The pack writer of one part. Whatever queues up during one commit goes into the next.
#[derive(Default)]
struct Lane {
    queued: Commit,
    in_flight: Option<Commit>,
}

#[derive(Default)]
struct Commit {
    writes: Vec<Write>,
    ticket: Option<Ticket>,
    /// How many of the WAL writer's requests to flush this commit answers.
    flushes: usize,
    checkpoints: Vec<(Ticket, Vec<Snapshot>)>,
}

impl Storage {
    /// `unflushed` are the chunks that the log's recovery found.
    pub fn new(
        disk: SimulatedDisk,
        log: Log<MemoryFiles>,
        unflushed: Vec<Write>,
        sync_time: Duration,
        mib_s: Option<u64>,
        rng: SeededRng,
    ) -> Self {
        let ring_lane = Lane { queued: Commit { writes: unflushed, ..Commit::default() }, in_flight: None };
        Self {
            lag: Duration::ZERO,
            exact_syncs: false,
            syncs: 0,
            sync_time,
            mib_s,
            device_free: Instant::default(),
            unsynced_log_bytes: 0,
            disk,
            wal_writer: WalWriter::new(log, FLUSH_BYTES),
            wal_writer_waits_for: None,
            queued: Vec::new(),
            carried: Vec::new(),
            lanes: [(Part::Consensus, ring_lane)].into(),
            checkpointer_free: Instant::default(),
            checkpoints: Vec::new(),
            rng,
        }
    }

    /// Queues a job. A write can be read at once, and nothing else happens until [`Self::wake`].
    pub fn queue(&mut self, part: Part, job: Job) {
        if let Job::Write(write) = &job {
            self.disk.apply(write);
        }
        if part == Part::Consensus { self.queued.push(job) } else { self.pass_to_lane(part, job) }
    }

    /// Begins the work that a part waits for, unless the thread for it is busy.
    pub fn wake(&mut self, now: Instant, part: Part, out: &mut Vec<Effect>) {
        if part == Part::Consensus {
            self.run_wal_writer(now, out);
        }
        self.begin_lane_commit(now, part, out);
    }

    pub fn finish(&mut self, now: Instant, finish: Finish, out: &mut Vec<Effect>) {
        match finish {
            Finish::LogSync => {
                (self.wal_writer_waits_for, self.syncs) = (None, self.syncs + 1);
                self.carried.drain(..).for_each(|id| self.disk.hold_in_log(id));
                self.wake(now, Part::Consensus, out);
            }
            Finish::LaneCommit(part) => {
                self.finish_lane_commit(now, part, out);
                self.wake(now, part, out);
            }
            Finish::Prefetch(part, ticket, lookups) => {
                self.disk.prefetch_and_wait(lookups);
                out.push(report(part, Input::Prefetched(ticket)));
            }
            Finish::Checkpoint(part, ticket) => {
                let Some(at) = self.checkpoints.iter().position(|(id, _)| *id == (part, ticket)) else {
                    return;
                };
                let (_, snapshots) = self.checkpoints.remove(at);
                snapshots.iter().for_each(|snapshot| self.disk.checkpoint(snapshot));
                out.push(report(part, Input::Checkpointed(ticket)));
            }
        }
    }

    /// Finishes the checkpoints that are being stored, without further delay.
    pub fn hurry_checkpoints(&mut self, out: &mut Vec<Effect>) {
        self.checkpointer_free = Instant::default();
        for &((part, ticket), _) in &self.checkpoints {
            out.push(Effect::Later(Duration::ZERO, Task::Storage(Finish::Checkpoint(part, ticket))));
        }
    }

    fn run_wal_writer(&mut self, now: Instant, out: &mut Vec<Effect>) {
        self.wal_writer_waits_for.take_if(|wait| *wait == Wait::Lane && !self.wal_writer.is_flushing());
        while self.wal_writer_waits_for.is_none() {
            match self.wal_writer.step().expect("memory does not fail") {
                Some(Step::Pass(job)) => self.pass_to_lane(Part::Consensus, job),
                Some(Step::Flush) => self.lanes.entry(Part::Consensus).or_default().queued.flushes += 1,
                Some(Step::CollectFlushes { all }) => {
                    self.wal_writer_waits_for = (all && self.wal_writer.is_flushing()).then_some(Wait::Lane);
                }
                Some(Step::AboutToSync) => {
                    self.wal_writer_waits_for = Some(Wait::Sync);
                    let bytes = mem::take(&mut self.unsynced_log_bytes);
                    out.push(Effect::Later(self.time_to_sync(now, bytes), Task::Storage(Finish::LogSync)));
                }
                Some(Step::Synced(ticket)) => out.push(report(Part::Consensus, Input::Synced(ticket))),
                None if self.queued.iter().all(|job| matches!(job, Job::Write(_))) => break,
                None => {
                    let writes = self
                        .queued
                        .iter()
                        .filter_map(|job| if let Job::Write(write) = job { Some(write) } else { None });
                    self.unsynced_log_bytes += writes.map(bytes_written).sum::<usize>();
                    self.wal_writer.take(mem::take(&mut self.queued));
                }
            }
        }
    }

    fn pass_to_lane(&mut self, part: Part, job: Job) {
        if let (Part::Consensus, Job::Write(Write::Chunk(id, _))) = (part, &job) {
            self.carried.push(*id);
        }
        let commit = &mut self.lanes.entry(part).or_default().queued;
        match job {
            Job::Write(write) => commit.writes.push(write),
            Job::Sync(ticket) => commit.ticket = Some(ticket),
            Job::Checkpoint(ticket, snapshots) => commit.checkpoints.push((ticket, snapshots)),
            Job::Free(_) | Job::Index | Job::Confirm(_) | Job::Beside(_) => {
                unreachable!("only the real store makes these")
            }
        }
    }

    fn begin_lane_commit(&mut self, now: Instant, part: Part, out: &mut Vec<Effect>) {
        let Lane { queued, in_flight } = self.lanes.entry(part).or_default();
        let has_mark = matches!(queued.writes.last(), Some(Write::Whole(..)));
        let is_awaited =
            has_mark || queued.ticket.is_some() || queued.flushes > 0 || !queued.checkpoints.is_empty();
        if is_awaited && in_flight.is_none() {
            let bytes = queued.writes.iter().map(bytes_written).sum();
            *in_flight = Some(mem::take(queued));
            out.push(Effect::Later(self.time_to_sync(now, bytes), Task::Storage(Finish::LaneCommit(part))));
        }
    }

    fn finish_lane_commit(&mut self, now: Instant, part: Part, out: &mut Vec<Effect>) {
        let commit = self.lanes.entry(part).or_default().in_flight.take();
        let Commit { writes, ticket, flushes, checkpoints } = commit.expect("a commit was begun");
        writes.iter().for_each(|write| self.disk.make_durable(write));
        (0..flushes).for_each(|_| self.wal_writer.flushed());
        out.extend(ticket.map(|ticket| report(part, Input::Synced(ticket))));
        for (ticket, snapshots) in checkpoints {
            self.checkpointer_free = self.checkpointer_free.max(now) + self.rng.millis(1..400);
            self.checkpoints.push(((part, ticket), snapshots));
            let finish = Task::Storage(Finish::Checkpoint(part, ticket));
            out.push(Effect::Later(self.checkpointer_free.since(now), finish));
        }
    }

    fn time_to_sync(&mut self, now: Instant, bytes: usize) -> Duration {
        if let Some(mib_s) = self.mib_s {
            let writing = Duration::from_secs_f64(bytes as f64 / (mib_s << 20) as f64);
            self.device_free = self.device_free.max(now) + writing;
        }
        let spread = if self.exact_syncs { Duration::ZERO } else { self.sync_time / 2 };
        self.device_free.since(now) + self.sync_time - spread + self.rng.up_to(spread + self.lag)
    }
}

fn bytes_written(write: &Write) -> usize {
    match write {
        Write::Record(bytes) | Write::Chunk(_, bytes) => bytes.len(),
        _ => 0,
    }
}

fn report(part: Part, input: Input) -> Effect {
    Effect::Later(Duration::ZERO, Task::Input(part, input))
}
