//! The steps of a plan, and what became of each.

use keel_proof::VersionNumber;

use crate::raw::run_jobs;
use crate::{Error, Result, Saved};

/// What a plan does to one file, link or folder's marker.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Step {
    /// The path that gets a version, or loses one.
    pub path: String,
    /// What is done there.
    pub action: Action,
    /// The size of the file, or 0 if the plan has not looked it up.
    pub size: u64,
}

/// See [`Step`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// The file is deleted.
    Delete,
    /// This old version is erased for good.
    Erase(VersionNumber),
    /// This old version is saved again.
    Restore(VersionNumber),
    /// The file at this path is moved here, in one request.
    Move(String),
    /// The file at this path in the source is copied here, and then deleted. Its ring or its project is another.
    CopyAndDelete(String),
}

/// What became of a plan. To go on with what is not done, plan the same change again.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct Report {
    /// The steps that have applied.
    pub done: Vec<Done>,
    /// The steps that failed, and the files for which none could be planned. A step whose error has a
    /// [ticket](Error::ticket) may yet apply.
    pub failed: Vec<Failure>,
    /// The steps that were never begun, after a failure or in an outage.
    pub not_begun: Vec<Step>,
    /// The deletes that were held back, since they are safe only once every other step is done.
    pub held: Vec<Step>,
    /// Why the profile could not record all this, if it could not. What is done stands.
    pub unrecorded: Option<Error>,
}

/// A step that has applied.
#[derive(Debug)]
#[non_exhaustive]
pub struct Done {
    /// The step.
    pub step: Step,
    /// The version that it made. There is none for an erasure, or for a folder that someone else has just made.
    pub saved: Option<Saved>,
}

/// One error, and the steps that it has stopped. There are none if it left a file out of the plan.
#[derive(Debug)]
#[non_exhaustive]
pub struct Failure {
    /// The error, which names the file.
    pub error: Error,
    /// The steps. One request can move many files.
    pub steps: Vec<Step>,
}

impl Step {
    pub(super) fn new(path: &str, action: Action, size: u64) -> Self {
        Self { path: path.into(), action, size }
    }

    /// The bytes that may have to travel.
    pub fn travels(&self) -> u64 {
        if matches!(self.action, Action::Restore(_) | Action::CopyAndDelete(_)) { self.size } else { 0 }
    }
}

impl Report {
    /// Takes out the part of the report that is about deletes.
    pub fn take_deletes(&mut self) -> Self {
        let is_delete = |step: &Step| step.action == Action::Delete;
        Self {
            done: self.done.extract_if(.., |done| is_delete(&done.step)).collect(),
            failed: self.failed.extract_if(.., |failure| failure.steps.iter().any(is_delete)).collect(),
            not_begun: self.not_begun.extract_if(.., |step| is_delete(step)).collect(),
            held: std::mem::take(&mut self.held),
            unrecorded: None,
        }
    }

    /// The steps that are done, or the first error.
    pub fn into_result(self) -> Result<Vec<Done>> {
        match self.failed.into_iter().map(|failure| failure.error).chain(self.unrecorded).next() {
            Some(error) => Err(error),
            None => Ok(self.done),
        }
    }

    pub(super) fn leaving_out(errors: Vec<Error>) -> Self {
        let failed = errors.into_iter().map(|error| Failure { error, steps: Vec::new() }).collect();
        Self { failed, ..Self::default() }
    }

    pub(super) fn has_failed(&self) -> bool {
        !self.failed.is_empty()
    }

    pub(super) fn add(&mut self, step: Step, result: Result<Option<Saved>>) {
        match result {
            Ok(saved) => self.done.push(Done { step, saved }),
            Err(error) => self.failed.push(Failure { error, steps: vec![step] }),
        }
    }

    /// Runs a job for each item, many at a time. `count_one` is called as each ends.
    pub(super) async fn run<Item, Job: Future<Output = Result<Option<Saved>>>>(
        &mut self,
        items: Vec<Item>,
        step_of: fn(&Item) -> Step,
        job_of: impl Fn(Item) -> Job,
        count_one: &impl Fn(),
    ) {
        let mut items = items.into_iter();
        let mut jobs = items.by_ref().map(|item| {
            let step = step_of(&item);
            let job = job_of(item);
            (step.travels(), async move { (step, job.await) })
        });
        run_jobs(&mut jobs, |(step, result)| {
            let class = result.as_ref().err().map(|error| error.as_raw().class());
            count_one();
            self.add(step, result);
            class
        })
        .await;
        self.not_begun.extend(items.map(|item| step_of(&item)));
    }
}
