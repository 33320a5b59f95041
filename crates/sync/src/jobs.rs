//! Runs one job for each of many files, many at a time. A job that fails does not stop the others.

use std::time::Instant;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keel_client::{Class, Error};

use crate::pace::Pace;

/// A save takes a wide-area round trip or two, so the rate is set by how many are in flight.
const AT_ONCE: usize = 1024;

/// Runs the jobs, each of which comes with its file's size, and passes each result to `take`. Returns how many were
/// given up because the cluster does not answer.
///
/// A job's state takes many kilobytes, so each is made only when its turn comes.
pub async fn run_jobs<T>(
    mut jobs: impl ExactSizeIterator<Item = (u64, impl Future<Output = Result<T>>)>,
    mut take: impl FnMut(Result<T>),
) -> usize {
    let (mut under_way, mut pace) = (FuturesUnordered::new(), Pace::new());
    while !pace.is_hopeless() {
        while under_way.len() < AT_ONCE
            && pace.has_room()
            && let Some((size, job)) = jobs.next()
        {
            let began = Instant::now();
            pace.begin(size);
            under_way.push(async move { (job.await, size, began.elapsed()) });
        }
        let Some((result, size, took)) = under_way.next().await else { break };
        let class = result.as_ref().err().and_then(|error| error.downcast_ref()).map(Error::class);
        pace.end(Instant::now(), size, took, class != Some(Class::Unavailable));
        take(result);
    }
    jobs.len() + under_way.len()
}
