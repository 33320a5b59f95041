//! Which project a name means to one user.
//!
//! Once a project is removed, anyone may take its name, and share the new project with the old one's members. So a
//! user's first use of a name binds it to that project's id, and any other project of that name is refused until
//! the user says otherwise, or has created it.
//!
//! A ring's refusal comes too late to protect a save, since its members have seen the bytes by then. So a name is
//! confirmed before it is used, and the creation of a private project waits until older confirmations have lapsed.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::catalog::Project;

use super::{Client, User};
use crate::{Error, Recency};

/// A confirmation rests on an answer that is at most this old, and then holds for as long again.
const CONFIRMATION_AGE: Duration = Duration::from_secs(2);

/// How long after a project's removal its name may still count as confirmed, with some slack.
pub(super) const NAME_LEASE: Duration = Duration::from_secs(5);

/// How long a project's ring has to confirm its name, before the catalog is asked too.
const RING_FIRST: Duration = Duration::from_millis(500);

/// The longest wait for a lookup or a confirmation, while there is another way to go on.
const NAME_PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// The project with this name. A name that is not cached is read fresh, since an old copy of the catalog may
    /// show a project that has been removed. Tools that act for a user call [`User::project`] instead.
    pub async fn project(&self, name: &str) -> Result<Project, Error> {
        match self.known_project(name) {
            Some(project) => Ok(project),
            None => Ok(self.find_project(name).await?.0),
        }
    }

    /// Asks the catalog, and returns whether the answer is fresh. If the catalog has no quorum, any copy will do
    /// that shows a project. Only a fresh read can prove that there is none.
    async fn find_project(&self, name: &str) -> Result<(Project, bool), Error> {
        let fresh = async || {
            let found = self.look_up_project(name, Recency::Fresh).await;
            found.map(|found| found.map(|project| (project, true)))
        };
        let found = match tokio::time::timeout(NAME_PATIENCE, fresh()).await {
            Ok(Ok(found)) => found,
            _ => match self.look_up_project(name, Recency::NEVER_BACKWARD).await? {
                Some(project) => Some((project, false)),
                None => fresh().await?,
            },
        };
        found.ok_or_else(|| Error::no_project(name))
    }
}

impl User {
    /// The project that this name means to this user. With [`Recency::Fresh`], which any save needs, the project still
    /// existed five seconds ago, unless neither its ring nor the catalog answers.
    pub async fn project(&self, name: &str, recency: Recency) -> Result<Project, Error> {
        let meant = || self.client.known_project(name).filter(|known| self.means(name) == Some(known.id));
        if let (Some(project), Recency::Fresh) = (meant(), recency) {
            let patience = self.patience.map_or(NAME_PATIENCE, |patience| patience.min(NAME_PATIENCE));
            _ = tokio::time::timeout(patience, Box::pin(self.confirm(&project))).await;
        }
        let project = match meant() {
            Some(project) => project,
            None => Box::pin(self.look_up(name, recency)).await?,
        };
        self.bind(&project)?;
        Ok(project)
    }

    /// Looks a name up afresh. Without the catalog's word, the project's own ring must show that it still exists.
    async fn look_up(&self, name: &str, recency: Recency) -> Result<Project, Error> {
        let (project, is_fresh) = self.client.find_project(name).await?;
        if is_fresh || self.right(project.id, recency).await?.is_some() {
            return Ok(project);
        }
        self.client.look_up_project(name, Recency::Fresh).await?.ok_or_else(|| Error::no_project(name))
    }

    /// Returns once the project is known to have existed just now, or its cached name has been updated. A name is
    /// not used again until the old project's rings have erased it, so either they or the catalog can tell.
    async fn confirm(&self, project: &Project) {
        let last = Arc::clone(self.private.confirmed.lock().entry(project.id).or_default());
        // Concurrent calls share one request.
        let mut last = last.lock().await;
        let began = keel_net::now();
        if (began - CONFIRMATION_AGE..=began).contains(&*last) {
            return;
        }
        let recent = Recency::Within(CONFIRMATION_AGE);
        let by_catalog = async || self.client.look_up_project(&project.name, recent).await;
        let by_ring = async {
            match self.right(project.id, recent).await {
                Ok(Some(_)) => Ok(()),
                _ => by_catalog().await.map(drop),
            }
        };
        let if_the_ring_is_slow = async {
            tokio::time::sleep(RING_FIRST).await;
            by_catalog().await
        };
        tokio::select! {
            Ok(()) = by_ring => *last = began,
            Ok(_) = if_the_ring_is_slow => *last = began,
            else => {}
        }
    }
}
