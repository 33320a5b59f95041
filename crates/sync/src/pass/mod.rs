//! ⚠ All that one *pass* saves appears in Keel at once, or not at all. So no marker arrives without its output, and nobody
//! needs to know which came first. A pass is a sync, a copy of a folder, or a round of a watch.
//!
//! It first reads and uploads its sources, once. Only then does it open a [bundle](bundle), since that expires and can be
//! overtaken. A large pass takes several [steps](steps), and where no bundle can be, its jobs take [turns](crate::turns).

mod bundle;
mod quota;
mod steps;

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use keel_client::{Error, User};
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{Refusal, RequestId};
use tokio::time::sleep;

use crate::order::Place;
use crate::turns::{Line, Need, Turn};
use crate::upload::Ready;
use crate::{Done, Remote, run_jobs};
pub use bundle::Crowded;
use bundle::Tried;
pub use steps::{BUNDLED, InSteps};

/// How often a bundle is staged before the pass fails, if others' writes keep ending it.
const TRIES: u32 = 7;

/// A small file's bytes travel with its request. A step holds this much of those, and reads the rest as it stages them.
const HELD_BYTES: u64 = 64 << 20;

/// A step begins no more uploads after this long, since the servers keep unsaved bytes for only twice as long.
const LONGEST_STEP: Duration = Duration::from_secs(24 * 3600);

pub struct Job<T> {
    pub place: Place,
    pub size: u64,
    /// Where it saves, unless it is a download.
    pub to: Option<Remote>,
    pub replaces: Replaces,
    pub is_one_request: bool,
    pub need: Need,
    pub task: T,
}

/// What a job may replace in Keel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replaces {
    NoBytes,
    Bytes,
    /// A folder's marker, whatever its version. In a bundle such a job saves only a marker that is absent.
    AnyMarker,
}

/// What a job has done with each name, and what is to be noted of that once it has taken effect.
pub type Changes<Note> = Vec<(Done, Note)>;

pub trait Worker {
    type Task;
    type Note;

    /// Reads and uploads all that a task saves. It changes no file, and does nothing for a download.
    async fn read(&self, task: &Self::Task) -> Result<Vec<Ready>>;

    /// Makes the task's changes, given what was `read` for it. It may be called again, if that has had no effect.
    async fn work(&self, task: &Self::Task, read: &[Ready], turn: &Turn) -> Result<Changes<Self::Note>>;

    /// Called before each request that would make all of these tasks' changes.
    async fn note_request(&self, tasks: &[&Self::Task], request: RequestId) -> Result<(), Error>;
}

pub struct Pass<'a, W> {
    pub user: &'a User,
    pub worker: &'a W,
    pub line: &'a RefCell<Line>,
    /// Called once for each job, when its bytes have moved.
    pub on_job: &'a dyn Fn(),
    /// Called before anything is saved of a part that is not the whole.
    pub on_steps: &'a dyn Fn(InSteps),
}

/// A job, with what is kept of it from one try to the next.
struct Pending<'a, T> {
    job: &'a Job<T>,
    read: Option<Vec<Ready>>,
    is_counted: Cell<bool>,
}

/// What came of reading one job's sources ahead of its step.
enum Ahead {
    Read(Vec<Ready>),
    TooLate,
    /// It is read when it is staged, if at all.
    Left,
}

impl<W: Worker> Pass<'_, W> {
    /// `jobs` are in the order of their places, and `take` gets each one's result. Returns how many were never begun.
    pub async fn run(&self, jobs: &[Job<W::Task>], take: impl FnMut(Result<Changes<W::Note>>)) -> usize {
        let take = RefCell::new(take);
        let take = |result| take.borrow_mut()(result);
        let (free, placed) = jobs.split_at(jobs.partition_point(|job| job.place == Place::Free));
        let free = Vec::from_iter(free.iter().map(Pending::of));
        let given_up = tokio::join!(self.run_in_turns(&free, &take), self.run_placed(placed, &take));
        given_up.0 + given_up.1
    }

    async fn run_placed(&self, jobs: &[Job<W::Task>], take: &impl Fn(Result<Changes<W::Note>>)) -> usize {
        let mut left = Vec::from_iter(jobs.iter().map(Pending::of));
        if jobs.first().is_none_or(|job| job.to.is_none()) {
            return self.run_in_turns(&left, take).await;
        }
        let mut most = BUNDLED;
        while !left.is_empty() && !self.line.borrow().is_stopped() {
            let (count, why) = steps::next(left.iter().map(|it| it.job), most);
            why.into_iter().for_each(self.on_steps);
            let mut later = left.split_off(count);
            let given_up = match self.read_ahead(&mut left, &mut later, take).await {
                0 => Box::pin(self.save_step_and_markers(&mut left, take)).await,
                given_up => Some(given_up),
            };
            match given_up {
                Some(0) => left = later,
                Some(given_up) => {
                    self.line.borrow_mut().stop();
                    return given_up + later.len();
                }
                None => {
                    (self.on_steps)(InSteps::LongRecords);
                    most = left.len() / 2;
                    left.append(&mut later);
                }
            }
        }
        // Each of these says that it waits.
        self.run_in_turns(&left, take).await
    }

    /// Reads and uploads a step's sources. A job that fails leaves the step, and one that there is no time for joins the
    /// `later` ones. Returns how many of the step are given up, because the cluster does not answer.
    async fn read_ahead<'a>(
        &self,
        step: &mut Vec<Pending<'a, W::Task>>,
        later: &mut Vec<Pending<'a, W::Task>>,
        take: &impl Fn(Result<Changes<W::Note>>),
    ) -> usize {
        if let Some(at) = self.job_over_quota(step).await {
            let refused = step.remove(at);
            self.count(&refused);
            self.line.borrow_mut().stop();
            take(Err(Error::Refused(Refusal::Quota)).with_context(|| refused.job.address()));
            return 0;
        }
        let began = Instant::now();
        let room = Cell::new(HELD_BYTES);
        let read = async |at: usize, pending: &Pending<'a, W::Task>| {
            let job = pending.job;
            let is_small = job.size <= INLINE_BYTES && job.is_one_request;
            if pending.read.is_some() || self.line.borrow().is_stopped() || is_small && job.size > room.get()
            {
                return Ok((at, Ahead::Left));
            }
            if began.elapsed() > LONGEST_STEP {
                return Ok((at, Ahead::TooLate));
            }
            if is_small {
                room.set(room.get() - job.size);
            }
            let read = Box::pin(self.read_and_store(job)).await;
            if !is_small || read.is_err() {
                self.count(pending);
            }
            if read.as_ref().is_err_and(|error| job.need.holds_others_back(error)) {
                self.line.borrow_mut().stop();
            }
            read.map(|read| (at, Ahead::Read(read)))
        };
        let mut outcomes = Vec::from_iter(step.iter().map(|_| None));
        let jobs = step.iter().enumerate().map(|(at, pending)| (pending.job.size, read(at, pending)));
        let never_begun = run_jobs(jobs, |result| match result {
            Ok((at, ahead)) => outcomes[at] = Some(ahead),
            Err(error) => take(Err(error)),
        })
        .await;
        if never_begun > 0 {
            return never_begun + outcomes.iter().flatten().count();
        }
        let mut postponed = Vec::new();
        for (pending, ahead) in std::mem::take(step).into_iter().zip(outcomes) {
            let (pending, is_late) = match ahead {
                None => continue,
                Some(Ahead::Read(read)) => (Pending { read: Some(read), ..pending }, false),
                Some(Ahead::Left) => (pending, false),
                Some(Ahead::TooLate) => (pending, true),
            };
            if is_late || !postponed.is_empty() { postponed.push(pending) } else { step.push(pending) }
        }
        if !postponed.is_empty() {
            (self.on_steps)(InSteps::Slow);
            later.splice(..0, postponed);
        }
        0
    }

    async fn read_and_store(&self, job: &Job<W::Task>) -> Result<Vec<Ready>> {
        let read = self.worker.read(&job.task).await?;
        let stored = try_join_all(read.into_iter().map(|ready| ready.stored(self.user))).await;
        stored.with_context(|| job.address())
    }

    /// As [`Self::save_step`]. The markers that another ring holds follow it.
    async fn save_step_and_markers(
        &self,
        step: &mut Vec<Pending<'_, W::Task>>,
        take: &impl Fn(Result<Changes<W::Note>>),
    ) -> Option<usize> {
        let markers = self.take_markers_above(step);
        match self.save_step(step, take).await {
            Some(0) => Some(self.run_in_turns(&markers, take).await),
            Some(given_up) => Some(given_up + markers.len()),
            None => {
                step.splice(..0, markers);
                None
            }
        }
    }

    /// Returns how many jobs were never begun, or `None` if the step is too large for a bundle.
    async fn save_step(
        &self,
        step: &[Pending<'_, W::Task>],
        take: &impl Fn(Result<Changes<W::Note>>),
    ) -> Option<usize> {
        if step.len() <= 1 || self.line.borrow().is_stopped() {
            return Some(self.run_in_turns(step, take).await);
        }
        let mut tries = 0;
        loop {
            let began = Instant::now();
            match self.try_bundle(step, TRIES - tries).await {
                Tried::Ended(results) => {
                    let given_up = step.len() - results.len();
                    return Some(given_up + self.finish(step, results, take).await);
                }
                Tried::Overtaken => {
                    // A crowd of copies would otherwise go on ending each other's bundles.
                    let share = f64::from(keel_net::entropy().0[0]) / 255.0;
                    sleep(began.elapsed().min(Duration::from_secs(1)).mul_f64(share) * (1 << tries)).await;
                    tries += 1;
                }
                Tried::TooLarge => return None,
                Tried::Unfit(why) => {
                    (self.on_steps)(why);
                    return Some(self.run_in_turns(step, take).await);
                }
            }
        }
    }

    /// Passes on a bundle's results, and replaces the markers that were there already. In the bundle, those would have
    /// made all copies into one folder overtake each other.
    async fn finish(
        &self,
        step: &[Pending<'_, W::Task>],
        results: Vec<(usize, Result<Changes<W::Note>>)>,
        take: &impl Fn(Result<Changes<W::Note>>),
    ) -> usize {
        let mut markers = Vec::new();
        for (at, result) in results {
            let was_there = result.as_ref().is_ok_and(|it| it.iter().all(|(done, _)| done.saved().is_none()));
            if was_there && step[at].job.replaces == Replaces::AnyMarker {
                markers.push(&step[at]);
            } else {
                take(result);
            }
        }
        run_jobs(markers.into_iter().map(|marker| (0, self.run_one(marker, Turn::at_once()))), take).await
    }

    async fn run_in_turns(
        &self,
        jobs: &[Pending<'_, W::Task>],
        take: &impl Fn(Result<Changes<W::Note>>),
    ) -> usize {
        let running = jobs.iter().map(|pending| {
            let is_free = pending.job.place == Place::Free;
            let turn = if is_free { Turn::at_once() } else { self.line.borrow_mut().join() };
            (pending.size_to_send(), self.run_one(pending, turn))
        });
        run_jobs(running, take).await
    }

    async fn run_one(&self, pending: &Pending<'_, W::Task>, mut turn: Turn) -> Result<Changes<W::Note>> {
        let job = pending.job;
        turn.is_one_request = job.is_one_request;
        turn.need = job.need;
        let work = async {
            match &pending.read {
                Some(read) => self.worker.work(&job.task, read, &turn).await,
                None => self.worker.work(&job.task, &self.worker.read(&job.task).await?, &turn).await,
            }
        };
        // A job's state is large, and would be copied at each level that wraps it.
        let result = turn.run(Box::pin(work)).await;
        self.count(pending);
        result
    }

    fn count(&self, pending: &Pending<'_, W::Task>) {
        if !pending.is_counted.replace(true) {
            (self.on_job)();
        }
    }
}

impl<T> Job<T> {
    fn address(&self) -> String {
        self.to.as_ref().map(|to| to.address.to_string()).unwrap_or_default()
    }
}

impl<'a, T> Pending<'a, T> {
    fn of(job: &'a Job<T>) -> Self {
        Self { job, read: None, is_counted: Cell::new(false) }
    }

    fn size_to_send(&self) -> u64 {
        let Some(read) = &self.read else { return self.job.size };
        read.iter().map(Ready::size).filter(|size| *size <= INLINE_BYTES).sum()
    }
}
