//! Getting a private project's keys: any generation for decrypting, and the current one for encrypting.
//!
//! It would not help for a ring to refuse a save under an old key, since a faulty member has seen the bytes by
//! then. So a writer encrypts only with a key that was current at most [`LEASE`] ago, and a change of key waits
//! that long before it is reported as done.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use keel_proof::{Blob, Era, Found, Key, KeyRange, ProjectId, Query, Refusal, Time};
use parking_lot::Mutex;

use super::copies::Copies;
use super::review::Reviews;
use crate::handle::UPDATE_PATIENCE;
use crate::handle::turns::Turns;
use crate::private::cipher::{Keys, ProjectKey};
use crate::private::encoder::Encoder;
use crate::private::keyring::Keyring;
use crate::private::trust::Known;
use crate::{Certified, Error, Fingerprint, PrivacyError, Recency, User};

pub(super) const LEASE: Duration = Duration::from_secs(5);

/// A nearby server's copy of the keyring renews the lease, if it is at most `NEARBY_AGE` old and arrives within
/// `NEARBY_PATIENCE`.
pub(super) const NEARBY_AGE: Duration = Duration::from_secs(2);
pub(super) const NEARBY_PATIENCE: Duration = Duration::from_secs(1);

/// A writer renews a lease of this age in the background, so that a busy writer never waits for one.
pub(super) const RENEWAL_AGE: Duration = Duration::from_secs(3);

/// How long a read of the keyring waits for another that is under way.
pub(super) const SHARED_FOR: Duration = Duration::from_secs(2);

/// What is kept in memory of one private project.
#[derive(Default)]
pub(super) struct Cached {
    /// The keys that the user unwrapped, with the fingerprint of the keyring that they came from.
    opened: Mutex<Option<(Option<Fingerprint>, Opened)>>,
    /// The latest time at which the keyring is known to have had no newer key.
    confirmed: Mutex<Time>,
    /// Concurrent saves and reads share one read of the keyring.
    reading: Turns,
    pub reviews: Reviews,
    pub copies: Mutex<Copies>,
}

pub(super) type Opened = Result<Arc<Keys>, PrivacyError>;

/// The keyring's log, as just read from the ring.
pub(super) struct Log {
    pub keyring: Arc<Keyring>,
    /// The number of entries in the log, including invalid entries.
    pub length: u64,
    /// The era of the project's first ring.
    pub era: Era,
    /// ⚠ Rule W24. If not, a recovery may have lost a change of key that this user never saw, so the log gives no lease.
    pub are_members_confirmed: bool,
    range: KeyRange,
    as_of: Time,
}

/// Some entries of a keyring's log.
pub(super) struct Page {
    pub entries: Vec<Blob>,
    pub has_more: bool,
    are_members_confirmed: bool,
}

/// Whether `stamp` is no more than `age` before `time`. One in the future is not, since the clock has been set back.
pub(super) fn is_within(stamp: Time, time: Time, age: Duration) -> bool {
    (time - age..=keel_net::now()).contains(&stamp)
}

impl User {
    /// The encoder for this project. ⚠ Get it only once the plain text is in hand, and again for each later piece,
    /// so that the lease still holds when the key is used.
    pub(in crate::handle) async fn encoder(&self, project: ProjectId) -> Result<Encoder, Error> {
        match Encoder::public(project) {
            Some(encoder) => Ok(encoder),
            None => self.current_key(project).await.map(Encoder::private),
        }
    }

    pub(super) async fn current_key(&self, project: ProjectId) -> Result<Arc<ProjectKey>, Error> {
        let (cached, began) = (self.cached(project), keel_net::now());
        if !self.has_lease(project, began, LEASE) {
            let user = self.clone();
            let renewal = async move {
                if user.has_lease(project, began, LEASE) {
                    return Ok(());
                }
                // Connecting to the leader then overlaps with renewing the lease.
                user.client.driver().dial_leader(&Key::new(project, ""));
                user.renew_lease(project).await
            };
            cached.reading.take(SHARED_FOR, Box::pin(renewal)).await?;
        } else if !self.has_lease(project, began, RENEWAL_AGE) {
            let user = self.clone();
            // If this fails, the first save after the lease has ended tries again, and reports the error.
            cached.reading.take_if_free(Box::pin(async move { _ = user.renew_lease(project).await }));
        }
        let keys = self.known_keys(project)?;
        self.require_accepted(project)?;
        Ok(Arc::clone(keys.current()))
    }

    /// The user's keys, including this generation if the project has it. The outer error means that the keyring
    /// could not be read, and the inner error that it gives this user no keys.
    pub(super) async fn keys_up_to(&self, project: ProjectId, generation: u32) -> Result<Opened, Error> {
        if !self.has_key(project, generation) {
            let read = self.clone().read_keyring_for(project, generation);
            self.cached(project).reading.take(SHARED_FOR, read).await?;
        }
        Ok(self.known_keys(project))
    }

    fn has_key(&self, project: ProjectId, generation: u32) -> bool {
        self.known_keys(project).is_ok_and(|keys| keys.has(generation))
    }

    /// Reads the keyring, unless the user has this generation by now. A nearby copy is tried first.
    fn read_keyring_for(self, project: ProjectId, generation: u32) -> BoxFuture<'static, Result<(), Error>> {
        Box::pin(async move {
            if !self.has_key(project, generation) {
                _ = self.with_patience(NEARBY_PATIENCE).read_keyring(project, Recency::NEVER_BACKWARD).await;
            }
            if !self.has_key(project, generation) {
                let fresh = self.read_keyring(project, Recency::Fresh).await;
                if matches!(fresh, Ok(_) | Err(Error::Privacy(PrivacyError::KeyringRolledBack))) {
                    self.read_copies(project, Recency::Fresh, |keyring| keyring.generations() > generation)
                        .await?;
                }
                if !self.has_key(project, generation) {
                    fresh?;
                }
            }
            Ok(())
        })
    }

    /// The user's keys from the remembered keyring. Nothing is sent.
    pub(super) fn known_keys(&self, project: ProjectId) -> Opened {
        let (keyring, cached) = (self.known_keyring(project), self.cached(project));
        let mut opened = cached.opened.lock();
        opened.take_if(|(of, _)| *of != keyring.fingerprint());
        opened
            .get_or_insert_with(|| (keyring.fingerprint(), keyring.open(self.session.secret()).map(Arc::new)))
            .1
            .clone()
    }

    /// Fails unless the user founded the project, or has checked its keyring against a fingerprint. Anyone can
    /// found a private project and wrap its key for this user, so holding a key says nothing about who else holds
    /// it.
    pub(super) fn require_accepted(&self, project: ProjectId) -> Result<(), PrivacyError> {
        let trust = self.private.trust.lock();
        // When a name is used again, faulty servers could bring back the removed project, with its old members.
        if trust.is_forgotten(project) {
            return Err(PrivacyError::Forgotten);
        }
        let is_accepted =
            |known: &Known| known.accepted.is_some() || known.keyring.founder() == Some(self.key());
        if trust.keyring(project).is_some_and(is_accepted) { Ok(()) } else { Err(PrivacyError::NotAccepted) }
    }

    pub(super) fn known_keyring(&self, project: ProjectId) -> Arc<Keyring> {
        let known = self.private.trust.lock().keyring(project).map(|known| Arc::clone(&known.keyring));
        known.unwrap_or_else(|| Keyring::empty(self.client.directory().cluster, project).into())
    }

    /// Brings the remembered keyring up to date.
    pub(super) async fn read_keyring(&self, project: ProjectId, recency: Recency) -> Result<Log, Error> {
        let log = self.read_keyring_from((*self.known_keyring(project)).clone(), recency).await?;
        self.learn_keyring(&log.keyring, None);
        let cached = self.cached(project);
        cached.copies.lock().note(log.keyring.generations(), &log.range);
        if !log.are_members_confirmed {
            return Ok(log);
        }
        let mut confirmed = cached.confirmed.lock();
        // An earlier confirmation that lies in the future is from before the clock was set back.
        *confirmed = if *confirmed <= keel_net::now() { log.as_of.max(*confirmed) } else { log.as_of };
        Ok(log)
    }

    /// Reads and verifies the entries that follow this keyring's last. Nothing is remembered.
    pub(super) async fn read_keyring_from(
        &self,
        mut keyring: Keyring,
        recency: Recency,
    ) -> Result<Log, Error> {
        let (project, began) = (keyring.project(), keel_net::now());
        let (mut position, verifier) = (keyring.position(), self.verifier());
        let (mut recency, mut first_stamp) = (recency, None);
        loop {
            let (Page { entries, has_more, are_members_confirmed }, provenance) =
                self.keyring_page(&Key::new(project, ""), position, recency).await?.split();
            if first_stamp.is_none() && !keyring.ends_with(entries.first()) {
                return Err(PrivacyError::KeyringRolledBack.into());
            }
            let stamp =
                if recency == Recency::Fresh { began } else { provenance.certificate.header.time.min(began) };
            let as_of = *first_stamp.get_or_insert(stamp);
            for entry in entries {
                keyring.apply(&verifier, position, &entry);
                position += 1;
            }
            if !has_more {
                let (era, range) =
                    (provenance.certificate.header.era, provenance.certificate.header.range.clone());
                return Ok(Log {
                    keyring: keyring.into(),
                    length: position,
                    era,
                    are_members_confirmed,
                    range,
                    as_of,
                });
            }
            recency = Recency::NEVER_BACKWARD;
        }
    }

    /// The entries from this position on in the key's ring.
    pub(super) async fn keyring_page(
        &self,
        key: &Key,
        from: u64,
        recency: Recency,
    ) -> Result<Certified<Page>, Error> {
        let (reading, provenance) =
            self.ask(key, Query::Keyring { key: key.clone(), from }, None, recency).await?;
        let Found::Keyring { entries, has_more, are_members_confirmed } = reading.found else {
            unreachable!("a keyring was looked up")
        };
        Ok(provenance.with(Page { entries, has_more, are_members_confirmed }))
    }

    /// Remembers a verified keyring. The first use of a private project also pins its name to its id.
    pub(super) fn learn_keyring(&self, keyring: &Arc<Keyring>, accepted: Option<Time>) {
        let (project, name) = (keyring.project(), self.client.name_of(keyring.project()));
        // Only `accept` pins a name that the project was not created with.
        let is_first =
            |name: &String| self.client.known_project(name).is_none_or(|it| it.first_name() == name);
        let name = name.filter(is_first);
        self.change_trust(|trust| {
            trust.learn(project, Known { keyring: Arc::clone(keyring), accepted });
            let is_free = |name: &String| {
                trust.pinned(name).is_none() && trust.bound(name).is_none_or(|bound| bound == project)
            };
            if let Some(name) = name.filter(|name| is_free(name) && !trust.is_forgotten(project)) {
                trust.pin(&name, Some(project));
            }
        });
    }

    /// Whether the keyring was confirmed no more than `age` before `time`, and by an owner also reviewed.
    fn has_lease(&self, project: ProjectId, time: Time, age: Duration) -> bool {
        let confirmed = *self.cached(project).confirmed.lock();
        is_within(confirmed, time, age) && !self.is_review_due(project, time, age)
    }

    async fn renew_lease(&self, project: ProjectId) -> Result<(), Error> {
        let (confirmed, reviewed) = tokio::join!(self.confirm_keyring(project), self.review_holders(project));
        confirmed.and(reviewed)?;
        // The keyring may only now have shown that this user is an owner.
        self.review_holders(project).await
    }

    async fn confirm_keyring(&self, project: ProjectId) -> Result<(), Error> {
        let nearby = self.with_patience(NEARBY_PATIENCE);
        if nearby
            .read_keyring(project, Recency::Within(NEARBY_AGE))
            .await
            .is_ok_and(|log| log.are_members_confirmed)
            && self.known_keys(project).is_ok()
        {
            return Ok(());
        }
        let patient = self.with_patience(self.patience.unwrap_or(UPDATE_PATIENCE));
        let log = match patient.read_keyring(project, Recency::Fresh).await {
            Err(Error::Rewound { .. }) => patient.past_losses().read_keyring(project, Recency::Fresh).await,
            read => read,
        }?;
        if log.are_members_confirmed { Ok(()) } else { Err(Error::Refused(Refusal::Unconfirmed)) }
    }

    pub(super) fn cached(&self, project: ProjectId) -> Arc<Cached> {
        Arc::clone(self.private.cached.lock().entry(project).or_default())
    }
}
