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
/// never begun, because the cluster does not answer.
///
/// A job's state takes many kilobytes, so each is made only when its turn comes.
pub async fn run_jobs<T>(
    mut jobs: impl ExactSizeIterator<Item = (u64, impl Future<Output = Result<T>>)>,
    mut take: impl FnMut(Result<T>),
) -> usize {
    let (mut under_way, mut pace) = (FuturesUnordered::new(), Pace::new());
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
        let class = result.as_ref().err().and_then(|error| error.downcast_ref()).map(Error::class);
        pace.end(Instant::now(), size, took, class != Some(Class::Unavailable));
        take(result);
    }
    jobs.len()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn each_job_that_has_begun_is_reported_in_an_outage() {
        let (begun, mut reported) = (Cell::new(0), 0);
        let job = |_| {
            begun.update(|count| count + 1);
            (0, async { Err::<(), _>(Error::Refused(keel_proof::Refusal::Provisional).into()) })
        };
        let given_up = run_jobs((0..1000).map(job), |_| reported += 1).now_or_never().unwrap();
        assert!(given_up > 0);
        assert_eq!((reported, given_up), (begun.get(), 1000 - begun.get()));
    }
}
