//! Getting a private project back, with a recovery key or with one's own former key.
//!
//! Either key only signs the keyring's entry. The user submits that entry herself, once the ring has made her an owner.

use std::collections::BTreeMap;

use keel_proof::catalog::{device_key, user_key};
use keel_proof::{Key, KeyRange, Op, Outcome, ProjectId, PublicKey, Refusal, Right, SecretKey};

use super::members::{ATTEMPTS, KeyHolders};
use crate::handle::settings::OVERTAKEN;
use crate::{Error, Fingerprint, IdentityKind, PrivacyError, Recency, Role, User};

impl User {
    /// Adds a recovery key, which lasts only while this user is an owner. Write its secret to disk first.
    pub async fn add_recovery_key(&self, project: ProjectId, key: PublicKey) -> Result<(), Error> {
        self.change_holders(project, &[(key, Some(Right::Recover))], None).await?.saved().map(drop)
    }

    /// Makes this user an owner, by the authority of a recovery key that was made at `fingerprint`.
    ///
    /// Nobody checks the fingerprint that results. So the recovery key signs only on top of all that this user has
    /// verified, and servers cannot use it to move the user to a former owner's branch of the keyring.
    pub async fn recover_project(
        &self,
        name: &str,
        fingerprint: &Fingerprint,
        recovery_key: SecretKey,
    ) -> Result<KeyHolders, Error> {
        let project = fingerprint.project;
        // What `heir` learns is kept only once all has been checked.
        let (heir, known) = (self.unpinned(), self.known_keyring(project));
        let standing = heir.standing(&Key::new(project, ""), Recency::Fresh).await?.value;
        if standing.is_none_or(|standing| standing.right != Right::Own) {
            Box::pin(heir.become_owner(project, &recovery_key)).await?;
        }
        Box::pin(heir.reopen(project, name)).await?;
        if known.includes(fingerprint) {
            heir.learn_keyring(&known, Some(keel_net::now()));
        } else {
            heir.accept_project(name, fingerprint).await?;
            if !heir.known_keyring(project).extends(&known) {
                return Err(PrivacyError::KeyringRolledBack.into());
            }
        }
        Box::pin(heir.take_key(project, &recovery_key)).await?;
        let shared = heir.key_holders(project).await?;
        self.accept_project(name, &shared.fingerprint.ok_or(PrivacyError::NotAccepted)?).await?;
        match self.review_holders(project).await {
            // She can now confirm the members, which changes the key.
            Err(Error::Refused(Refusal::Unconfirmed)) => {}
            reviewed => reviewed?,
        }
        self.key_holders(project).await
    }

    /// Gives this user the key of a project in which she has an owner's right, by the authority of an owner's key that may
    /// have been revoked. Returns whether it is such a key.
    pub async fn inherit_key(&self, project: ProjectId, former: &SecretKey) -> Result<bool, Error> {
        let known = (*self.known_keyring(project)).clone();
        let keyring = self.read_keyring_from(known, Recency::Fresh).await?.keyring;
        if !keyring.is_owner(&former.public()) {
            return Ok(false);
        }
        // She trusts the keyring as far as a profile of her former key would.
        let is_founder = keyring.founder() == Some(former.public());
        self.learn_keyring(&keyring, is_founder.then(keel_net::now));
        self.take_key(project, former).await?;
        Ok(true)
    }

    /// Has the recovery key give this user an owner's right (rule W25).
    async fn become_owner(&self, project: ProjectId, recovery_key: &SecretKey) -> Result<(), Error> {
        let heir = self.identify(self.key()).await?;
        if !matches!(heir.kind, IdentityKind::User { revoked: false, .. }) {
            return Err(PrivacyError::HeirNotEnrolled.into());
        }
        let record = if heir.person == heir.key { user_key(&heir.key) } else { device_key(&heir.key) };
        let rescuer = self.client.user(SecretKey::from_seed(recovery_key.seed()));
        let rescuer = User { patience: self.patience, ..rescuer };
        for _ in 0..ATTEMPTS {
            let mut enrolment = Box::new(self.prove(record.clone(), Recency::Fresh).await?);
            for op in enrolment.answer.take_early_epoch_changes() {
                self.decide(project, op).await?.saved()?;
            }
            let decided = rescuer.decide(project, Op::Recover { owner: self.key(), enrolment }).await?;
            match decided.value {
                // The catalog's epoch has ended since the proof was made.
                Outcome::Refused(Refusal::Outdated) => {}
                Outcome::Refused(Refusal::Denied) => return Err(Error::Denied),
                _ => {
                    decided.saved()?;
                    return self.await_decision(project, &decided).await;
                }
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }

    /// Restores the project if it has been removed, as an S3 tool may have done.
    async fn reopen(&self, project: ProjectId, name: &str) -> Result<(), Error> {
        if self.client.look_up_project(name, Recency::Fresh).await?.is_none_or(|it| it.id != project) {
            let closed = self.closed_projects(name).await?;
            if let Some(closed) = closed.iter().find(|it| it.project.id == project) {
                self.restore_project(closed, name).await?;
            }
        } else if self.right(project, Recency::Fresh).await?.is_none() {
            // An earlier run may have been cut short.
            self.import_removal(&KeyRange::of(project)).await?;
        }
        Ok(())
    }

    /// Makes this user an owner in the keyring, with an entry that `authority` signs.
    async fn take_key(&self, project: ProjectId, authority: &SecretKey) -> Result<(), Error> {
        for _ in 0..ATTEMPTS {
            let (log, _) = self.keyring_to_change(project, &[]).await?;
            if !log.keyring.is_owner(&authority.public()) {
                return Err(PrivacyError::NoKey.into());
            }
            if log.keyring.holders().get(&self.key()).is_some_and(|holder| holder.role == Role::Owner) {
                return self.await_rings(project).await;
            }
            let changes = BTreeMap::from([(self.key(), Some(Role::Owner))]);
            let entry = log.keyring.change(authority, log.length, &changes, keel_net::entropy())?;
            let outcome = self.append(log, entry, Vec::new()).await?;
            if outcome.value != OVERTAKEN {
                outcome.saved()?;
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }
}
