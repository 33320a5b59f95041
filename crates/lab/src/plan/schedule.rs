//! Every operation of the run, in the order in which they are due.
//!
//! Each machine draws the whole schedule, and carries out its own users' part.

use std::collections::VecDeque;
use std::ops::Range;

use rand::RngExt;

use super::files::{ExpectedSave, File, Files, draw_size};
use super::stream::Stream;
use super::{FileId, Plan, Rng};
use crate::clock::{SECOND, micros};
use crate::formats::history::Op;

/// How many of the files that a user last used count as that user's own.
const OWN_FILES: usize = 8;

/// The rate at which the schedule assumes that content is uploaded: 50 MB/s.
const BYTES_PER_US: u64 = 50;

/// Spread is measured on at most ten saves a second.
const PROBE_GAP_US: i64 = SECOND / 10;

/// A probe tells its save from earlier ones by their timestamps, so the file must have had no update for this
/// long.
const PROBE_QUIET_US: i64 = 2 * SECOND;

/// One scheduled operation.
#[derive(Clone, Debug, PartialEq)]
pub struct Job {
    /// The job's position in the schedule, from 1. It also determines the content that the job saves.
    pub serial: u64,
    pub due: i64,
    pub stream: usize,
    pub user: u32,
    pub file: FileId,
    pub task: Task,
    /// How many bytes of content the job is expected to move.
    pub bytes: u64,
    pub lost_reply: bool,
    /// The lab, at another site, that watches for this save.
    pub watcher: Option<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Task {
    Save,
    SaveIf,
    Delete,
    Read,
    FreshRead,
    ReadRange(Range<u64>),
    ReadVersion(u64),
    List,
}

pub struct Schedule {
    plan: &'static Plan,
    streams: Vec<Stream>,
    files: Files,
    /// The files that each user last used.
    own: Vec<VecDeque<FileId>>,
    /// The time that a save needs for its messages alone, by the user's site and the project's home.
    paths_us: Vec<Vec<i64>>,
    serial: u64,
    probes: Rng,
    next_probe: i64,
}

impl Schedule {
    pub fn new(plan: &'static Plan) -> Self {
        let (setup, workload) = (&plan.setup, &plan.setup.workload);
        let path = |site, home| micros(setup.topology.path_ms(site, home, workload.faults_tolerated) / 1e3);
        let sites = || 0..setup.sites();
        Self {
            plan,
            streams: (0..workload.traffic.len()).map(|index| Stream::new(plan, index)).collect(),
            files: Files::preloaded(plan),
            own: vec![VecDeque::new(); workload.users as usize],
            paths_us: sites().map(|site| sites().map(|home| path(site, home)).collect()).collect(),
            serial: 0,
            probes: setup.rng("probes", 0),
            next_probe: 0,
        }
    }

    /// The soonest that a save could end.
    pub fn earliest_end(&self, job: &Job) -> i64 {
        let population = &self.plan.population;
        job.due
            + self.paths_us[population.site_of(job.user)][population.projects[job.file.project as usize].home]
    }

    /// Draws a stream's next job. `None` if its user's site is killed at that time, or there is nothing to delete.
    fn draw(&mut self, index: usize, due: i64) -> Option<Job> {
        let traffic = self.streams[index].traffic;
        let aim: f64 = self.streams[index].rng.random();
        let size = draw_size(traffic.size, &mut self.streams[index].rng);
        let recent = if aim < traffic.recent { self.recent(index, size) } else { None };
        let (project, user) = self.streams[index].draw(recent.map(|file| file.project));
        if self.plan.site_kills(self.plan.population.site_of(user)).any(|kill| kill.holds_at(due)) {
            return None;
        }
        let own = if aim >= 1.0 - traffic.own { self.own(index, user) } else { None };
        let (file, task) = self.task(index, project, recent.or(own), size)?;
        let lost_reply = self.streams[index].rng.random_bool(traffic.lost_reply);
        let bytes = match task {
            Task::Save | Task::SaveIf | Task::ReadRange(_) => size,
            Task::Read | Task::FreshRead | Task::ReadVersion(_) => self.files.get(file).size.unwrap_or(0),
            Task::Delete | Task::List => 0,
        };
        self.serial += 1;
        Some(Job {
            serial: self.serial,
            due,
            stream: index,
            user,
            file,
            task,
            bytes,
            lost_reply,
            watcher: None,
        })
    }

    fn recent(&mut self, index: usize, size: u64) -> Option<FileId> {
        let (stream, files) = (&mut self.streams[index], &self.files);
        let first = files.recent(stream.only, &mut stream.rng)?;
        let op = stream.traffic.op;
        let draw = || files.recent(stream.only, &mut stream.rng).unwrap_or(first);
        Some(files.preferring(|file| suits(op, size, file), draw)).filter(|file| stream.covers(file.project))
    }

    fn own(&mut self, index: usize, user: u32) -> Option<FileId> {
        let (stream, own) = (&mut self.streams[index], &self.own[user as usize]);
        let skip = stream.rng.random_range(0..own.len().max(1));
        own.iter().cycle().skip(skip).take(own.len()).find(|file| stream.covers(file.project)).copied()
    }

    fn task(
        &mut self,
        index: usize,
        project: u32,
        aimed: Option<FileId>,
        size: u64,
    ) -> Option<(FileId, Task)> {
        let Stream { traffic, rng, .. } = &mut self.streams[index];
        let (op, zipf, files) = (traffic.op, traffic.file_zipf, &mut self.files);
        let file = match (op, aimed) {
            (Op::Create, _) => files.new_name(project),
            (Op::Delete, _) => files.deletable(project, zipf, rng)?,
            (Op::ReadMissing, _) => files.missing(project, rng),
            (_, Some(file)) => file,
            (_, None) => files.preferring(|file| suits(op, size, file), || files.popular(project, zipf, rng)),
        };
        let known = files.get(file);
        let task = match op {
            Op::Create | Op::Save => Task::Save,
            Op::SaveIf => Task::SaveIf,
            Op::Delete => Task::Delete,
            Op::Read | Op::ReadMissing => Task::Read,
            Op::FreshRead => Task::FreshRead,
            Op::ReadRange => {
                let offset = rng.random_range(0..=known.size.unwrap_or(0).saturating_sub(size));
                Task::ReadRange(offset..offset + size)
            }
            Op::ReadVersion => Task::ReadVersion(rng.random_range(1..=known.settled.max(1)).into()),
            Op::List => Task::List,
        };
        Some((file, task))
    }

    /// Updates the expected state of the files for this job, and may pick a watcher for it.
    fn expect(&mut self, job: &mut Job) {
        let (op, size) = (self.streams[job.stream].traffic.op, job.bytes);
        match job.task {
            Task::Save | Task::SaveIf => {
                let certain = op != Op::SaveIf;
                if certain && size <= keel_proof::limits::INLINE_BYTES && !job.lost_reply {
                    job.watcher = self.watcher(job);
                }
                let at = self.earliest_end(job) + (size / BYTES_PER_US) as i64;
                self.files.save(
                    job.due,
                    size,
                    ExpectedSave { at, file: job.file, created: op == Op::Create, certain },
                );
            }
            Task::Delete => self.files.touch(job.due, job.file, None),
            _ => {}
        }
        let own = &mut self.own[job.user as usize];
        if !matches!(op, Op::Delete | Op::ReadMissing | Op::List) {
            own.truncate(OWN_FILES - 1);
            own.push_front(job.file);
        }
    }

    fn watcher(&mut self, job: &Job) -> Option<usize> {
        if job.due < self.next_probe || self.files.get(job.file).touched > job.due - PROBE_QUIET_US {
            return None;
        }
        let population = &self.plan.population;
        let lab = self.probes.random_range(0..population.labs.len());
        let site = population.labs[lab].site;
        if site == population.site_of(job.user)
            || self.plan.site_kills(site).any(|kill| kill.holds_at(job.due))
        {
            return None;
        }
        self.next_probe = job.due + PROBE_GAP_US;
        Some(lab)
    }
}

fn suits(op: Op, size: u64, file: File) -> bool {
    match op {
        Op::ReadRange => file.size >= Some(size),
        Op::ReadVersion => file.settled > 0,
        _ => true,
    }
}

impl Iterator for Schedule {
    type Item = Job;

    fn next(&mut self) -> Option<Job> {
        loop {
            let dues =
                self.streams.iter().enumerate().filter_map(|(index, stream)| Some((stream.due()?, index)));
            let (due, index) = dues.min()?;
            self.streams[index].step();
            self.files.advance(due);
            if let Some(mut job) = self.draw(index, due) {
                // A closed-loop stream may skip the job, so no other job may depend on it.
                if self.streams[index].traffic.in_flight.is_none() {
                    self.expect(&mut job);
                }
                return Some(job);
            }
        }
    }
}
