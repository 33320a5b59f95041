//! Keeps a tool that syncs from skipping a file whose bytes a recovery has lost (rule T6).

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use keel_client::Recency;
use keel_proof::{Era, Key, Right, Version, VersionNumber};

use super::{Account, Bucket};

/// Tools compare the ETag, the time or the labels, so a lost object shows none of its own. It stays listed, since a sync
/// from Keel could otherwise delete the last copy.
pub const LOST_ETAG: &str = "00000000000000000000000000000000";

const REMEMBERED: usize = 100_000;
const CHECKS_AT_ONCE: usize = 256;

/// The versions whose bytes were there, and the era in which they were.
#[derive(Clone)]
pub(super) struct Survivors(Arc<quick_cache::sync::Cache<(Key, VersionNumber, Era), ()>>);

impl Default for Survivors {
    fn default() -> Self {
        Self(Arc::new(quick_cache::sync::Cache::new(REMEMBERED)))
    }
}

impl Bucket<'_> {
    /// Whether a recovery came after this version's bytes were stored, and this read may wait for a quorum.
    pub fn doubts(&self, key: &Key, version: &Version) -> bool {
        self.user.client().era_at(key).is_ok_and(|era| version.stored_in() < era)
            && self.user.earlier().is_none()
            && self.recency == Recency::Fresh
    }
}

impl Account {
    /// Those of these doubted versions whose bytes a quorum lacks. Only a writer asks: a reader could save none of them
    /// again, and would have to fetch them all.
    pub async fn lost_among<T>(&self, bucket: Bucket<'_>, doubted: Vec<(T, Key, Version)>) -> Vec<T> {
        let Some((_, first, _)) = doubted.first() else { return Vec::new() };
        let right = bucket.user.right_at(first, Recency::NEVER_BACKWARD);
        if !Box::pin(right).await.is_ok_and(|right| right >= Some(Right::Write)) {
            return Vec::new();
        }
        let if_lost = |(name, key, version): (T, Key, Version)| async move {
            let proved = (key.clone(), version.number, bucket.user.client().era_at(&key).ok()?);
            if self.survivors.0.get(&proved).is_none() {
                if !bucket.user.has_bytes(&key, version.number, version.content?).await.ok()? {
                    return Some(name);
                }
                self.survivors.0.insert(proved, ());
            }
            None
        };
        let checked: Vec<_> = stream::iter(doubted).map(if_lost).buffered(CHECKS_AT_ONCE).collect().await;
        checked.into_iter().flatten().collect()
    }
}
