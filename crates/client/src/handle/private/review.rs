//! An owner's client *reviews* who holds a private project's key, and removes whoever has been revoked (rule W26).
//!
//! No ring can do that, since only an owner can make a key. A review is one read of the project's members. It goes along
//! with the read that confirms the project's name, or with the one that renews a writer's lease, so it adds no round trip.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use futures_util::future::BoxFuture;
use keel_proof::{Found, Key, ProjectId, PublicKey, Query, Refusal, Right, Time};
use parking_lot::Mutex;

use super::keys::{LEASE, NEARBY_AGE, NEARBY_PATIENCE, RENEWAL_AGE, is_within};
use super::members::{ATTEMPTS, outlast_leases};
use crate::handle::UPDATE_PATIENCE;
use crate::handle::settings::OVERTAKEN;
use crate::private::keyring::Keyring;
use crate::{Error, Recency, Role, User};

/// The longest that the lookup of a name waits for a change of key.
const CHANGE_PATIENCE: Duration = Duration::from_secs(10);

/// What is kept in memory of one project's reviews.
#[derive(Default)]
pub(super) struct Reviews {
    /// The time of the newest state in which every right that should have ended has.
    passed: Mutex<Time>,
    /// When the lookup of a name last began one.
    tried: Mutex<Time>,
}

/// The first ring's grants, as of some time.
struct Grants {
    owners: BTreeSet<PublicKey>,
    revoked: Vec<PublicKey>,
    as_of: Time,
}

/// A change of key that this user's client has made by itself. Its `Display` says what she should know.
#[derive(Clone, Debug)]
pub struct NewKey {
    name: String,
    revoked: Vec<PublicKey>,
    /// The holders whom the revoked users had brought in.
    brought_in: BTreeSet<PublicKey>,
    has_recovery_key: bool,
}

impl fmt::Display for NewKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, revoked, brought_in, has_recovery_key } = self;
        write!(f, "keel://{name} has a new key, since these keys were revoked: {}.", listed(revoked))?;
        if !brought_in.is_empty() {
            let keys = listed(brought_in);
            write!(
                f,
                " They had brought in these, which stay; `keel unshare` any that is their own: {keys}."
            )?;
        }
        if !has_recovery_key {
            write!(
                f,
                " The project now has no recovery key; `keel project recovery-key {name} FILE` makes one."
            )?;
        }
        Ok(())
    }
}

fn listed<'a>(keys: impl IntoIterator<Item = &'a PublicKey>) -> String {
    Vec::from_iter(keys.into_iter().map(ToString::to_string)).join(", ")
}

impl User {
    /// The changes of key that reviews have made since the last call.
    pub fn take_new_keys(&self) -> Vec<NewKey> {
        std::mem::take(&mut self.private.new_keys.lock())
    }

    /// For whoever has just told every ring of a revocation: waits until no owner can still go by an earlier review.
    pub async fn outlast_reviews(&self) -> Result<(), Error> {
        let told = keel_net::now();
        let may_have_private = match self.projects(Recency::Fresh).await {
            // She has ended her own key.
            Err(Error::NotEnrolled) => true,
            projects => projects?.iter().any(|project| project.id.is_private()),
        };
        if may_have_private {
            outlast_leases(told).await;
        }
        Ok(())
    }

    /// Whether this user is an owner, and her last review was more than `age` before `time`.
    pub(super) fn is_review_due(&self, project: ProjectId, time: Time, age: Duration) -> bool {
        !is_within(*self.cached(project).reviews.passed.lock(), time, age)
            && self.known_keyring(project).is_owner(&self.key())
            && self.require_accepted(project).is_ok()
    }

    /// Reviews the holders, if that is due. ⚠ An owner encrypts nothing until this has succeeded.
    pub(super) async fn review_holders(&self, project: ProjectId) -> Result<(), Error> {
        if !self.is_review_due(project, keel_net::now(), RENEWAL_AGE) {
            return Ok(());
        }
        let patient = self.with_patience(self.patience.unwrap_or(UPDATE_PATIENCE));
        let grants = match self.nearby_grants(project).await {
            Ok(grants) => grants,
            Err(_) => patient.grants(project, Recency::Fresh).await?,
        };
        patient.act_on(project, grants).await
    }

    /// As [`Self::review_holders`], for a caller who may only want to read. She neither fails nor waits for a ring that is away.
    /// Any member does this, since a reader's keyring may be too old to show that she has become an owner.
    pub(in crate::handle) async fn try_to_review_holders(&self, project: ProjectId) {
        if !project.is_private() || self.private.trust.lock().is_forgotten(project) {
            return;
        }
        let now = keel_net::now();
        let cached = self.cached(project);
        let last = [&cached.reviews.passed, &cached.reviews.tried];
        if last.iter().any(|time| is_within(*time.lock(), now, LEASE)) {
            return;
        }
        *cached.reviews.tried.lock() = now;
        if let Ok(grants) = self.nearby_grants(project).await {
            _ = tokio::time::timeout(CHANGE_PATIENCE, self.act_on(project, grants)).await;
        }
    }

    async fn nearby_grants(&self, project: ProjectId) -> Result<Grants, Error> {
        self.with_patience(NEARBY_PATIENCE).grants(project, Recency::Within(NEARBY_AGE)).await
    }

    async fn grants(&self, project: ProjectId, recency: Recency) -> Result<Grants, Error> {
        // A loss is for the caller's own read or save to report.
        let user = self.past_losses();
        let key = Key::new(project, "");
        let mut grants = Grants { owners: BTreeSet::new(), revoked: Vec::new(), as_of: keel_net::now() };
        let mut page = Some(PublicKey([0; 32]));
        while let Some(from) = page {
            let (reading, evidence) =
                user.send(&key, Query::Members { key: key.clone(), from }, None, recency).await?;
            let Found::Members { members, revoked, next, .. } = reading.found else {
                unreachable!("members were looked up")
            };
            if recency != Recency::Fresh {
                grants.as_of = grants.as_of.min(evidence.certificate.header.time);
            }
            grants
                .owners
                .extend(members.iter().filter(|(_, right)| *right == Right::Own).map(|(user, _)| *user));
            grants.revoked.extend(revoked);
            page = next;
        }
        Ok(grants)
    }

    /// Ends the rights that should have ended. The future is boxed, since an update may itself need a lease.
    fn act_on(&self, project: ProjectId, grants: Grants) -> BoxFuture<'static, Result<(), Error>> {
        let user = self.in_the_present();
        Box::pin(async move {
            if grants.owners.contains(&user.key()) && !grants.revoked.contains(&user.key()) {
                user.remove_revoked(project, grants.revoked).await?;
                user.lower_recovery_keys(project, &grants.owners).await?;
            }
            *user.cached(project).reviews.passed.lock() = grants.as_of;
            Ok(())
        })
    }

    /// This user saves under the new key at once, and other writers do when their leases end.
    async fn remove_revoked(&self, project: ProjectId, revoked: Vec<PublicKey>) -> Result<(), Error> {
        if revoked.is_empty() {
            return Ok(());
        }
        self.require_members_confirmed(project).await?;
        for _ in 0..ATTEMPTS {
            // She need not have accepted this keyring. The entry adds no holder, and she encrypts nothing under its key.
            let (log, _) = self.keyring_to_change(project, &[]).await?;
            let changes = log.keyring.with_consequences(revoked.iter().map(|user| (*user, None)).collect());
            let entry =
                log.keyring.change(self.session.secret(), log.length, &changes, keel_net::entropy())?;
            let decided = self.append(log, entry, changes.keys().map(|user| (*user, None)).collect()).await?;
            if decided.value != OVERTAKEN {
                decided.saved()?;
                self.note_new_key(project, revoked);
                return Ok(());
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }

    /// Earlier releases gave a recovery key an owner's right. Only the keyring tells it from an owner (rule W25).
    async fn lower_recovery_keys(
        &self,
        project: ProjectId,
        owners: &BTreeSet<PublicKey>,
    ) -> Result<(), Error> {
        if self.known_keyring(project).founder().is_none() {
            self.past_losses().read_keyring(project, Recency::NEVER_BACKWARD).await?;
        }
        if recovery_keys(&self.known_keyring(project)).is_disjoint(owners) {
            return Ok(());
        }
        self.require_members_confirmed(project).await?;
        for _ in 0..ATTEMPTS {
            let (log, _) = self.keyring_to_change(project, &[]).await?;
            let keys = &recovery_keys(&log.keyring) & owners;
            // ⚠ The entry changes nothing. Its position ensures that none of these keys has been removed meanwhile.
            let entry = log.keyring.change(
                self.session.secret(),
                log.length,
                &BTreeMap::new(),
                keel_net::entropy(),
            )?;
            let grants = Vec::from_iter(keys.into_iter().map(|key| (key, Some(Right::Recover))));
            let decided = self.append(log, entry, grants).await?;
            if decided.value != OVERTAKEN {
                return decided.saved().map(drop);
            }
        }
        Err(Error::Refused(Refusal::Outdated))
    }

    /// ⚠ Rule W24. An entry that nobody has asked for must not take the place of one that another owner has yet to put back.
    async fn require_members_confirmed(&self, project: ProjectId) -> Result<(), Error> {
        if self.past_losses().is_confirmed_at(&Key::new(project, ""), Recency::Fresh).await?.value {
            Ok(())
        } else {
            Err(Error::Refused(Refusal::Unconfirmed))
        }
    }

    fn note_new_key(&self, project: ProjectId, revoked: Vec<PublicKey>) {
        let keyring = self.known_keyring(project);
        let new_key = NewKey {
            name: self.client.name_of(project).unwrap_or_else(|| project.to_string()),
            brought_in: revoked.iter().flat_map(|user| keyring.brought_in_by(*user, self.key())).collect(),
            has_recovery_key: !recovery_keys(&keyring).is_empty(),
            revoked,
        };
        tracing::warn!("{new_key}");
        self.private.new_keys.lock().push(new_key);
    }
}

fn recovery_keys(keyring: &Keyring) -> BTreeSet<PublicKey> {
    let holders = keyring.holders().iter();
    holders.filter(|(_, holder)| holder.role == Role::Recovery).map(|(key, _)| *key).collect()
}
