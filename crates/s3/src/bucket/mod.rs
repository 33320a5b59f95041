//! A project, seen as a bucket.
//!
//! An object is a file, and all that S3 knows about it is in its version's metadata. What S3 knows about
//! the bucket is in hidden files of the project. So all of it is certified, and the same at every gateway.

mod commit;
mod conditions;
mod erase;
mod labels;
mod listing;
mod stack;
mod uploads;
mod versioning;

use std::sync::Arc;

use keel_client::{Keeper, Prepared, Recency, User};
use keel_proof::limits::HIDDEN;
use keel_proof::{Hash, Key, ProjectId, Right};
use quick_cache::sync::Cache;

use crate::failure::{Result, fail};
pub use commit::{Attempt, Change, Written};
pub use conditions::{Conditions, Verdict};
pub use labels::{Labels, STANDARD_HEADERS};
pub use listing::Listing;
pub use stack::{Object, VersionId};
pub use uploads::{Part, Upload};
pub use versioning::{Timeline, Versioning};

const KNOWN_BUCKETS: usize = 4096;

/// Each may hold a chunk.
const WRITES_IN_DOUBT: usize = 256;

/// One user of the gateway. What is remembered for one is never shown to another.
pub struct Account {
    pub user: User,
    pub recency: Recency,
    keeper: Arc<Keeper>,
    timelines: Cache<ProjectId, Arc<Timeline>>,
    /// Writes that were sent and have no outcome yet, by their [`Attempt`]'s token.
    in_doubt: Cache<Hash, Prepared>,
}

#[derive(Clone, Copy)]
pub struct Bucket<'a> {
    account: &'a Account,
    pub user: &'a User,
    pub project: ProjectId,
    /// What the request's first read asks for. That raises the user's floor, so later ones take any age.
    pub recency: Recency,
}

impl Account {
    pub fn new(user: User, keeper: Arc<Keeper>, recency: Recency) -> Self {
        Self {
            user,
            recency,
            keeper,
            timelines: Cache::new(KNOWN_BUCKETS),
            in_doubt: Cache::new(WRITES_IN_DOUBT),
        }
    }

    /// ⚠ A request starts from all that the user's profile has seen, and adds to that before it is answered.
    pub async fn serve<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.keeper.recall()?;
        let answer = request.await;
        self.keeper.remember().await?;
        answer
    }

    pub async fn bucket(&self, name: &str) -> Result<Bucket<'_>> {
        let project = self.user.client().project(name).await?.id;
        Ok(Bucket { account: self, user: &self.user, project, recency: self.recency })
    }
}

impl Bucket<'_> {
    pub fn key(&self, path: &str) -> Result<Key> {
        if path.starts_with(HIDDEN) {
            fail!(InvalidArgument, "keys that start with U+10FFFF are reserved");
        }
        Ok(Key::new(self.project, path))
    }

    fn hidden(&self, path: &str) -> Key {
        Key::new(self.project, format!("{HIDDEN}s3/{path}"))
    }

    pub async fn require(&self, needed: Right) -> Result<()> {
        if self.user.right(self.project, self.recency).await? < Some(needed) {
            fail!(
                AccessDenied,
                "this takes the right to {}",
                format!("{needed:?} the project").to_lowercase()
            );
        }
        Ok(())
    }
}
