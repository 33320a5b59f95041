//! Shows Keel's history to S3 in a project that has no S3 versioning.
//!
//! A tool that asks for a folder as it was lists the versions, and leaves out each object that has none so old. So a
//! project that `keel` made shows all that it keeps, each version under its number, since `null` would soon mean another.
//! By its number a version can only be read, since tools that tidy up delete every version that they see.
//! A bucket that S3 made has no history, as in S3.

use keel_client::{Error, Pick, Recency};
use keel_proof::catalog::{Record, project_key, token_of_claim};
use keel_proof::{Key, Time, Version, Versioning};

use super::{Bucket, Object, VersionId};
use crate::failure::{Failure, Result, fail};

impl Bucket<'_> {
    /// Whether the history is shown, going by the ring that holds this key.
    pub async fn shows_history(&self, key: &Key) -> Result<bool> {
        if self.user.earlier().is_some() {
            return Ok(false);
        }
        let versioning = async { Ok(self.user.versioning_at(key, self.recency).await?) };
        let (is_made_by_s3, versioning) = tokio::try_join!(self.is_made_by_s3(), versioning)?;
        Ok(versioning == Versioning::Never && !is_made_by_s3)
    }

    /// Fails if setting S3's versioning would take old versions out of the listing, as S3's rules then demand.
    pub async fn require_no_history_to_hide(&self) -> Result<()> {
        if !self.shows_history(&self.key("")).await? {
            return Ok(());
        }
        let ledgers = self.user.ledgers(self.project, Recency::Fresh).await?;
        let old: u64 = ledgers.iter().map(|it| it.old_versions + it.snapshots.pinned_versions).sum();
        if old > 0 {
            fail!(
                InvalidBucketState,
                "Keel already keeps this project's versions, and S3 can list and read them. Setting versioning would \
                 hide the {old} that have been replaced so far; if a tool needs it set, copy the files to a new project"
            );
        }
        Ok(())
    }

    /// Fails if a listing of this history would mislead. A tool takes each version to have been current until the next, and
    /// a name with none to have been absent. It does not say which time it wants.
    pub async fn require_true_history(&self, prefix: &str) -> Result<()> {
        if self.user.has_lost_since(&self.key(prefix), self.founded().await?).await? {
            let why = "a recovery may have lost saves of this project, and a listing of versions cannot show for which \
                       times; read it at a time through `keel s3 --at`, or see `keel log`";
            return Err(Failure::custom("NoLongerKept", http::StatusCode::GONE, why.into()));
        }
        if let Some(links) = self.links() {
            Box::pin(links.require_never_one_above(prefix)).await?;
        }
        Ok(())
    }

    /// A claim may have been written again, by a restoration or after a loss. The salt is the time by its founder's clock.
    async fn founded(&self) -> Result<Time> {
        let claim = self.claim().await?;
        Ok(match Record::from_metadata(&claim.metadata) {
            Some(Record::Project(project)) => claim.time.min(Time(project.salt)),
            _ => Time(0),
        })
    }

    async fn is_made_by_s3(&self) -> Result<bool> {
        Ok(token_of_claim(&self.claim().await?.metadata).is_some())
    }

    async fn claim(&self) -> Result<Version> {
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
        Ok(claim)
    }

    /// The version with this id, if the history is shown and has it.
    pub async fn find_in_history(
        &self,
        key: &Key,
        latest: &Version,
        id: VersionId,
    ) -> Result<Option<Object>> {
        let VersionId::Number(number) = id else { return Ok(None) };
        if number > latest.number
            || latest.stack.versioning != Versioning::Never
            || !self.shows_history(key).await?
        {
            return Ok(None);
        }
        match self.user.stat(key, Pick::Version(number), Recency::NEVER_BACKWARD).await {
            // A tool would take 404 for a file that was absent then.
            Err(Error::Gone(_)) => Err(Error::NotKept(key.path.clone()).into()),
            version => Ok(version?.value.map(|version| Object::with_id(version, id))),
        }
    }
}
