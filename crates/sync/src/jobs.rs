//! Runs one job for each of many files, many at a time. A job that fails does not stop the others.

use anyhow::Result;
use keel_client::Error;

/// Runs the jobs, each of which comes with its file's size, and passes each result to `take`. Returns how many were
/// never begun, because the cluster does not answer.
pub async fn run_jobs<T>(
    mut jobs: impl ExactSizeIterator<Item = (u64, impl Future<Output = Result<T>>)>,
    mut take: impl FnMut(Result<T>),
) -> usize {
    keel::raw::run_jobs(&mut jobs, |result| {
        let class = result.as_ref().err().and_then(keel_cause).map(Error::class);
        take(result);
        class
    })
    .await;
    jobs.len()
}

/// The client's error behind this one, if there is one.
pub fn keel_cause(error: &anyhow::Error) -> Option<&Error> {
    error.downcast_ref().or(error.downcast_ref().map(keel::Error::as_raw))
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
