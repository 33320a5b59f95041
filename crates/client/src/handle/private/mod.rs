//! Applies the cryptography of private projects ([`crate::private`]) to a user's saves and reads.

mod copies;
mod keys;
mod members;
mod recovery;
mod review;
mod set_aside;
mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use keel_proof::catalog::Project;
use keel_proof::{ProjectId, RequestId};
use parking_lot::Mutex;

use super::User;
use super::names::Naming;
use crate::private::trust::{Known, Trust};
use crate::{Error, PrivacyError};
use keys::Cached;
pub use members::{AddedKeys, KeyHolders};
pub use review::NewKey;
pub(super) use versions::{stored_piece, stored_span};

/// What one user knows of private projects, and of the names of all projects.
#[derive(Default)]
pub(super) struct PrivateProjects {
    trust: Mutex<Trust>,
    /// How many times `trust` has changed.
    revision: AtomicU64,
    cached: Mutex<BTreeMap<ProjectId, Arc<Cached>>>,
    new_keys: Mutex<Vec<NewKey>>,
    /// The name by which each project was last found.
    pub found_as: Mutex<BTreeMap<ProjectId, Arc<str>>>,
    pub namings: Mutex<BTreeMap<(ProjectId, String), Arc<Naming>>>,
}

impl User {
    pub(crate) fn trust(&self) -> Trust {
        self.private.trust.lock().clone()
    }

    pub(crate) fn trust_revision(&self) -> u64 {
        self.private.revision.load(Ordering::Acquire)
    }

    /// Merges in what the profile remembers.
    pub(crate) fn recall_trust(&self, mut remembered: Trust) {
        self.change_trust(|trust| {
            remembered.merge(trust);
            *trust = remembered;
        });
    }

    fn change_trust(&self, change: impl FnOnce(&mut Trust)) {
        let mut trust = self.private.trust.lock();
        let before = trust.clone();
        change(&mut trust);
        if *trust != before {
            self.private.revision.fetch_add(1, Ordering::Release);
        }
    }

    /// ⚠ Refuses a project whose name the user has pinned to a different, private project. Every request outside
    /// the catalog passes this check.
    pub(super) fn check_name(&self, project: ProjectId) -> Result<(), Error> {
        let trust = self.private.trust.lock();
        match trust.has_names().then(|| self.client.name_of(project)).flatten() {
            Some(name) => Ok(trust.check_name(&name, project)?),
            None => Ok(()),
        }
    }

    /// The private project that this user knows by this name.
    pub fn pinned_project(&self, name: &str) -> Option<ProjectId> {
        self.private.trust.lock().pinned(name)
    }

    /// The project that this user last meant by this name.
    pub(super) fn means(&self, name: &str) -> Option<ProjectId> {
        let trust = self.private.trust.lock();
        trust.pinned(name).or(trust.bound(name))
    }

    /// The request that took each `PROJECT@SNAPSHOT` which this user has taken or read.
    pub(super) fn known_snapshots(&self) -> Arc<BTreeMap<String, RequestId>> {
        Arc::clone(self.private.trust.lock().snapshots())
    }

    pub(super) fn pin_snapshot(&self, address: &str, request: RequestId) {
        self.change_trust(|trust| trust.pin_snapshot(address, request));
    }

    /// Whether this user made this very record. A restored one names the project's creator too, whoever restored it.
    pub(super) fn has_named(&self, project: &Project) -> bool {
        project.owner == self.key_in(project.id) && project.restored.is_none()
    }

    /// ⚠ Binds the project's name to it, unless the name means another project to this user. Claiming the name for a new
    /// project, or accepting a private one, is consent to the change.
    pub(super) fn bind(&self, project: &Project) -> Result<(), Error> {
        let Project { id, name, owner, .. } = project;
        let trust = self.private.trust.lock();
        trust.check_name(name, *id)?;
        let (bound, is_pinned) = (trust.bound(name), trust.pinned(name).is_some());
        drop(trust);
        // ⚠ Otherwise a lying catalog could give a new name to a project that the user has accepted, with its members.
        if id.is_private() && project.first_name() != name && !is_pinned {
            return Err(PrivacyError::Renamed(name.clone()).into());
        }
        if bound == Some(*id) {
            return Ok(());
        }
        if bound.is_some() && !self.has_named(project) && !is_pinned {
            return Err(Error::ChangedHands { name: name.clone(), creator: *owner });
        }
        self.change_trust(|trust| trust.bind(name, Some(*id)));
        Ok(())
    }

    /// Takes the servers' word that a private project has this name, even if it was created under another. The name must not
    /// mean another project to this user.
    pub fn accept_name(&self, project: &Project) -> Result<(), Error> {
        if self.means(&project.name).is_none_or(|meant| meant == project.id)
            && self.pinned_project(&project.name).is_none()
        {
            self.change_trust(|trust| trust.pin(&project.name, Some(project.id)));
        }
        self.bind(project)
    }

    /// Lets the name mean the project that this user has restored under it. A private one is accepted again only if it
    /// was before.
    pub(super) fn take_back(&self, Project { id, name, .. }: &Project) -> Result<(), Error> {
        self.private.trust.lock().check_name(name, *id)?;
        self.change_trust(|trust| {
            trust.bind(name, Some(*id));
            if id.is_private() {
                trust.pin(name, Some(*id));
            }
            let was_accepted =
                |it: &&Known| it.accepted.is_some() || it.keyring.founder() == Some(self.key());
            if let Some(known) = trust.keyring(*id).filter(was_accepted).cloned() {
                trust.learn(*id, Known { accepted: Some(keel_net::now()), ..known });
            }
        });
        Ok(())
    }

    /// Lets the name mean the project that had it at the last lookup, or else the next one to have it, even if that
    /// is not private. This user saves nothing more in a forgotten private project, unless they accept it again.
    pub fn forget_project(&self, name: &str) {
        let known = self.client.known_project(name).map(|project| project.id);
        self.change_trust(|trust| {
            trust.forget(name, keel_net::now());
            trust.bind(name, known);
        });
    }
}
