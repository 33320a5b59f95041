//! ⚠ All that one *pass* saves appears in Keel at once, or not at all. So no marker arrives without its output, and nobody
//! needs to know which came first. A pass is a sync, a copy of a folder, or a round of a watch.
//!
//! It is sent as a bundle (rule U5), or as several if it is large. Where no bundle can be, its jobs take [turns](crate::turns).

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use keel_client::{Bundle, Certified, Class, Error, Pick, Recency, User};
use keel_proof::{Outcome, Refusal, RequestId};
use tokio::sync::watch::Sender;
use tokio::time::sleep;

use crate::order::Place;
use crate::turns::{Line, Need, Staging, Turn, Waits};
use crate::{Done, Remote, keel_cause, run_jobs};

/// The most jobs in one bundle. Every project of the ring waits while it is published.
pub const BUNDLED: usize = 10_000;

/// How often a bundle is staged before the pass fails, if others' writes keep ending it.
const TRIES: u32 = 7;

const STATS_AT_ONCE: usize = 64;

pub struct Job<T> {
    pub place: Place,
    pub size: u64,
    /// Where it saves, unless it is a download.
    pub to: Option<Remote>,
    /// Whether it may replace a file's bytes.
    pub may_replace: bool,
    pub is_one_request: bool,
    pub need: Need,
    pub task: T,
}

/// What a job has done with each name, and what is to be noted of that once it has taken effect.
pub type Changes<Note> = Vec<(Done, Note)>;

pub trait Worker {
    type Task;
    type Note;

    /// It may be called again for a task, if that has had no effect.
    async fn work(&self, task: &Self::Task, turn: &Turn) -> Result<Changes<Self::Note>>;

    /// Called before each request that would make all of these jobs' changes.
    async fn note_request(&self, jobs: &[Job<Self::Task>], request: RequestId) -> Result<(), Error>;
}

pub struct Pass<'a, W> {
    pub user: &'a User,
    pub worker: &'a W,
    pub line: &'a RefCell<Line>,
    /// Called once for each job, when its bytes have moved.
    pub on_job: &'a dyn Fn(),
}

/// What came of one try at a bundle.
enum Tried<Note> {
    /// With one result for each job that has begun.
    Ended(Vec<Result<Changes<Note>>>),
    Overtaken,
    TooLarge,
    /// Its jobs must take turns.
    Unfit,
}

impl<W: Worker> Pass<'_, W> {
    /// `jobs` are in the order of their places, and `take` gets each one's result. Returns how many were never begun.
    pub async fn run(&self, jobs: &[Job<W::Task>], take: impl FnMut(Result<Changes<W::Note>>)) -> usize {
        let take = RefCell::new(take);
        let take = |result| take.borrow_mut()(result);
        let (free, placed) = jobs.split_at(jobs.partition_point(|job| job.place == Place::Free));
        let none = Cell::new(0);
        let given_up = tokio::join!(self.run_in_turns(free, &none, &take), self.run_placed(placed, &take));
        given_up.0 + given_up.1
    }

    async fn run_placed(&self, mut jobs: &[Job<W::Task>], take: &impl Fn(Result<Changes<W::Note>>)) -> usize {
        let is_upload = jobs.first().is_some_and(|job| job.to.is_some());
        let mut most = if is_upload { BUNDLED } else { usize::MAX };
        let mut tries = 0;
        // The jobs that have been counted, and are run again.
        let repeats = Cell::new(0);
        while !jobs.is_empty() {
            let (part, later) = jobs.split_at(most.min(jobs.len()));
            let began = Instant::now();
            let given_up = match Box::pin(self.try_bundle(part, &repeats, TRIES - tries)).await {
                Tried::Ended(results) => {
                    let given_up = part.len() - results.len();
                    results.into_iter().for_each(take);
                    given_up
                }
                Tried::Overtaken => {
                    // A crowd of copies would otherwise go on ending each other's bundles.
                    let share = f64::from(keel_net::entropy().0[0]) / 255.0;
                    sleep(began.elapsed().min(Duration::from_secs(1)).mul_f64(share) * (1 << tries)).await;
                    tries += 1;
                    continue;
                }
                Tried::TooLarge => {
                    most = part.len() / 2;
                    continue;
                }
                Tried::Unfit => self.run_in_turns(part, &repeats, take).await,
            };
            if given_up > 0 {
                self.line.borrow_mut().stop();
                return given_up + later.len();
            }
            (jobs, tries) = (later, 0);
        }
        0
    }

    async fn run_in_turns(
        &self,
        jobs: &[Job<W::Task>],
        repeats: &Cell<usize>,
        take: &impl Fn(Result<Changes<W::Note>>),
    ) -> usize {
        let running = jobs.iter().map(|job| {
            let turn = if job.place == Place::Free { Turn::at_once() } else { self.line.borrow_mut().join() };
            (job.size, self.run_one(job, turn, repeats))
        });
        run_jobs(running, take).await
    }

    async fn run_one(
        &self,
        job: &Job<W::Task>,
        mut turn: Turn,
        repeats: &Cell<usize>,
    ) -> Result<Changes<W::Note>> {
        (turn.is_one_request, turn.need) = (job.is_one_request, job.need);
        // A job's state is large, and would be copied at each level that wraps it.
        let result = turn.run(Box::pin(self.worker.work(&job.task, &turn))).await;
        match repeats.get() {
            0 => (self.on_job)(),
            left => repeats.set(left - 1),
        }
        result
    }

    async fn try_bundle(
        &self,
        jobs: &[Job<W::Task>],
        repeats: &Cell<usize>,
        tries_left: u32,
    ) -> Tried<W::Note> {
        let folder = folder_of(jobs).filter(|_| jobs.len() > 1 && !self.line.borrow().is_stopped());
        let Some((bundle, folder)) = folder.and_then(|it| self.user.bundle(&it.key()).zip(Some(it))) else {
            return Tried::Unfit;
        };
        let staging = Staging::of(&bundle);
        let (mut results, early) = self.stage(&bundle, &staging, jobs, repeats).await;
        let is_stopped = *staging.is_stopped.borrow() || results.len() < jobs.len();
        let staged = results.iter().flatten().flatten().filter(|(done, _)| done.saved().is_some()).count();
        let published = match early {
            Some(Ok(outcome)) => Some(Ok(outcome)),
            Some(Err(error)) if error.class() == Class::Unavailable => Some(Err(error)),
            _ if is_stopped => None,
            _ if staged == 0 => return Tried::Ended(results),
            _ => Some(self.publish(&bundle, jobs, staged).await),
        };
        let failure = match published {
            Some(Ok(outcome)) => {
                let saves = results.iter_mut().flatten().flatten().filter_map(|(done, _)| done.saved_mut());
                saves.for_each(|saved| saved.certificate = (*outcome.certificate).clone());
                return Tried::Ended(results);
            }
            Some(Err(error)) => Err::<(), _>(error).with_context(|| folder.address.to_string()).err(),
            None => None,
        };
        let errors = || results.iter().filter_map(|result| result.as_ref().err()).chain(&failure);
        let is_cut_off = errors().filter_map(keel_cause).any(|error| error.class() == Class::Unavailable);
        if staged > 0 && !is_cut_off {
            // It ends by itself otherwise.
            _ = bundle.abandon().await;
        }
        let other_way = match errors().find_map(refusal_of_a_bundle).filter(|_| !is_cut_off) {
            Some(Refusal::Overtaken | Refusal::Outdated) if tries_left > 1 => Some(Tried::Overtaken),
            Some(Refusal::TooMuchToPublish) => Some(Tried::TooLarge),
            Some(Refusal::SpansRings) => Some(Tried::Unfit),
            // What is staged counts in full, beside all that it will replace.
            Some(Refusal::Quota) if self.replaces_a_file(jobs).await => Some(Tried::Unfit),
            _ => None,
        };
        if let Some(other_way) = other_way {
            repeats.update(|repeats| repeats + results.len());
            return other_way;
        }
        self.line.borrow_mut().stop();
        results.iter_mut().filter(|result| result.is_ok()).for_each(|result| *result = Err(Waits.into()));
        if let Some((first, failure)) = results.first_mut().zip(failure) {
            *first = Err(failure);
        }
        Tried::Ended(results)
    }

    async fn replaces_a_file(&self, jobs: &[Job<W::Task>]) -> bool {
        let keys = jobs.iter().filter(|job| job.may_replace).flat_map(|job| &job.to).map(Remote::key);
        let looks = stream::iter(Vec::from_iter(keys)).map(async |key| {
            let latest = self.user.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await;
            latest.is_ok_and(|latest| latest.value.is_some_and(|version| version.content.is_some()))
        });
        looks.buffer_unordered(STATS_AT_ONCE).any(async |is_live| is_live).await
    }

    /// Stages each job. Once all have sent their requests, it also asks for the bundle to be published, which saves a round
    /// trip. ⚠ The ring does that only if it has staged every one.
    async fn stage(
        &self,
        bundle: &Bundle,
        staging: &Arc<Staging>,
        jobs: &[Job<W::Task>],
        repeats: &Cell<usize>,
    ) -> (Vec<Result<Changes<W::Note>>>, Option<Result<Certified<Outcome>, Error>>) {
        let has_ended = Sender::new(false);
        let mut results = Vec::new();
        let stage_all = async {
            let running = jobs.iter().map(|job| {
                (job.size, self.run_one(job, self.line.borrow_mut().join_bundle(staging), repeats))
            });
            run_jobs(running, |result| results.push(result)).await;
            has_ended.send_replace(true);
        };
        let publish_early = async {
            // A project's top has no marker.
            let changes =
                jobs.iter().flat_map(|job| &job.to).filter(|to| !to.address.path.is_empty()).count();
            let (mut sent, mut has_ended) = (staging.sent.subscribe(), has_ended.subscribe());
            tokio::select! {
                biased;
                _ = has_ended.wait_for(|has| *has) => return None,
                _ = sent.wait_for(|sent| *sent == changes), if jobs.iter().all(|job| job.is_one_request) => {}
            }
            Some(self.publish(bundle, jobs, changes).await)
        };
        let ((), early) = tokio::join!(stage_all, publish_early);
        (results, early)
    }

    async fn publish(
        &self,
        bundle: &Bundle,
        jobs: &[Job<W::Task>],
        changes: usize,
    ) -> Result<Certified<Outcome>, Error> {
        let update = bundle.prepare(changes as u32)?;
        self.worker.note_request(jobs, update.request_key().id).await?;
        let outcome = self.user.submit(&update).await?;
        outcome.saved().map(|_| outcome)
    }
}

/// The deepest folder in Keel that holds all that these jobs save.
fn folder_of<T>(jobs: &[Job<T>]) -> Option<Remote> {
    let first = jobs.first()?.to.as_ref()?;
    let mut folder = &*first.address.path;
    for job in jobs {
        let path = &job.to.as_ref()?.address.path;
        while !path.starts_with(folder) || !(folder.is_empty() || folder.ends_with('/')) {
            folder =
                &folder[..folder.strip_suffix('/').unwrap_or(folder).rfind('/').map_or(0, |slash| slash + 1)];
        }
    }
    Some(Remote { address: first.address.with_path(folder), ..*first })
}

/// `None` unless the error may have come only of sending the jobs as one bundle.
fn refusal_of_a_bundle(error: &anyhow::Error) -> Option<Refusal> {
    use Refusal::*;
    match keel_cause(error)? {
        Error::Refused(refusal @ (Overtaken | Outdated | TooMuchToPublish | SpansRings | Quota)) => {
            Some(*refusal)
        }
        _ => None,
    }
}
