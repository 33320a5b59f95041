//! Erases one version permanently. That takes one request, which the ring accepts only from an owner.

use keel_client::{Applied, Error, Pick, Recency};
use keel_proof::call::Action;
use keel_proof::{Key, Refusal, VersionNumber};

use super::write::{ROUNDS, contended};
use super::{Attempt, Bucket, Conditions, VersionId};
use crate::failure::{Result, fail};

/// No version has this number.
const NONE: VersionNumber = VersionNumber(0);

impl Bucket<'_> {
    /// Erases the version with this id, if it meets the conditions. Call it within [`Self::once`].
    pub async fn erase(
        &self,
        key: &Key,
        id: VersionId,
        conditions: &Conditions,
        attempt: Attempt,
    ) -> Result<Applied> {
        for _ in 0..ROUNDS {
            match self.call(key, attempt, self.action_to_erase(key, id, conditions).await?, None).await {
                // The history changed since it was read: the version became or ceased to be the current one, or
                // the version below it has gone. Read it again.
                Err(Error::Conflict { .. } | Error::Refused(Refusal::Latest)) => {}
                result => return Ok(result?),
            }
        }
        Err(contended())
    }

    /// Chooses the action that erases the version. If there is no such version, the ring still gets an action, so
    /// that a retry does not erase a version that was made later.
    async fn action_to_erase(&self, key: &Key, id: VersionId, conditions: &Conditions) -> Result<Action> {
        let Some(latest) = self.user.stat(key, Pick::Latest, Recency::Fresh).await?.value else {
            return conditions.admit(None).map(|()| Action::Erase(NONE));
        };
        // The action names the version by its number, and a version never changes, so this check cannot go stale.
        let object = self.find(key, &latest, id).await?;
        if object.is_none() && self.find_in_history(key, &latest, id).await?.is_some() {
            fail!(
                InvalidRequest,
                "this version is in Keel's history, which S3 may only read; it goes when the project's retention \
                 rule says so"
            );
        }
        conditions.admit(object.as_ref())?;
        Ok(match object {
            Some(object) if object.number == latest.original_number() => {
                // A tool that deletes all that is listed must not bring back a version that it never saw.
                let below = self.stack(key, &latest, Some(id)).for_listing().next().await?;
                Action::RollBack { latest: latest.number, to: below.map_or(NONE, |below| below.number) }
            }
            object => Action::Erase(object.map_or(NONE, |object| object.number)),
        })
    }
}
