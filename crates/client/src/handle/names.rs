//! Which project a name means to one user.
//!
//! Once a project is removed, anyone may take its name, and share the new project with the old one's members. So a
//! user's first use of a name binds it to that project's id, and any other project of that name is refused until
//! the user says otherwise, or has herself given it that name.
//!
//! A removed project may come back under another name, and its rings then answer again (rule W18). So a ring's answer
//! counts, and an update is sent, only if the project has lately been shown to have the name by which it was found.
//!
//! A ring's refusal comes too late to protect a save, since its members have seen the bytes by then. So no plain
//! bytes are staged without a recent confirmation of the name, and the creation of a private project waits until
//! older confirmations have lapsed.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::call::Action;
use keel_proof::catalog::Project;
use keel_proof::{Key, Op, ProjectId, Time};
use tokio::sync::Mutex;

use super::{Client, UPDATE_PATIENCE, User};
use crate::{Error, Recency, SignedUpdate};

/// A confirmation rests on an answer that is at most this old, and then holds for as long again.
pub(super) const CONFIRMATION_AGE: Duration = Duration::from_secs(2);

/// How long after a project's removal its name may still count as confirmed. That is twice the age above, and
/// 3 s each for a leader's stamp that is ahead and a client's clock that is behind.
pub(super) const NAME_LEASE: Duration = Duration::from_secs(10);

/// How long a project's ring has to confirm its name, before it and the catalog are asked for fresh answers.
const RING_FIRST: Duration = Duration::from_millis(500);

/// The longest wait for a lookup or a confirmation, while there is another way to go on.
const NAME_PATIENCE: Duration = Duration::from_secs(3);

/// The longest that a lookup for a plain read waits for the project's ring.
const GLANCE_PATIENCE: Duration = Duration::from_millis(500);

/// What a user knows of the name of a project that she has found by it.
#[derive(Default)]
pub(super) struct Naming {
    /// When the last confirmation began, by this machine's clock.
    confirmed: Mutex<Time>,
    /// The time of the last header in which one of the project's rings confirmed the name, and when that was asked for.
    shown: parking_lot::Mutex<(Time, Time)>,
}

impl Client {
    /// The project that has this name now, by a fresh read of the catalog. Tools that act for a user call
    /// [`User::project`] instead.
    pub async fn project(&self, name: &str) -> Result<Project, Error> {
        self.look_up_project(name, Recency::Fresh).await?.ok_or_else(|| Error::no_project(name))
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
    /// The project that this name means to this user. With [`Recency::Fresh`] the project still had the name a few
    /// seconds ago, unless neither its first ring nor the catalog answers. In any case, this user reads and changes it
    /// only while that is known.
    ///
    /// A name with an `@` is refused, so no caller can change the present by mistake. Readers call [`Self::open_project`].
    pub async fn project(&self, name: &str, recency: Recency) -> Result<Project, Error> {
        if super::split_name(name).1.is_some() {
            return Err(Error::ReadOnly);
        }
        self.project_in(name, recency).await
    }

    /// As [`Self::project`], for a name that may have an `@`.
    pub async fn project_in(&self, address: &str, recency: Recency) -> Result<Project, Error> {
        let (name, when) = super::split_name(address);
        // A snapshot is read with no quorum, and its project keeps its name for good (rules N3 and N8).
        let is_snapshot = when.is_some_and(|when| !when.contains(':'));
        let of_the_ring = if is_snapshot { Recency::NEVER_BACKWARD } else { recency };
        let meant = || self.client.known_project(name).filter(|known| self.means(name) == Some(known.id));
        if let Some(project) = meant() {
            let key = Key::new(project.id, "");
            let check = async {
                match self.recency_for(&key, recency) {
                    Recency::Fresh => _ = self.try_to_confirm(&key, name).await,
                    recency => self.glance_at_name(project.id, name, recency).await,
                }
            };
            tokio::join!(check, Box::pin(self.try_to_review_holders(project.id)));
        }
        let project = match meant() {
            Some(project) => project,
            None => Box::pin(self.look_up(name, of_the_ring)).await?,
        };
        self.bind(&project)?;
        self.private.found_as.lock().insert(project.id, name.into());
        // It does nothing if it has just been tried, as it has for a name that was known.
        Box::pin(self.try_to_review_holders(project.id)).await;
        Ok(project)
    }

    /// This user, who reaches the project only while it has this record's name, even if a clone finds it by a later one.
    pub fn by_name(self, project: &Project) -> Self {
        Self { opened: Some(Arc::new((project.id, project.name.as_str().into()))), ..self }
    }

    /// The name by which this user found the project, unless she came by its id in some other way.
    pub(super) fn found_as(&self, project: ProjectId) -> Option<Arc<str>> {
        match &self.opened {
            Some(opened) if opened.0 == project => Some(Arc::clone(&opened.1)),
            _ => self.private.found_as.lock().get(&project).cloned(),
        }
    }

    /// ⚠ Fails unless the project still had its name under the header of an answer, which has the time `answered`. A
    /// project gets another name only after [`NAME_LEASE`], so a header of about that time will do.
    pub(super) async fn require_name_at(&self, key: &Key, answered: Time) -> Result<(), Error> {
        let Some(name) = self.found_as(key.project) else { return Ok(()) };
        let (shown, _) = *self.naming(key.project, &name).shown.lock();
        // The answer has raised this user's floor, so any age will do.
        if answered.since(shown).max(shown.since(answered)) <= 2 * CONFIRMATION_AGE
            || Box::pin(self.ring_confirms(key, &name, Recency::NEVER_BACKWARD)).await?
            || Box::pin(self.look_up(&name, Recency::NEVER_BACKWARD)).await?.id == key.project
        {
            return Ok(());
        }
        Err(Error::NotFound(format!("the project {name:?} that you knew has been removed")))
    }

    /// ⚠ Fails unless the project of this update still had its name a moment ago. An update that may have been sent
    /// passes, since only its ring can say what became of it.
    pub(super) async fn require_name_for(&self, update: &SignedUpdate) -> Result<(), Error> {
        let request = update.request();
        if update.was_sent() || outlasts_the_name(&request.op) {
            return Ok(());
        }
        self.require_confirmation(&request.key).await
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
        if project.is_private() { Ok(()) } else { self.require_confirmation(key).await }
    }

    async fn require_confirmation(&self, key: &Key) -> Result<(), Error> {
        let Some(name) = self.found_as(key.project) else { return Ok(()) };
        if !self.try_to_confirm(key, &name).await {
            let patient = self.with_patience(self.patience.unwrap_or(UPDATE_PATIENCE));
            Box::pin(patient.confirm_fresh(key, &name)).await.map_err(|error| match error {
                Error::Unavailable(report) => Error::NameUnconfirmed(report),
                other => other,
            })?;
        }
        let has_name = self.client.known_project(&name).is_some_and(|known| known.id == key.project);
        let removed = || Error::NotFound(format!("not saved: the project {name:?} has just been removed"));
        has_name.then_some(()).ok_or_else(removed)
    }

    /// Looks a name up afresh. Without the catalog's word, the project's own ring must confirm the record.
    async fn look_up(&self, name: &str, recency: Recency) -> Result<Project, Error> {
        let (project, is_fresh) = self.client.find_project(name).await?;
        if is_fresh || self.ring_confirms(&Key::new(project.id, ""), name, recency).await? {
            return Ok(project);
        }
        self.client.project(name).await
    }

    fn naming(&self, project: ProjectId, name: &str) -> Arc<Naming> {
        Arc::clone(self.private.namings.lock().entry((project, name.into())).or_default())
    }

    /// Whether the ring of this key shows its project open under the record that is cached for this name. A record that
    /// the ring refutes is forgotten.
    async fn ring_confirms(&self, key: &Key, name: &str, recency: Recency) -> Result<bool, Error> {
        let (asked, answer) = (keel_net::now(), self.standing(key, recency).await?);
        let record = self.client.known_project(name).filter(|record| record.id == key.project);
        let Some((standing, record)) = answer.value.zip(record) else { return Ok(false) };
        let is_confirmed = standing.confirms(&record);
        if is_confirmed {
            *self.naming(key.project, name).shown.lock() = (answer.certificate.header.time, asked);
        } else if standing.refutes(&record) {
            self.client.refute(record);
        }
        Ok(is_confirmed)
    }

    /// For a read that may be this stale: looks the name up again if the project's ring shows that it has been closed
    /// since. The ring is asked at most once in 2 s.
    async fn glance_at_name(&self, project: ProjectId, name: &str, recency: Recency) {
        let (naming, now) = (self.naming(project, name), keel_net::now());
        if !(now - CONFIRMATION_AGE..=now).contains(&naming.shown.lock().1) {
            // Other calls do not wait for this answer.
            naming.shown.lock().1 = now;
            let glance = async {
                if !self.ring_confirms(&Key::new(project, ""), name, recency).await? {
                    self.client.look_up_project(name, Recency::Fresh).await?;
                }
                Result::<(), Error>::Ok(())
            };
            // The ring's next read goes by what a search finds.
            let search = if recency == Recency::Newest { NAME_PATIENCE } else { Duration::ZERO };
            _ = tokio::time::timeout(GLANCE_PATIENCE + search, Box::pin(glance)).await;
        }
    }

    /// Whether the project is known to have existed just now, or its cached name has been updated.
    async fn try_to_confirm(&self, key: &Key, name: &str) -> bool {
        let patience = self.patience.map_or(NAME_PATIENCE, |patience| patience.min(NAME_PATIENCE));
        tokio::time::timeout(patience, Box::pin(self.confirm(key, name))).await.unwrap_or(false)
    }

    async fn confirm(&self, key: &Key, name: &str) -> bool {
        let naming = self.naming(key.project, name);
        // Concurrent calls share one request.
        let mut last = naming.confirmed.lock().await;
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
        let by_ring = async {
            match self.ring_confirms(key, name, Recency::Fresh).await {
                Err(Error::Rewound { .. }) => {
                    self.past_losses().ring_confirms(key, name, Recency::Fresh).await
                }
                is_confirmed => is_confirmed,
            }
        };
        tokio::select! {
            is_confirmed = by_ring => {
                if is_confirmed? { Ok(()) } else { by_catalog().await }
            }
            Ok(()) = by_catalog() => Ok(()),
        }
    }
}

/// Whether the operation is still needed once its project has lost its name. None of these changes a file, a right or a
/// setting.
fn outlasts_the_name(op: &Op) -> bool {
    match op {
        Op::Import(_) | Op::ImportNews { .. } | Op::FollowCatalog(_) | Op::Appoint(_) => true,
        Op::Call(call) => matches!(call.action, Action::Recall | Action::Cancel),
        _ => false,
    }
}
