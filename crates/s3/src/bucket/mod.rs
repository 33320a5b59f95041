//! A project, seen as a bucket.
//!
//! An object is a file, and its headers are its version's metadata. The ring itself enforces versioning, multipart
//! uploads and exactly-once retries. So all of S3's state is certified, and is the same at every gateway.

mod attempt;
mod conditions;
mod erase;
mod folders;
mod history;
mod labels;
mod listing;
mod stack;
mod uploads;
mod write;

use std::sync::Arc;

use keel_client::{FloorStore, Recency, User};
use keel_proof::{Key, ProjectId};

use crate::failure::Result;
pub use attempt::Attempt;
pub use conditions::{Conditions, Verdict};
pub use labels::{Labels, STANDARD_HEADERS};
pub use listing::Listing;
pub use stack::{Object, VersionId};
pub use uploads::{Part, Plan};
pub use write::{Change, ROUNDS, Written, contended};

/// One user of the gateway.
pub struct Account {
    pub user: User,
    pub recency: Recency,
    floor_store: Arc<FloorStore>,
}

#[derive(Clone, Copy)]
pub struct Bucket<'a> {
    pub user: &'a User,
    pub project: ProjectId,
    pub name: &'a str,
    /// The recency of the request's first read. That read raises the user's floor, so later reads need not limit
    /// the age.
    pub recency: Recency,
}

impl Account {
    pub fn new(user: User, floor_store: Arc<FloorStore>, recency: Recency) -> Self {
        Self { user, recency, floor_store }
    }

    /// ⚠ Runs a request between loading the floors from the user's profile and storing the new ones. So no answer
    /// is older than what the user has seen through another program, and none is sent before the profile records
    /// it.
    pub async fn serve<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.floor_store.recall()?;
        let answer = request.await;
        self.floor_store.remember().await?;
        answer
    }

    /// The bucket of a request that only reads.
    pub async fn bucket<'a>(&'a self, name: &'a str) -> Result<Bucket<'a>> {
        let project = self.user.project(name, self.recency).await?.id;
        Ok(Bucket { user: &self.user, project, name, recency: self.recency })
    }

    /// The bucket of a request that writes. A write never rests on a stale read, whatever `--max-stale` allows.
    pub async fn fresh_bucket<'a>(&'a self, name: &'a str) -> Result<Bucket<'a>> {
        let project = self.user.project(name, Recency::Fresh).await?.id;
        Ok(Bucket { user: &self.user, project, name, recency: Recency::Fresh })
    }
}

impl Bucket<'_> {
    pub fn key(&self, path: &str) -> Key {
        Key::new(self.project, path)
    }
}
