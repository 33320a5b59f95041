//! Runs one job for each of many files, many at a time. A job that fails does not stop the others.

use anyhow::Result;

use super::exit;
use super::progress::Progress;
use super::show::Line;
use super::user_ctx::UserCtx;

/// Runs jobs that move no bytes, and reports on them. See [`Batch::run`] and [`Batch::summarize`].
pub async fn run(
    user_ctx: &UserCtx,
    did: &str,
    jobs: impl ExactSizeIterator<Item = impl Future<Output = Result<Line>>>,
) -> Result<()> {
    let mut batch = Batch::new(user_ctx);
    batch.run(vec![0; jobs.len()], jobs).await;
    batch.summarize(did);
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

    /// Runs the jobs. `sizes` has the size of each one's file.
    pub async fn run(
        &mut self,
        sizes: Vec<u64>,
        jobs: impl ExactSizeIterator<Item = impl Future<Output = Result<Line>>>,
    ) {
        let (progress, user_ctx) = (Progress::of(sizes.iter().copied()), self.user_ctx);
        let jobs = keel_sync::run_jobs(sizes.into_iter().zip(jobs), |result| {
            progress.count_one();
            self.add(result);
        });
        self.undone += progress.shown_during(user_ctx, jobs).await;
    }

    /// Counts jobs whose errors are added apart, or that were never started.
    pub fn add_undone(&mut self, jobs: usize) {
        self.undone += jobs;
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

    /// Shows the results since the last summary. `did` is its verb, as in "copied 3 of 3 files".
    pub fn summarize(&mut self, did: &str) {
        let (mut lines, undone) = (std::mem::take(&mut self.lines), std::mem::take(&mut self.undone));
        if !self.user_ctx.json {
            let (folders, files): (Vec<_>, Vec<_>) = lines.into_iter().partition(Line::is_of_folder);
            let summary = |text| vec![Line { text, json: ().into() }];
            lines = match files.len() + undone {
                0 if folders.len() > 1 => summary(format!("{did} {} folders", folders.len())),
                0 => folders,
                1 => files,
                total => summary(format!("{did} {} of {total} files", files.len())),
            };
        }
        self.errors.extend(self.user_ctx.show(lines).err());
    }

    /// Shows every error. The exit code is that of the gravest.
    pub fn finish(mut self) -> Result<()> {
        self.errors.sort_by_key(exit::gravity);
        let Some(last) = self.errors.pop() else { return Ok(()) };
        self.errors.iter().for_each(|error| exit::warn(error, self.user_ctx.json));
        Err(last)
    }
}
