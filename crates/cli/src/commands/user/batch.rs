//! Runs one job for each of many files, many at a time. A job that fails does not stop the others.

use std::time::Instant;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keel_client::{Class, Error};

use super::exit;
use super::pace::Pace;
use super::progress::Progress;
use super::show::Line;
use super::user_ctx::UserCtx;

/// A save takes a wide-area round trip or two, so the rate is set by how many are in flight.
const AT_ONCE: usize = 1024;

/// Runs the jobs and reports on them. See [`Batch::run`] and [`Batch::summarize`].
pub async fn run(
    user_ctx: &UserCtx,
    did: &str,
    jobs: Vec<(u64, impl Future<Output = Result<Line>>)>,
) -> Result<()> {
    let mut batch = Batch::new(user_ctx);
    batch.run(jobs).await;
    batch.summarize(did)?;
    batch.finish()
}

/// The results of a command that works in several steps.
pub struct Batch<'a> {
    user_ctx: &'a UserCtx,
    /// The successes since the last summary.
    lines: Vec<Line>,
    /// The jobs since the last summary that failed, or were never started.
    undone: usize,
    errors: Vec<anyhow::Error>,
}

impl<'a> Batch<'a> {
    pub fn new(user_ctx: &'a UserCtx) -> Self {
        Self { user_ctx, lines: Vec::new(), undone: 0, errors: Vec::new() }
    }

    /// Runs the jobs. Each comes with its file's size.
    pub async fn run(&mut self, jobs: Vec<(u64, impl Future<Output = Result<Line>>)>) {
        let progress = Progress::of(jobs.iter().map(|(size, _)| *size));
        let mut bar = Box::pin(progress.draw(self.user_ctx));
        let (mut jobs, mut under_way, mut pace) = (jobs.into_iter(), FuturesUnordered::new(), Pace::new());
        while !pace.is_hopeless() {
            while under_way.len() < AT_ONCE
                && pace.has_room()
                && let Some((size, job)) = jobs.next()
            {
                let began = Instant::now();
                pace.begin(size);
                under_way.push(async move { (job.await, size, began.elapsed()) });
            }
            let next = tokio::select! { next = under_way.next() => next, never = &mut bar => match never {} };
            let Some((result, size, took)) = next else { break };
            progress.count_one();
            let class = result.as_ref().err().and_then(|error| error.downcast_ref()).map(Error::class);
            pace.end(Instant::now(), size, took, class != Some(Class::Unavailable));
            self.add(result);
        }
        self.undone += jobs.len() + under_way.len();
    }

    /// Counts the result of a job that was done elsewhere.
    pub fn add(&mut self, result: Result<Line>) {
        match result {
            Ok(line) => self.lines.push(line),
            Err(error) => {
                self.undone += 1;
                self.errors.push(error);
            }
        }
    }

    /// Counts one error that leaves this many files undone.
    pub fn add_error_for(&mut self, error: anyhow::Error, files: usize) {
        self.undone += files;
        self.errors.push(error);
    }

    /// Keeps an error for the end, without counting it as a file in the summary.
    pub fn add_error(&mut self, error: anyhow::Error) {
        self.errors.push(error);
    }

    pub fn has_errors(&self) -> bool {
        !self.errors.is_empty()
    }

    /// Whether anything has failed, other than by a conflict.
    pub fn has_failed(&self) -> bool {
        !self.errors.iter().all(exit::is_conflict)
    }

    /// Shows the results since the last summary. `did` is its verb, as in "copied 3 of 3 files".
    pub fn summarize(&mut self, did: &str) -> Result<()> {
        let (lines, undone) = (std::mem::take(&mut self.lines), std::mem::take(&mut self.undone));
        if self.user_ctx.json {
            return self.user_ctx.show(lines);
        }
        let (folders, files): (Vec<_>, Vec<_>) = lines.into_iter().partition(Line::is_of_folder);
        let summary = |text| vec![Line { text, json: ().into() }];
        self.user_ctx.show(match files.len() + undone {
            0 if folders.len() > 1 => summary(format!("{did} {} folders", folders.len())),
            0 => folders,
            1 => files,
            total => summary(format!("{did} {} of {total} files", files.len())),
        })
    }

    /// Shows every error. The exit code is that of a conflict only if nothing else went wrong.
    pub fn finish(mut self) -> Result<()> {
        self.errors.sort_by_key(|error| !exit::is_conflict(error));
        let Some(last) = self.errors.pop() else { return Ok(()) };
        self.errors.iter().for_each(|error| exit::warn(error, self.user_ctx.json));
        Err(last)
    }
}
