//! Changing who holds a private project's key, and checking that a keyring is the one that its owners mean.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_proof::catalog::Project;
use keel_proof::{Blob, Era, Key, Op, Outcome, ProjectId, PublicKey, Refusal, Right, Time};

use super::keys::{LEASE, Log};
use crate::handle::PlaceOfRight;
use crate::handle::settings::{Grant, OVERTAKEN};
use crate::private::keyring::Keyring;
use crate::{Certified, Class, Error, Fingerprint, Holder, PrivacyError, Recency, Role, User};

/// How often an entry is tried. It is tried again only if another owner's entry was appended first.
pub(super) const ATTEMPTS: usize = 16;

/// The longest wait for leases to end. No ring takes a request from a client whose clock is this far behind the
/// ring's.
const LONGEST_WAIT: Duration = Duration::from_secs(70);

/// A private project's keyring, as verified against its owners' signatures.
#[derive(Clone, Debug)]
pub struct KeyHolders {
    pub holders: BTreeMap<PublicKey, Holder>,
    /// `None` until this user has accepted the project, since the servers could have chosen the keyring.
    pub fingerprint: Option<Fingerprint>,
}

/// What becomes of the keys that a removed member brought into a private project.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddedKeys {
    Remove,
    Keep,
}

/// A keyring, and the outcome of the restored entry that has made a wanted change, if one has.
type Restored = (Log, Option<Certified<Outcome>>);

impl User {
    pub async fn key_holders(&self, project: ProjectId) -> Result<KeyHolders, Error> {
        self.key_holders_as_of(project, Recency::Fresh).await
    }

    pub async fn key_holders_as_of(&self, project: ProjectId, recency: Recency) -> Result<KeyHolders, Error> {
        let keyring = self.read_keyring(project, recency).await?.keyring;
        let fingerprint = keyring.fingerprint().filter(|_| self.require_accepted(project).is_ok());
        Ok(KeyHolders { holders: keyring.holders().clone(), fingerprint })
    }

    /// Pins the name to the fingerprint's project, and checks that the keyring has the fingerprint's entry. Only then
    /// may this user save in the project, unless they founded it. The pin stays even if the check fails.
    pub async fn accept_project(&self, name: &str, fingerprint: &Fingerprint) -> Result<(), Error> {
        let project = fingerprint.project;
        self.change_trust(|trust| trust.pin(name, Some(project)));
        if self.client.look_up_project(name, Recency::Fresh).await?.is_none_or(|found| found.id != project) {
            return Err(PrivacyError::NoSuchFingerprint(name.into()).into());
        }
        let (keyring, known) = (self.read_whole_keyring(project).await?, self.known_keyring(project));
        // An owner's signature does not rule out a fork. An honest owner, or a recovery key, signs one if servers
        // hide the last entries.
        let goes_back =
            known.has_newer_key_than(&keyring) || (known.includes(fingerprint) && !keyring.extends(&known));
        // A new key on the other branch is no comfort, since whoever was removed on this one may have made it.
        let drops_a_key = self.require_accepted(project).is_ok() && !keyring.has_each_key_of(&known);
        if !keyring.includes(fingerprint) || goes_back || drops_a_key {
            return Err(PrivacyError::KeyringRolledBack.into());
        }
        self.learn_keyring(&keyring, Some(keel_net::now()));
        Ok(())
    }

    /// As [`Self::accept_project`], with whatever the servers show now.
    pub async fn accept_project_unchecked(&self, record: &Project) -> Result<(), Error> {
        self.accept_name(record)?;
        let project = record.id;
        let keyring = self.read_keyring(project, Recency::Fresh).await?.keyring;
        keyring.fingerprint().ok_or(PrivacyError::NoKeyring)?;
        self.learn_keyring(&keyring, Some(keel_net::now()));
        Ok(())
    }

    /// Gives a new private project its first key, unless it has one.
    pub(in crate::handle) async fn found_keyring(&self, project: &Project) -> Result<(), Error> {
        for _ in 0..ATTEMPTS {
            let (log, _) = self.keyring_to_change(project.id, &[]).await?;
            if log.keyring.founder().is_some() {
                return Ok(self.require_accepted(project.id)?);
            }
            let entry = log.keyring.found(project, self.session.secret(), log.length, keel_net::entropy())?;
            let outcome = self.append(log, entry, Vec::new()).await?;
            if outcome.value != OVERTAKEN {
                return outcome.saved().map(drop);
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }

    /// Changes these users' rights and the keyring together. After a removal, it returns only once no writer can still be
    /// using the old key.
    pub(in crate::handle) async fn change_holders(
        &self,
        project: ProjectId,
        grants: &[Grant],
        added_keys: Option<AddedKeys>,
    ) -> Result<Certified<Outcome>, Error> {
        // Under an earlier ruleset, no entry would keep a note from undoing a later decision.
        self.await_first_level(&Key::new(project, "")).await?;
        let (decided, is_new_key) = self.decide_holders(project, grants, added_keys).await?;
        let header = &decided.certificate.header;
        let is_noted = decided.value.is_applied();
        let kept = grants.iter().filter(|(_, right)| is_noted && *right >= Some(Right::Read));
        let noted = self.note_rights(PlaceOfRight::Project(project), kept.copied().collect(), header).await;
        self.await_decision(project, &decided).await?;
        if decided.saved().is_ok() && is_new_key {
            outlast_leases(decided.certificate.header.time).await;
        }
        noted.map(|()| decided)
    }

    /// Submits that change to the first ring, and waits for nothing else. It also returns whether the entry has a new key.
    async fn decide_holders(
        &self,
        project: ProjectId,
        grants: &[Grant],
        added_keys: Option<AddedKeys>,
    ) -> Result<(Certified<Outcome>, bool), Error> {
        let asked = BTreeMap::from_iter(grants.iter().copied());
        for _ in 0..ATTEMPTS {
            let (log, repeated) = self.keyring_to_change(project, grants).await?;
            if let Some(decided) = repeated {
                return Ok((decided, false));
            }
            // An entry would take the place of any that is still lost, and its author may have handed the keyring over.
            if !log.are_members_confirmed && has_role_for(&log.keyring, grants) {
                self.require_accepted(project)?;
                return Ok((self.decide(project, Op::Share { grants: grants.to_vec() }).await?, false));
            }
            let changes = asked.iter().map(|(user, right)| (*user, right.map(role_with)));
            let mut changes = log.keyring.with_consequences(changes.collect());
            // An owner who only loses that right is no leaver, though her recovery keys go.
            let is_removal = asked.values().any(Option::is_none);
            let leavers = changes.iter().filter(|(_, role)| is_removal && role.is_none());
            let added = leavers.flat_map(|(leaver, _)| log.keyring.brought_in_by(*leaver, self.key()));
            let added = BTreeSet::from_iter(added.filter(|user| !changes.contains_key(user)));
            if added_keys == Some(AddedKeys::Remove) {
                changes.extend(added.iter().map(|user| (*user, None)));
            }
            let entry =
                log.keyring.change(self.session.secret(), log.length, &changes, keel_net::entropy())?;
            self.require_accepted(project)?;
            if added_keys.is_none() && !added.is_empty() {
                return Err(PrivacyError::AddedKeys(Vec::from_iter(added)).into());
            }

            let grants =
                Vec::from_iter(changes.keys().map(|user| (*user, asked.get(user).copied().flatten())));
            let decided = self.append(log, entry, grants).await?;
            if decided.value != OVERTAKEN {
                return Ok((decided, changes.values().any(Option::is_none)));
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }

    /// Puts back the keyrings' entries that this user has seen in the projects that she owns, and that a recovery has dropped.
    /// Until then, an owner who never saw one may make another in its place.
    pub async fn restore_lost_keys(&self) -> Result<(), Error> {
        let mut all = Ok(());
        for project in self.trust().pinned_projects() {
            all = all.and(self.restore_lost_keys_of(project).await);
        }
        all
    }

    async fn restore_lost_keys_of(&self, project: ProjectId) -> Result<(), Error> {
        let known = self.known_keyring(project);
        if self.require_accepted(project).is_err() {
            return Ok(());
        }
        // Her promotion may have been lost, or her demotion.
        let was_owner = known.is_owner(&self.key());
        let empty = Keyring::empty(self.client.directory().cluster, project);
        let shown = match self.read_keyring_from(empty, Recency::Fresh).await {
            Ok(shown) => shown,
            Err(error) if was_owner && error.class() == Class::Unavailable => return Err(error),
            Err(error @ Error::Refused(Refusal::Unconfirmed)) if was_owner => return Err(error),
            Err(_) => return Ok(()),
        };
        if shown.keyring.extends(&known) || !(was_owner || shown.keyring.is_owner(&self.key())) {
            return Ok(());
        }
        let has_lost_a_key = !shown.keyring.has_each_key_of(&known);
        let returned = Vec::from_iter(known.removals_missing_from(&shown.keyring, self.key()));
        let restored = if known.extends(&shown.keyring) {
            self.restore_keyring(project, &[]).await.map(drop)
        } else {
            self.remove_on_another_branch(shown, &returned).await
        };
        match restored {
            Err(
                Error::Refused(Refusal::Denied)
                | Error::Privacy(PrivacyError::NotOwner | PrivacyError::NoKey),
            ) => {
                let name = self.client.name_of(project).unwrap_or_else(|| project.to_string());
                if returned.is_empty() {
                    Ok(())
                } else {
                    Err(PrivacyError::RemovalLost(name, returned).into())
                }
            }
            restored => {
                restored?;
                if has_lost_a_key {
                    outlast_leases(keel_net::now()).await;
                }
                Ok(())
            }
        }
    }

    /// Removes these holders from a keyring in which other entries have taken the place of the lost ones. ⚠ The user does
    /// not move to that branch, since whoever she had removed may have made it.
    async fn remove_on_another_branch(&self, log: Log, users: &[PublicKey]) -> Result<(), Error> {
        if users.is_empty() {
            return Ok(());
        }
        let (project, position) = (log.keyring.project(), log.length);
        let (changes, grants) = users.iter().map(|user| ((*user, None), (*user, None))).unzip();
        let entry = log.keyring.change(self.session.secret(), position, &changes, keel_net::entropy())?;
        let decided = self.decide(project, Op::AppendToKeyring { position, entry, grants }).await?;
        decided.saved()?;
        self.await_decision(project, &decided).await
    }

    /// The keyring, once it has again whatever entries a recovery took from it. See [`Self::restore_keyring`].
    pub(super) async fn keyring_to_change(
        &self,
        project: ProjectId,
        wanted: &[Grant],
    ) -> Result<Restored, Error> {
        match self.read_keyring(project, Recency::Fresh).await {
            Err(Error::Privacy(PrivacyError::KeyringRolledBack)) => {
                self.restore_keyring(project, wanted).await
            }
            // ⚠ A recovery may have lost entries that this user never saw, and a new one would take their place.
            Ok(log) if log.era > Era(0) && self.has_lost_entries(&log).await? => {
                self.restore_keyring(project, wanted).await
            }
            log => Ok((log?, None)),
        }
    }

    async fn has_lost_entries(&self, log: &Log) -> Result<bool, Error> {
        let (project, is_longer) = (log.keyring.project(), |known: &Keyring| !log.keyring.extends(known));
        self.read_copies(project, Recency::Fresh, is_longer).await?;
        Ok(is_longer(&self.known_keyring(project)))
    }

    /// Appends again the entries that the first ring has lost, and that this user has seen or another ring has. Whoever
    /// an entry removes loses their right with it, since the keyring no longer names them afterwards. Other changes of
    /// rights are not restored.
    ///
    /// If `wanted` repeats a lost `share`, its right goes with that entry. A new entry would take the place of any later one
    /// that only someone else has seen.
    async fn restore_keyring(&self, project: ProjectId, wanted: &[Grant]) -> Result<Restored, Error> {
        self.require_accepted(project)?;
        self.read_copies(project, Recency::Fresh, |_| false).await?;
        let (known, shown) = (self.known_keyring(project), self.read_whole_keyring(project).await?);
        let suits = |keyring: &Keyring| {
            wanted.iter().all(|(user, right)| {
                keyring.holders().contains_key(user)
                    && right.is_some_and(|it| (role_with(it) != Role::Member) == keyring.is_owner(user))
            })
        };
        let (mut restored, mut repeated) = ((*shown).clone(), None);
        for (position, entry) in known.entries_missing_from(&shown).into_iter().flatten() {
            // She needs her own right for the entries that follow.
            let is_wanted = suits(&known) && !suits(&restored) && wanted.iter().all(|it| it.0 != self.key());
            let grants = restored.apply_and_list_removed(&self.verifier(), *position, entry).into_iter();
            let mut grants =
                Vec::from_iter(grants.filter(|user| *user != self.key()).map(|user| (user, None)));
            let is_repeated = is_wanted && suits(&restored);
            grants.extend(wanted.iter().filter(|_| is_repeated));
            let op = Op::AppendToKeyring { position: *position, entry: entry.clone(), grants };
            let outcome = self.decide(project, op).await?;
            // Another owner has appended an entry, which may be a fork. Our entries must not follow it.
            if outcome.value == OVERTAKEN {
                break;
            }
            outcome.saved()?;
            repeated = is_repeated.then_some(outcome).or(repeated);
        }
        Ok((self.read_keyring(project, Recency::Fresh).await?, repeated))
    }

    /// The keyring that the ring has, whatever this user was shown before. Nothing is remembered.
    async fn read_whole_keyring(&self, project: ProjectId) -> Result<Arc<Keyring>, Error> {
        let empty = Keyring::empty(self.client.directory().cluster, project);
        Ok(self.read_keyring_from(empty, Recency::Fresh).await?.keyring)
    }

    /// Appends an entry. Once saved, it is remembered at once, so that servers cannot hide it from its own author.
    pub(super) async fn append(
        &self,
        log: Log,
        entry: Blob,
        grants: Vec<Grant>,
    ) -> Result<Certified<Outcome>, Error> {
        let (mut keyring, position) = (Arc::unwrap_or_clone(log.keyring), log.length);
        let is_valid = keyring.apply(&self.verifier(), position, &entry);
        assert!(is_valid, "a keyring takes the entry that it made");
        let outcome = self.decide(keyring.project(), Op::AppendToKeyring { position, entry, grants }).await?;
        if outcome.saved().is_ok() {
            self.learn_keyring(&keyring.into(), None);
        }
        Ok(outcome)
    }
}

/// Whether this is one user's grant, and the keyring gives her the role that goes with it.
fn has_role_for(keyring: &Keyring, grants: &[Grant]) -> bool {
    let [(user, Some(right))] = grants else { return false };
    keyring.holders().get(user).is_some_and(|holder| holder.role == role_with(*right))
}

fn role_with(right: Right) -> Role {
    match right {
        Right::Guest | Right::Add | Right::Read | Right::Write => Role::Member,
        Right::Own => Role::Owner,
        Right::Recover => Role::Recovery,
    }
}

/// Waits until every lease on the old key has ended. Each such lease started either at a header's timestamp no
/// later than `changed`, or at a fresh read that began before now.
pub(super) async fn outlast_leases(changed: Time) {
    tokio::time::sleep((LEASE + changed.since(keel_net::now())).min(LONGEST_WAIT)).await;
}
