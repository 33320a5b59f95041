//! What a user sees of the cluster: its sites, its people and its projects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_client::{Certified, Error as Cause, Identity, Readable, Recency};
use keel_proof::{Committee, Condition, Directory, Ledger, PublicKey, Refusal, Right, SiteId, catalog};

use super::Keel;
use crate::error::About;
use crate::{Error, Project, Result};

/// How long an overview waits for each answer, so that one ring that is down does not hold it up.
const OVERVIEW_PATIENCE: Duration = Duration::from_secs(3);

/// What [`Keel::found_project`] makes.
#[derive(Clone, Copy, Debug)]
pub struct NewProject<'a> {
    /// Its name.
    pub name: &'a str,
    /// The site at which saves are quickest.
    pub home: SiteId,
    /// How many faulty servers it survives.
    pub faults: u8,
    /// Whether its files are encrypted. Give it a [recovery key](Project::new_recovery_key) then.
    pub is_private: bool,
}

/// The result of [`Keel::catalog`].
#[non_exhaustive]
pub struct Catalog {
    /// All projects. Those that the user created or has opened before come first.
    pub projects: Vec<catalog::Project>,
    /// Whether the list is as recent as the user's reads. Projects work while the catalog has no quorum.
    pub is_current: bool,
}

impl Keel {
    /// The key of this device.
    pub fn key(&self) -> PublicKey {
        self.0.user.key()
    }

    /// The site from which the user works.
    pub fn site(&self) -> SiteId {
        self.0.user.client().site()
    }

    /// The cluster's sites, servers and rings, as far as they are known here.
    pub fn directory(&self) -> Arc<Directory> {
        self.0.user.client().directory()
    }

    /// The present members of the ring that has given this user an answer.
    pub fn committee_of<T>(&self, answer: &Certified<T>) -> Arc<Committee> {
        self.0.user.client().committee(answer.certificate.header.ring)
    }

    /// The bytes that have been sent to servers so far, and those received from them.
    pub fn traffic(&self) -> (u64, u64) {
        let meter = self.0.user.client().endpoint().meter();
        (meter.sent(), meter.received())
    }

    /// The directory, read again if it has no site of this name, since that may have joined lately.
    pub async fn directory_with_site(&self, name: &str) -> Result<Arc<Directory>> {
        if self.directory().site_named(name).is_none() {
            self.0.user.client().refresh_layout().await?;
        }
        Ok(self.directory())
    }

    /// Whose these keys are. It has an entry for each, even if the catalog does not answer soon.
    pub async fn identities(&self, keys: Vec<PublicKey>) -> BTreeMap<PublicKey, Identity> {
        self.0.user.identities(keys).await
    }

    /// The user's own record, if she is enrolled. It waits for no longer than an overview does.
    pub async fn enrolment(&self) -> Result<Option<catalog::User>> {
        Ok(self.0.user.with_patience(OVERVIEW_PATIENCE).enrolment(self.0.recency).await?)
    }

    /// The records of all projects, by name. A key that is not enrolled is given only its own.
    pub async fn records(&self) -> Result<Vec<catalog::Project>> {
        Ok(self.0.remembering(self.0.user.visible_projects(self.0.recency)).await?)
    }

    /// The projects in which the user has a right.
    pub async fn readable(&self) -> Result<Readable> {
        Ok(self.0.remembering(Box::pin(self.0.user.readable(self.0.recency))).await?)
    }

    /// As [`Self::records`], for an overview that must not wait for the catalog's quorum.
    pub async fn catalog(&self) -> Result<Catalog> {
        let user = &self.0.user;
        let list = async {
            match tokio::time::timeout(OVERVIEW_PATIENCE, user.visible_projects(self.0.recency)).await {
                Ok(Ok(projects)) => Ok::<_, Cause>(Catalog { projects, is_current: true }),
                _ => Ok(Catalog {
                    projects: user.visible_projects(Recency::NEVER_BACKWARD).await?,
                    is_current: false,
                }),
            }
        };
        let mut catalog = self.0.remembering(list).await?;
        catalog.projects.sort_by_key(|it| {
            it.owner != user.key_in(it.id) && user.client().known_project(&it.name).is_none()
        });
        Ok(catalog)
    }

    /// The user's right in a project of the [catalog](Self::catalog), and what the project holds. `None` if she has no
    /// right. Unlike [`Self::project`], this does not tie the name to that project.
    pub async fn overview(&self, project: &catalog::Project) -> Result<Option<(Right, Ledger)>> {
        let user = self.0.user.with_patience(OVERVIEW_PATIENCE);
        let read = async {
            let Some(right) = user.right(project.id, self.0.recency).await? else { return Ok(None) };
            Ok(Some((right, user.ledger(project.id, self.0.recency).await?.value)))
        };
        self.0.remembering(read).await
    }

    /// Whether a new project of this name is private unless its creator says otherwise.
    pub async fn is_private_by_default(&self, name: &str) -> Result<bool> {
        Ok(self.0.user.is_private_by_default(name).await?)
    }

    /// How many faulty servers a project of this name survives unless its creator says otherwise, by the cluster as it is now.
    pub async fn faults_by_default(&self, name: &str, home: SiteId) -> Result<u8> {
        Ok(Box::pin(self.0.user.faults_by_default(name, home)).await?)
    }

    /// Creates a project that the user owns, or goes on with a creation of hers that was cut short. If it would be private,
    /// it is [denied](crate::ErrorKind::Denied), since it would have no recovery key.
    pub async fn create_project(&self, name: &str, home: SiteId) -> Result<Project> {
        let claimed = self.0.user.client().look_up_project(name, Recency::Fresh).await?;
        if let Some(project) = &claimed {
            // With no right, the name is another's, or the user's own creation was cut short and goes on.
            if self.0.user.right(project.id, Recency::Fresh).await?.is_some() {
                return Err(Error::from(Cause::NameTaken(name.into()))
                    .saying("you already have a project of this name"));
            }
        } else if let Some(advice) = self.0.why_only_the_command_creates(name).await? {
            return Err(Error::from(Cause::Refused(Refusal::Denied)).saying(advice));
        }
        let faults = self.faults_by_default(name, home).await?;
        let is_private = claimed.is_some_and(|project| project.id.is_private());
        Ok(self.found_project(NewProject { name, home, faults, is_private }).await?.0)
    }

    /// Creates just this project, unless the user has done so already. Returns it, with its record.
    pub async fn found_project(&self, wanted: NewProject<'_>) -> Result<(Project, catalog::Project)> {
        let NewProject { name, home, faults, is_private } = wanted;
        let create = async {
            match self
                .0
                .user
                .create_project_once(name, home, faults, is_private, None, Condition::Absent)
                .await
            {
                Err(denied @ Cause::Refused(Refusal::Denied)) => {
                    Err(denied).about("only users whom the administrators enrolled create projects")
                }
                created => Ok(created?),
            }
        };
        let record = self.0.updating(Box::pin(create)).await?;
        let mut handle = self.0.clone();
        handle.user = handle.user.by_name(&record);
        handle.reader = handle.reader.by_name(&record);
        Ok((Project::new(handle, record.id, &record.name), record))
    }
}
