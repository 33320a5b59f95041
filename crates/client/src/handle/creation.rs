//! Creating a project: claiming its name in the catalog, and founding it in its ring.

use bytes::Bytes;
use keel_proof::catalog::{Project, Record, project_key};
use keel_proof::{Condition, Hash, Invalid, KeyRange, Outcome, Refusal, Right, SiteId};

use super::names::NAME_LEASE;
use super::{Pick, User};
use crate::{Error, PrivacyError, Recency};

impl User {
    /// Claims the name in the catalog, and then founds the project in its ring. If it is interrupted between the
    /// two steps, calling it again finishes the job.
    pub async fn create_project(&self, name: &str, home: SiteId, faults: u8) -> Result<Project, Error> {
        self.create_project_once(name, home, faults, false, None, Condition::Absent).await
    }

    /// As [`Self::create_project`], for one attempt of a call. The claim has the call's token, where
    /// [`Self::effect_in_removed`] finds it. For the condition, see [`Client::while_still_free`](super::Client::while_still_free).
    pub async fn create_project_once(
        &self,
        name: &str,
        home: SiteId,
        faults: u8,
        is_private: bool,
        token: Option<Hash>,
        condition: Condition,
    ) -> Result<Project, Error> {
        self.claim_and_found(self.plan_project(name, home, faults, is_private).await?, token, condition).await
    }

    /// As [`Self::create_project`], for a project whose files only its members can read. This user holds its key.
    pub async fn create_private_project(
        &self,
        name: &str,
        home: SiteId,
        faults: u8,
    ) -> Result<Project, Error> {
        self.found_project(self.plan_project(name, home, faults, true).await?).await
    }

    /// The number of faults that a project of this name gets, unless its creator names one. No command can raise it later,
    /// so it comes from the layout as it is now. A name that has been claimed keeps its own, so a creation can be repeated.
    pub async fn faults_by_default(&self, name: &str, home: SiteId) -> Result<u8, Error> {
        let (claimed, directory) =
            tokio::try_join!(self.client.look_up_project(name, Recency::Fresh), self.fresh_directory())?;
        Ok(claimed.map_or_else(|| directory.usual_faults(home), |project| project.faults))
    }

    async fn plan_project(
        &self,
        name: &str,
        home: SiteId,
        faults: u8,
        is_private: bool,
    ) -> Result<Project, Error> {
        if self.client.directory().rings_for(home, faults).is_empty() {
            self.client.refresh_layout().await?;
        }
        let none = Error::Invalid(Invalid::Malformed("no ring has that home and that number of faults"));
        let ring = self.client.directory().ring_for(name, home, faults).ok_or(none)?;
        let salt = keel_net::now().0;
        if is_private {
            Ok(Project::new(ring, name, home, faults, self.key(), salt).into_private())
        } else {
            Ok(Project::new(ring, name, home, faults, self.person(), salt))
        }
    }

    /// As [`Self::create_project`], for a caller who chooses the ring and the id.
    pub async fn found_project(&self, wanted: Project) -> Result<Project, Error> {
        self.claim_and_found(wanted, None, Condition::Absent).await
    }

    /// Founds a project of this user's again, if its ring has lost that and the catalog still has it. Returns whether it had.
    pub async fn found_again(&self, project: &Project) -> Result<bool, Error> {
        let key = project_key(&project.name);
        if self.right(project.id, Recency::Fresh).await?.is_some() {
            return Ok(false);
        }
        let found = self.stat(&key, Pick::Latest, Recency::Fresh).await?;
        let record = found.as_ref().and_then(|version| Record::from_metadata(&version.metadata));
        if !matches!(record, Some(Record::Project(now)) if now.id == project.id) {
            return Ok(false);
        }
        let rings = KeyRange::of(project.id);
        self.import_all_news(&rings).await?;
        // That changes nothing in a project that she has handed over, and is refused for one that was removed.
        match self.import(self.fact(key, found)?, &rings).await {
            Err(Error::Refused(_)) => Ok(false),
            imported => {
                imported?;
                Ok(self.right(project.id, Recency::Fresh).await?.is_some())
            }
        }
    }

    async fn claim_and_found(
        &self,
        wanted: Project,
        token: Option<Hash>,
        condition: Condition,
    ) -> Result<Project, Error> {
        wanted.check().map_err(Error::Invalid)?;
        let (name, home, faults) = (wanted.name.clone(), wanted.home, wanted.faults);
        let is_private = wanted.id.is_private();
        if let Some(pinned) = self.pinned_project(&name)
            && self
                .client
                .look_up_project(&name, Recency::Fresh)
                .await?
                .is_none_or(|found| found.id != pinned)
        {
            return Err(PrivacyError::NameChanged(name).into());
        }

        let record = Record::Project(wanted);
        let key = record.key();
        let claim = self.prepare_save(&key, Bytes::new(), condition, record.to_claim(token)).await?;
        let claim = self.submit(&claim).await?;
        if !matches!(claim.value, Outcome::Conflict { .. }) {
            claim.saved()?;
        }
        // The claim raised our floor, so any age will do.
        let found = self.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await?;
        if found.as_ref().is_some_and(|version| Record::from_metadata(&version.metadata).is_none()) {
            // A project has had the name since the claim was planned, and is gone again.
            return Err(Error::NameTaken(name));
        }
        self.client.learn(self.client.record_in(key.path.clone(), &found));
        let project = self.client.known_project(&name).ok_or_else(|| Error::NameTaken(name.clone()))?;
        // Under its first name, a restored project is the one that an earlier run of this call made.
        let is_first_name = project.restored.as_ref().is_some_and(|it| it.first_name == name);
        let meant = self.means(&name).or(is_first_name.then_some(project.id));
        if (project.owner, project.home, project.faults, project.id.is_private())
            != (self.key_in(project.id), home, faults, is_private)
            || project.restored.is_some() && meant != Some(project.id)
        {
            return Err(Error::NameTaken(project.name));
        }
        if found.as_ref().is_some_and(|record| record.number.count() > 1) {
            // The name has been used before. Finish that project's removal, or a client that remembers it would go
            // on reading it.
            Box::pin(self.finish_earlier_removal(&name)).await?;
            if is_private {
                Box::pin(self.finish_plain_removals(&name)).await?;
            }
        }
        if !self.client.directory().founding.rings.iter().any(|plan| plan.ring == project.id.born_in()) {
            // A ring that was added lately may not know yet who has been revoked, or has left a group.
            self.import_all_news(&KeyRange::of(project.id)).await?;
        }
        let imported = self.import(self.fact(key, found)?, &KeyRange::of(project.id)).await;
        if matches!(imported, Err(Error::Refused(Refusal::Invalid | Refusal::Outdated)))
            && self.client.catalogs_project(&name, Recency::Fresh).await? != Some(project.id)
        {
            // The project has been removed since its claim.
            return Err(Error::NameTaken(name));
        }
        imported?;
        // A project's creator may have handed it over since.
        if self.right(project.id, Recency::NEVER_BACKWARD).await? != Some(Right::Own) {
            return Err(Error::NameTaken(project.name));
        }
        self.bind(&project)?;
        Box::pin(self.retire_known_snapshots(&name, project.id)).await?;
        if is_private {
            Box::pin(self.found_keyring(&project)).await?;
        }
        if is_private && self.client.is_reused(&name) {
            // Until then, someone's save could still go to the earlier project, in the clear.
            tokio::time::sleep(NAME_LEASE).await;
        }
        Ok(project)
    }
}
