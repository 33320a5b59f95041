//! Rule Q6: one fresh round covers all the later reads of a command or a job.

use std::collections::BTreeSet;
use std::sync::Arc;

use keel_proof::{Key, KeyRange, ProjectId, Query};
use parking_lot::Mutex;

use super::User;
use crate::Recency;

/// A moment in this process, with the ranges that a read which began after it has shown fresh. The user's floor is at
/// or past each of those answers, so any later answer in such a range has every save from before that moment.
#[derive(Default)]
pub(super) struct Start {
    ranges: Mutex<Vec<KeyRange>>,
    /// The projects for which [`User::begin_fresh_round`] has been called.
    begun: Mutex<BTreeSet<ProjectId>>,
}

impl Start {
    /// Whether this query is only for showing files, what the project keeps of them, or the right to see them.
    pub fn applies_to(query: &Query) -> bool {
        use Query::{History, Latest, Ledger, List, ListAt, Right, Version};
        matches!(
            query,
            Latest(_) | Version(..) | History { .. } | List { .. } | ListAt { .. } | Right(..) | Ledger(_)
        )
    }

    pub fn covers(&self, key: &Key) -> bool {
        self.ranges.lock().iter().any(|range| range.contains(key))
    }

    pub fn cover(&self, range: &KeyRange) {
        let mut ranges = self.ranges.lock();
        if !ranges.contains(range) {
            ranges.push(range.clone());
        }
    }
}

impl User {
    /// The same user, whose fresh reads of files need only reflect what was saved before this call. After the first such
    /// read of a ring, the others are answered at the user's own site. Use it for what is shown, and never to find out
    /// whether something has changed since.
    pub fn since_now(&self) -> Self {
        Self { start: Some(Arc::default()), ..self.clone() }
    }

    /// Begins the one fresh round of a project's first ring, if this user has a start. A job that saves before it reads
    /// then does not wait for that round.
    pub fn begin_fresh_round(&self, project: ProjectId) {
        if self.start.as_ref().is_some_and(|start| start.begun.lock().insert(project)) {
            let user = self.clone();
            // If it fails, the first read makes the round.
            tokio::spawn(async move { user.right(project, Recency::Fresh).await });
        }
    }

    /// What a read of this key needs, in order to be as recent as asked.
    pub(super) fn recency_for(&self, key: &Key, asked: Recency) -> Recency {
        let is_covered = asked == Recency::Fresh && self.start.as_ref().is_some_and(|it| it.covers(key));
        if is_covered { Recency::NEVER_BACKWARD } else { asked }
    }
}
