//! Keeps a tool that syncs from skipping a file whose bytes a recovery has lost (rule T6).

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use keel_proof::{Era, Key, ProjectId, Right, Version, VersionNumber};
use quick_cache::sync::Cache;

use crate::{Recency, User};

const REMEMBERED: usize = 100_000;
const CHECKS_AT_ONCE: usize = 256;

/// A read that may be stale needs no quorum. So it waits only this long for one, and then asks for none for a while.
const QUORUM_PATIENCE: Duration = Duration::from_secs(3);
const REST: Duration = Duration::from_secs(10);

/// Finds the files whose bytes are lost, and remembers those whose bytes are not.
#[derive(Clone)]
pub struct Survivors {
    /// The versions whose bytes were there, and the era in which they were.
    proved: Arc<Cache<(Key, VersionNumber, Era), ()>>,
    /// When a project last had no quorum to ask.
    unanswered: Arc<Cache<ProjectId, Instant>>,
}

impl Default for Survivors {
    fn default() -> Self {
        Self { proved: Cache::new(REMEMBERED).into(), unanswered: Cache::new(REMEMBERED).into() }
    }
}

impl User {
    /// Whether a recovery came after this version's bytes were stored.
    pub fn doubts(&self, key: &Key, version: &Version) -> bool {
        self.client().era_at(key).is_ok_and(|era| version.stored_in() < era) && self.earlier().is_none()
    }
}

impl Survivors {
    /// Those of these doubted versions whose bytes a quorum lacks. Only a writer asks: a reader could save none of them
    /// again, and would have to fetch them all.
    pub async fn lost_among<T>(
        &self,
        user: &User,
        recency: Recency,
        mut doubted: Vec<(T, Key, Version)>,
    ) -> Vec<T> {
        let proof = |key: &Key, version: &Version| {
            Some((key.clone(), version.number, user.client().era_at(key).ok()?))
        };
        doubted
            .retain(|(_, key, version)| proof(key, version).is_some_and(|it| self.proved.get(&it).is_none()));
        let Some((_, first, _)) = doubted.first() else { return Vec::new() };
        if !Box::pin(self.can_ask(user, recency, first)).await {
            return Vec::new();
        }
        let if_lost = |(name, key, version): (T, Key, Version)| async move {
            let proved = proof(&key, &version)?;
            if !user.has_bytes(&key, version.number, version.content?).await.ok()? {
                return Some(name);
            }
            self.proved.insert(proved, ());
            None
        };
        let checked: Vec<_> = stream::iter(doubted).map(if_lost).buffered(CHECKS_AT_ONCE).collect().await;
        checked.into_iter().flatten().collect()
    }

    /// Whether the user is a writer, and this read would not be held up by an outage that it could outlast.
    async fn can_ask(&self, user: &User, recency: Recency, key: &Key) -> bool {
        let right = user.right_at(key, Recency::NEVER_BACKWARD).await;
        let is_writer = right.is_ok_and(|right| right >= Some(Right::Write));
        if !is_writer || recency == Recency::Fresh {
            return is_writer;
        }
        if self.unanswered.get(&key.project).is_some_and(|when| when.elapsed() < REST) {
            return false;
        }
        let has_quorum = user.with_patience(QUORUM_PATIENCE).right_at(key, Recency::Fresh).await.is_ok();
        if !has_quorum {
            self.unanswered.insert(key.project, Instant::now());
        }
        has_quorum
    }
}
