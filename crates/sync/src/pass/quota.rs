//! Tells before a step is uploaded that its project has no room for it.

use futures_util::{StreamExt, stream};
use keel_client::{Pick, Recency};

use super::{Job, Pass, Pending, Replaces, Worker};
use crate::Remote;
use crate::turns::Need;

/// A step of up to this size does not wait to learn its quota.
const UNCHECKED_BYTES: u64 = 8 << 20;

const STATS_AT_ONCE: usize = 64;

impl<W: Worker> Pass<'_, W> {
    /// The largest job of a step that cannot fit. ⚠ Each file alone may fit, and to upload them all would take long, and use up
    /// what the servers let a writer leave unsaved (rule X4).
    pub(super) async fn job_over_quota(&self, step: &[Pending<'_, W::Task>]) -> Option<usize> {
        let is_sure = |job: &Job<W::Task>| job.size != u64::MAX && job.need != Need::UnlessThere;
        let jobs = step.iter().map(|it| it.job).enumerate().filter(|(_, job)| is_sure(job));
        let (largest, job) = jobs.clone().max_by_key(|(_, job)| job.size)?;
        let key = job.to.as_ref()?.key();
        let all = jobs.clone().map(|(_, job)| job.size).fold(0, u64::saturating_add);
        if all <= UNCHECKED_BYTES || !self.user.may_be_over_quota(&key, all).await {
            return None;
        }
        let sizes = stream::iter(jobs).map(|(_, job)| self.new_bytes_of(job)).buffer_unordered(STATS_AT_ONCE);
        let new = sizes.fold(0, async |sum: u64, size| sum.saturating_add(size)).await;
        self.user.is_over_quota(&key, new, all).await.then_some(largest)
    }

    /// The least that a job adds to a project which keeps its versions. A file that has grown counts only by its new end.
    async fn new_bytes_of(&self, job: &Job<W::Task>) -> u64 {
        let Some(to) = job.to.as_ref().filter(|_| job.replaces == Replaces::Bytes && job.size > 0) else {
            return job.size;
        };
        let Ok(latest) = self.user.stat(&to.key(), Pick::Latest, Recency::Fresh).await else { return 0 };
        job.size.saturating_sub(latest.value.map_or(0, |version| version.size()))
    }

    pub(super) async fn replaces_a_file(&self, jobs: &[Pending<'_, W::Task>]) -> bool {
        let replacing = jobs.iter().filter(|it| it.job.replaces == Replaces::Bytes);
        let keys = replacing.flat_map(|it| &it.job.to).map(Remote::key);
        let looks = stream::iter(Vec::from_iter(keys)).map(async |key| {
            let latest = self.user.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await;
            latest.is_ok_and(|latest| latest.value.is_some_and(|version| version.content.is_some()))
        });
        looks.buffer_unordered(STATS_AT_ONCE).any(async |is_live| is_live).await
    }
}
