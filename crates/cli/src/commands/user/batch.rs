//! Runs one job for each of many files, many at a time. One that fails does not stop the others.

use anyhow::Result;
use futures_util::{StreamExt, stream};
use keel_client::{Class, Error};
use tokio::sync::Semaphore;

use super::desk::Desk;
use super::exit;
use super::progress::Progress;
use super::show::Line;

/// A save takes a wide-area round trip or two, so the rate is set by how many are in flight.
const AT_ONCE: usize = 1024;
/// The content in flight, in KiB. A large file streams, and counts as half of it.
const BUDGET: u32 = 32 * 1024;
/// With this many requests unanswered the cluster is out of reach, and the rest would only time out too.
const MOST_UNANSWERED: usize = 64;

/// Each job comes with its file's size. `did` is for the summary, as in "copied 3 files".
pub async fn run(desk: &Desk, did: &str, jobs: Vec<(u64, impl Future<Output = Result<Line>>)>) -> Result<()> {
    let (total, budget) = (jobs.len(), &Semaphore::new(BUDGET as usize));
    let within_budget = |(size, job): (u64, _)| async move {
        let _room = budget.acquire_many((size / 1024).min(u64::from(BUDGET / 2)) as u32).await?;
        job.await
    };
    let progress = Progress::of(jobs.iter().map(|(size, _)| *size));
    let mut bar = Box::pin(progress.draw(desk));
    let mut results = stream::iter(jobs).map(within_budget).buffer_unordered(AT_ONCE);
    let (mut lines, mut errors, mut unanswered) = (Vec::new(), Vec::new(), 0);
    while unanswered < MOST_UNANSWERED
        && let Some(result) =
            tokio::select! { result = results.next() => result, never = &mut bar => match never {} }
    {
        progress.count_one();
        match result {
            Ok(line) => lines.push(line),
            Err(error) => {
                unanswered += usize::from(error.downcast_ref().map(Error::class) == Some(Class::Unavailable));
                errors.push(error);
            }
        }
    }
    drop(bar);
    let done = lines.len();
    if total > 1 && !desk.json {
        lines = vec![Line { text: format!("{did} {done} of {total} files"), json: ().into() }];
    }
    desk.show(lines)?;
    let Some(last) = errors.pop() else { return Ok(()) };
    errors.iter().for_each(|error| exit::warn(error, desk.json));
    Err(last)
}
