//! Keeps a tool that syncs from skipping a file whose bytes a recovery has lost (rule T6).

use keel_proof::{Key, Version};

use super::{Account, Bucket};

/// Tools compare the ETag, the time or the labels, so a lost object shows none of its own. It stays listed, since a sync
/// from Keel could otherwise delete the last copy.
pub const LOST_ETAG: &str = "00000000000000000000000000000000";

impl Account {
    pub async fn lost_among<T>(&self, bucket: Bucket<'_>, doubted: Vec<(T, Key, Version)>) -> Vec<T> {
        self.survivors.lost_among(bucket.user, bucket.recency, doubted).await
    }
}
