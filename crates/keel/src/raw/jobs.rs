//! Runs one job for each of many files, many at a time. A job that fails does not stop the others.

use std::time::Instant;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keel_client::Class;

use super::pace::Pace;

/// A save takes a wide-area round trip or two, so the rate is set by how many are in flight.
const AT_ONCE: usize = 1024;

/// Runs the jobs, each of which comes with its file's size. `take` gets each result, and returns the class of its error,
/// if it has one. Once the cluster has stopped answering, the rest are left in `jobs`.
///
/// A job's state takes many kilobytes, so each is made only when its turn comes.
pub async fn run_jobs<Job: Future>(
    jobs: &mut impl Iterator<Item = (u64, Job)>,
    mut take: impl FnMut(Job::Output) -> Option<Class>,
) {
    let mut under_way = FuturesUnordered::new();
    let mut pace = Pace::new();
    // ⚠ A job that has begun may have sent its update, so it is always awaited and reported.
    loop {
        while under_way.len() < AT_ONCE
            && !pace.is_hopeless()
            && pace.has_room()
            && let Some((size, job)) = jobs.next()
        {
            let began = Instant::now();
            pace.begin(size);
            under_way.push(async move { (job.await, size, began.elapsed()) });
        }
        let Some((result, size, took)) = under_way.next().await else { break };
        let was_answered = take(result) != Some(Class::Unavailable);
        pace.end(Instant::now(), size, took, was_answered);
    }
}
