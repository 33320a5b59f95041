//! Saves or deletes an object, if the request's conditions hold.
//!
//! The ring decides every condition. The gateway checks an ETag against the latest version, and makes the update
//! conditional on that version's number. No write is answered without a certified outcome.

use keel_client::{Applied, Error, Pick, Recency, Staged};
use keel_proof::call::{Action, Effect};
use keel_proof::upload::UploadId;
use keel_proof::{Condition, Key, RequestId, Time, Version, VersionNumber, Versioning};
use s3s::s3_error;

use super::attempt::cancelled;
use super::{Attempt, Bucket, Conditions, Labels, Object, VersionId};
use crate::failure::{Failure, Result, fail};

/// How often a read and the update that depends on it are tried, while other writers keep changing the object.
pub const ROUNDS: usize = 16;

#[derive(Clone)]
pub enum Change {
    Save {
        staged: Staged,
        labels: Labels,
        completes: Option<UploadId>,
    },
    /// Completes an upload from one part. It fails if that part has been replaced.
    CompleteFromPart {
        staged: Staged,
        labels: Labels,
        upload: UploadId,
        number: u16,
        saved_by: RequestId,
    },
    Delete,
    /// A delete that fails with `OperationAborted` if the bucket has versioning.
    DeleteUnversioned,
}

/// The version that a save or a delete made.
pub struct Written {
    /// `None` in a bucket that has never been versioned.
    pub id: Option<VersionId>,
    pub time: Time,
    number: VersionNumber,
}

impl Written {
    pub fn of(applied: Applied) -> Result<Self> {
        let Effect::Version { number, versioning, time } = applied.effect else { return Err(cancelled()) };
        let id = (versioning != Versioning::Never).then(|| VersionId::of(number, versioning));
        Ok(Self { id, time, number })
    }
}

pub fn contended() -> Failure {
    s3_error!(ConditionalRequestConflict, "other writers kept changing the object; try again").into()
}

impl Bucket<'_> {
    /// Applies the change if the conditions hold. Call it within [`Self::once`].
    pub async fn write(
        &self,
        key: &Key,
        change: Change,
        conditions: &Conditions,
        attempt: Attempt,
    ) -> Result<Applied> {
        let mut guess = self.guess(key, conditions).await;
        for _ in 0..ROUNDS {
            let condition = match guess.take() {
                Some(condition) => condition,
                None => self.resolve(key, conditions, Recency::Fresh).await?,
            };
            match self.apply(key, change.clone(), condition, attempt).await {
                Err(Error::Conflict { .. }) if condition == Condition::Absent => {
                    fail!(PreconditionFailed, "the object exists already");
                }
                Err(Error::Conflict { .. }) => {}
                result => return Ok(result?),
            }
        }
        Err(contended())
    }

    /// As [`Self::write`], for a change that was made from the file itself, whose latest version was then `read`.
    /// `None` if someone has written since, in which case the caller must read again.
    pub async fn write_over(
        &self,
        key: &Key,
        read: Version,
        change: Change,
        conditions: &Conditions,
        attempt: Attempt,
    ) -> Result<Option<Applied>> {
        let unchanged = Condition::Version(read.number);
        conditions.admit(Object::current(read).as_ref())?;
        match self.apply(key, change, unchanged, attempt).await {
            Err(Error::Conflict { .. }) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    async fn apply(
        &self,
        key: &Key,
        change: Change,
        condition: Condition,
        attempt: Attempt,
    ) -> Result<Applied, Error> {
        let (action, staged) = match change {
            Change::Save { staged, labels: Labels(metadata), completes } => {
                (Action::Save { condition, content: staged.content, metadata, completes }, Some(staged))
            }
            Change::CompleteFromPart { staged, labels: Labels(metadata), upload, number, saved_by } => {
                let content = staged.content;
                (
                    Action::CompleteFromPart { condition, content, metadata, upload, number, saved_by },
                    Some(staged),
                )
            }
            Change::Delete => (Action::Delete { condition }, None),
            Change::DeleteUnversioned => (Action::DeleteUnversioned { condition }, None),
        };
        self.call(key, attempt, action, staged).await
    }

    /// The labels of the version that was saved. They are `own` if this attempt made the version. If another
    /// attempt did, they are read from the version, and are empty if it has gone.
    pub async fn labels_of(&self, key: &Key, written: &Written, own: Option<Labels>) -> Result<Labels> {
        if let Some(own) = own {
            return Ok(own);
        }
        // A later bucket of the same name has other versions under the same numbers.
        let version = self.kept(key, written.number).await?.filter(|version| version.time == written.time);
        Ok(version.map(|version| Labels(version.metadata)).unwrap_or_default())
    }

    /// Tries to find a condition for the ring that implies the request's conditions, without the wait of a fresh
    /// read.
    async fn guess(&self, key: &Key, conditions: &Conditions) -> Option<Condition> {
        if conditions.is_none() {
            Some(Condition::Always)
        } else if conditions.is_absence() {
            Some(Condition::Absent)
        } else {
            // This read may be stale, so a failure is ignored here. The caller then makes a fresh read.
            self.resolve(key, conditions, Recency::NEVER_BACKWARD).await.ok()
        }
    }

    async fn resolve(&self, key: &Key, conditions: &Conditions, recency: Recency) -> Result<Condition> {
        let latest = self.user.stat(key, Pick::Latest, recency).await?.value;
        conditions.admit(latest.clone().and_then(Object::current).as_ref())?;
        Ok(Condition::Version(latest.map_or(VersionNumber(0), |latest| latest.number)))
    }
}
