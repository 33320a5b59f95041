//! Shows S3 the history that a project made without S3's versioning.
//!
//! A tool that asks for a folder as it was lists the versions, and leaves out each object that has none so old. So a
//! project that `keel` made shows all that it keeps, each version under its number, since `null` would soon mean another.
//! By its number a version can only be read, since tools that tidy up delete every version that they see.
//! A bucket that S3 made has no history, as in S3.

use keel_client::{Pick, Recency};
use keel_proof::catalog::{Record, project_key, token_of_claim};
use keel_proof::{Key, Version, Versioning};

use super::{Bucket, Object, VersionId};
use crate::failure::{Result, fail};

/// How much of that history is shown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shown {
    Nothing,
    /// Versioning has been set since. So the `null` version is S3's own, and those that it replaced are history.
    Replaced,
    Everything,
}

impl Shown {
    /// How much is shown of the file that has this latest version. If S3 has erased all of its own versions, the one
    /// below would pass for the current one.
    pub fn of_file(self, latest: &Version) -> Self {
        if latest.is_restoration() && Object::current(latest.clone()).is_none() {
            Self::Nothing
        } else {
            self
        }
    }
}

impl Bucket<'_> {
    /// How much of the history is shown, going by the ring that holds this key.
    pub async fn history_shown(&self, key: &Key) -> Result<Shown> {
        if self.user.earlier().is_some() {
            return Ok(Shown::Nothing);
        }
        let versioning = async { Ok(self.user.versioning_at(key, self.recency).await?) };
        Ok(match tokio::try_join!(self.is_made_by_s3(), versioning)? {
            (true, _) => Shown::Nothing,
            (false, Versioning::Never) => Shown::Everything,
            (false, _) => Shown::Replaced,
        })
    }

    async fn is_made_by_s3(&self) -> Result<bool> {
        let is_ours = |claim: &Version| matches!(Record::from_metadata(&claim.metadata), Some(Record::Project(it)) if it.id == self.project);
        // A claim does not change, so any copy will do that has it. Then the catalog's ring need not be up.
        let name = project_key(self.name);
        let claim =
            match self.user.stat(&name, Pick::Latest, Recency::NEVER_BACKWARD).await?.value.filter(is_ours) {
                None => self.user.since_now().stat(&name, Pick::Latest, Recency::Fresh).await?.value,
                claim => claim,
            };
        // A ring still answers for a moment after the catalog has removed its project.
        let Some(claim) = claim.filter(is_ours) else {
            fail!(NoSuchBucket, "the project {} has been removed", self.name)
        };
        Ok(token_of_claim(&claim.metadata).is_some())
    }

    /// The version with this id, if the history is shown and has it.
    pub async fn find_in_history(
        &self,
        key: &Key,
        latest: &Version,
        id: VersionId,
    ) -> Result<Option<Object>> {
        let VersionId::Number(number) = id else { return Ok(None) };
        if number > latest.number || self.history_shown(key).await?.of_file(latest) == Shown::Nothing {
            return Ok(None);
        }
        let is_history = |it: &Version| it.stack.versioning != Versioning::Enabled && !it.is_restoration();
        Ok(self.kept(key, number).await?.filter(is_history).map(|version| Object::with_id(version, id)))
    }
}
