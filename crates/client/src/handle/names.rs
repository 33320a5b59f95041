//! Which project a name means to one user.
//!
//! Once a project is removed, anyone may take its name, and share the new project with the old one's members. So a
//! user's first use of a name binds it to that project's id, and any other project of that name is refused until
//! the user says otherwise, or has created it.
//!
//! A ring's refusal comes too late to protect a save, since its members have seen the bytes by then. So no plain
//! bytes are staged without a recent confirmation of the name, and the creation of a private project waits until
//! older confirmations have lapsed.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::catalog::Project;
use keel_proof::{Key, ProjectId, Time};
use tokio::sync::Mutex;

use super::{Client, UPDATE_PATIENCE, User};
use crate::{Error, Recency};

/// A confirmation rests on an answer that is at most this old, and then holds for as long again.
pub(super) const CONFIRMATION_AGE: Duration = Duration::from_secs(2);

/// How long after a project's removal its name may still count as confirmed. That is twice the age above, and
/// 3 s each for a leader's stamp that is ahead and a client's clock that is behind.
pub(super) const NAME_LEASE: Duration = Duration::from_secs(10);

/// How long a project's ring has to confirm its name, before it and the catalog are asked for fresh answers.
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
    /// The project that this name means to this user. With [`Recency::Fresh`] the project still existed a few
    /// seconds ago, unless neither its ring nor the catalog answers. In any case, bytes are staged for it only while
    /// that is known.
    ///
    /// A name with an `@` is refused, so no caller can change the present by mistake. Readers call [`Self::open_project`].
    pub async fn project(&self, name: &str, recency: Recency) -> Result<Project, Error> {
        if super::split_name(name).1.is_some() {
            return Err(Error::ReadOnly);
        }
        let meant = || self.client.known_project(name).filter(|known| self.means(name) == Some(known.id));
        if let Some(project) = meant() {
            let key = Key::new(project.id, "");
            match self.recency_for(&key, recency) {
                Recency::Fresh | Recency::Newest => _ = self.try_to_confirm(&key, name).await,
                recency => self.glance_at_name(project.id, name, recency).await,
            }
        }
        let project = match meant() {
            Some(project) => project,
            None => Box::pin(self.look_up(name, recency)).await?,
        };
        self.bind(&project)?;
        self.last_confirmation(project.id);
        Ok(project)
    }

    /// ⚠ Fails unless the project still had its name a moment ago, since the name may now mean a private one. Call
    /// it after reading plain bytes, and before sending them. It applies only to a project that was found by
    /// [`Self::project`].
    pub(super) async fn require_name(&self, key: &Key) -> Result<(), Error> {
        if self.earlier().is_some() {
            return Err(Error::ReadOnly);
        }
        let project = key.project;
        // However the caller came by the id, the name must not mean another project to this user.
        let holder = self.client.name_of(project).and_then(|name| self.client.known_project(&name));
        holder.filter(|holder| holder.id == project).map_or(Ok(()), |holder| self.bind(&holder))?;
        let is_named = !project.is_private() && self.private.confirmed.lock().contains_key(&project);
        let Some(name) = self.client.name_of(project).filter(|_| is_named) else { return Ok(()) };
        let has_name = || self.client.known_project(&name).is_some_and(|known| known.id == project);
        if has_name() && !self.try_to_confirm(key, &name).await {
            let patient = self.with_patience(self.patience.unwrap_or(UPDATE_PATIENCE));
            Box::pin(patient.confirm_fresh(key, &name)).await?;
        }
        let removed = || Error::NotFound(format!("not saved: the project {name:?} has just been removed"));
        has_name().then_some(()).ok_or_else(removed)
    }

    /// Looks a name up afresh. Without the catalog's word, the project's own ring must show that it still exists.
    async fn look_up(&self, name: &str, recency: Recency) -> Result<Project, Error> {
        let (project, is_fresh) = self.client.find_project(name).await?;
        if is_fresh || self.right(project.id, recency).await?.is_some() {
            return Ok(project);
        }
        self.client.look_up_project(name, Recency::Fresh).await?.ok_or_else(|| Error::no_project(name))
    }

    /// When the last confirmation of this project's name began.
    fn last_confirmation(&self, project: ProjectId) -> Arc<Mutex<Time>> {
        Arc::clone(self.private.confirmed.lock().entry(project).or_default())
    }

    /// Whether the project is known to have existed just now, or its cached name has been updated.
    async fn try_to_confirm(&self, key: &Key, name: &str) -> bool {
        let patience = self.patience.map_or(NAME_PATIENCE, |patience| patience.min(NAME_PATIENCE));
        tokio::time::timeout(patience, Box::pin(self.confirm(key, name))).await.unwrap_or(false)
    }

    async fn confirm(&self, key: &Key, name: &str) -> bool {
        let last = self.last_confirmation(key.project);
        // Concurrent calls share one request.
        let mut last = last.lock().await;
        let began = keel_net::now();
        if (began - CONFIRMATION_AGE..=began).contains(&*last) {
            return true;
        }
        let by_ring = async {
            match self
                .ring_confirms(&Key::new(key.project, ""), name, Recency::Within(CONFIRMATION_AGE))
                .await?
            {
                true => Ok(()),
                false => self.client.look_up_project(name, Recency::Fresh).await.map(drop),
            }
        };
        let if_that_is_slow = async {
            tokio::time::sleep(RING_FIRST).await;
            self.confirm_fresh(key, name).await
        };
        let is_confirmed = tokio::select! {
            Ok(()) = by_ring => true,
            Ok(()) = if_that_is_slow => true,
            else => false,
        };
        if is_confirmed {
            *last = began;
        }
        is_confirmed
    }

    /// A name is not made private until the old projects' rings have all erased them, so any ring or the catalog can
    /// confirm it. The key's own ring is asked, since a save needs no other. These answers rest on no clock.
    async fn confirm_fresh(&self, key: &Key, name: &str) -> Result<(), Error> {
        let by_catalog = async || self.client.look_up_project(name, Recency::Fresh).await.map(drop);
        tokio::select! {
            is_confirmed = self.ring_confirms(key, name, Recency::Fresh) => {
                if is_confirmed? { Ok(()) } else { by_catalog().await }
            }
            Ok(()) = by_catalog() => Ok(()),
        }
    }
}
