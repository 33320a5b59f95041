//! Collects the results of a command that works on many files.

use anyhow::Result;
use futures_util::future::join_all;
use keel::plan::{Done, Report};

use super::consent::Agreed;
use super::exit;
use super::progress::Progress;
use super::show::Line;
use super::user_ctx::UserCtx;

/// Runs plans side by side, with one progress bar.
pub async fn run_plans(user_ctx: &UserCtx, plans: Vec<Agreed>) -> Vec<keel::Result<Report>> {
    let sizes = Vec::from_iter(plans.iter().flat_map(|it| it.plan().steps()).map(|step| step.travels()));
    let progress = Progress::of(sizes.into_iter());
    let runs = join_all(plans.into_iter().map(|plan| plan.run(|| progress.count_one())));
    progress.shown_during(user_ctx, runs).await
}

pub async fn run_plan(user_ctx: &UserCtx, plan: Agreed) -> keel::Result<Report> {
    run_plans(user_ctx, vec![plan]).await.remove(0)
}

/// The results of a command that works in several steps.
pub struct Batch<'a> {
    user_ctx: &'a UserCtx,
    /// The successes since the last summary.
    lines: Vec<Line>,
    /// The successes that need no line.
    more_folders: usize,
    more_files: usize,
    /// The jobs since the last summary that failed, or were never started.
    undone: usize,
    errors: Vec<anyhow::Error>,
}

impl<'a> Batch<'a> {
    pub fn new(user_ctx: &'a UserCtx) -> Self {
        Self { user_ctx, lines: Vec::new(), more_folders: 0, more_files: 0, undone: 0, errors: Vec::new() }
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

    /// Counts a success. Text shows only a count of several files or folders, so it needs only the first one's line.
    pub fn add_done(&mut self, is_of_folder: bool, line: impl FnOnce() -> Line) {
        if self.user_ctx.json || self.lines.iter().all(|line| line.is_of_folder() != is_of_folder) {
            self.lines.push(line());
        } else if is_of_folder {
            self.more_folders += 1;
        } else {
            self.more_files += 1;
        }
    }

    /// Counts what became of a plan. If that could not be recorded, showing it says so.
    pub fn add_report(&mut self, report: Report, line: impl Fn(Done) -> Line) {
        for done in report.done {
            self.add_done(done.step.path.is_empty() || done.step.path.ends_with('/'), || line(done));
        }
        self.undone += report.not_begun.len();
        for failure in report.failed {
            self.undone += failure.steps.len().max(1);
            self.errors.push(failure.error.into());
        }
    }

    /// Keeps an error for the end, without counting it as a file in the summary.
    pub fn add_error(&mut self, error: anyhow::Error) {
        self.errors.push(error);
    }

    /// For jobs that will be tried again.
    pub fn forget_failures(&mut self) {
        self.errors.clear();
        self.undone = 0;
    }

    pub fn errors(&self) -> impl Iterator<Item = &anyhow::Error> {
        self.errors.iter()
    }

    pub fn has_errors(&self) -> bool {
        !self.errors.is_empty()
    }

    /// Shows the lines so far, if they are JSON, so that they need not be kept.
    pub fn show_json(&mut self) {
        if self.user_ctx.json {
            self.errors.extend(self.user_ctx.show(std::mem::take(&mut self.lines)).err());
        }
    }

    /// Shows the results since the last summary. `did` is its verb, as in "copied 3 of 3 files".
    pub fn summarize(&mut self, did: &str) {
        let (mut lines, undone) = (std::mem::take(&mut self.lines), std::mem::take(&mut self.undone));
        if !self.user_ctx.json {
            let (folders, files): (Vec<_>, Vec<_>) = lines.into_iter().partition(Line::is_of_folder);
            let all_folders = folders.len() + std::mem::take(&mut self.more_folders);
            let all_files = files.len() + std::mem::take(&mut self.more_files);
            let summary = |text| vec![Line { text, json: ().into() }];
            lines = match all_files + undone {
                0 if all_folders > 1 => summary(format!("{did} {all_folders} folders")),
                0 => folders,
                1 => files,
                total => summary(format!("{did} {all_files} of {total} files")),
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
