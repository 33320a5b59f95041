//! A *roster* is a profile's copy of the catalog's users, devices or invitations.
//!
//! The catalog has no index by name, so only a whole list shows that a name is one person's. A roster is fetched once,
//! and each use brings it up to date by a fresh round of the [feed](super::feed). That proves as much as a fresh listing.
//! A roster's file is only a cache: one that is missing, damaged or old costs time, and never a wrong answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::catalog::{DEVICES, Record, USERS};
use keel_proof::{Document, Era, Key, ProjectId, PublicKey, RingId};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::User;
use super::feed::{Changed, Feed};
use crate::profile::shelf;
use crate::{Error, Recency};

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Roster {
    /// The catalog's era before the last round began.
    era: Era,
    cursor: String,
    records: BTreeMap<String, Record>,
}

impl Document for Roster {
    const KIND: &'static str = "roster";
    const FORMAT: u32 = 1;
}

impl Roster {
    fn apply(&mut self, Changed { versions, reset }: Changed) {
        // The catalog is never split, so a reset is of all its paths.
        if reset.is_some() {
            self.records.clear();
        }
        for (path, version) in versions {
            let has_ended = |record: &Record| matches!(record, Record::Invitation(it) if it.is_ended());
            match Record::from_metadata(&version.metadata).filter(|record| !has_ended(record)) {
                Some(record) => self.records.insert(path, record),
                None => self.records.remove(&path),
            };
        }
    }
}

/// The last reading of the users' keys. The calls that were waiting when it began share it.
#[derive(Default)]
pub(super) struct LastReading(Mutex<Option<Reading>>);

enum Reading {
    Done { began: Instant, keys: Arc<BTreeSet<PublicKey>> },
    Failed { ended: Instant },
}

impl User {
    /// The keys of all who were enrolled, and all devices that were added, before this call, even if they have been revoked.
    pub(crate) async fn enrolled_keys(&self) -> Result<Arc<BTreeSet<PublicKey>>, Error> {
        let visitor = User { patience: self.patience, ..self.client.visitor() };
        let read = async {
            let key = |record| match record {
                Record::User(user) => Some(user.key),
                Record::Device(device) => Some(device.key()),
                _ => None,
            };
            let (users, devices) = tokio::try_join!(
                visitor.roster(USERS, Recency::Fresh),
                visitor.roster(DEVICES, Recency::Fresh)
            )?;
            Ok(Arc::new(BTreeSet::from_iter(users.into_iter().chain(devices).filter_map(key))))
        };
        let asked = Instant::now();
        let mut last = self.client.0.enrolled.0.lock().await;
        match &*last {
            Some(Reading::Done { began, keys }) if asked < *began => Ok(Arc::clone(keys)),
            // In an outage the calls must not each wait in turn.
            Some(Reading::Failed { ended }) if asked < *ended => {
                drop(last);
                read.await
            }
            _ => {
                let (began, keys) = (Instant::now(), read.await);
                *last = Some(match &keys {
                    Ok(keys) => Reading::Done { began, keys: Arc::clone(keys) },
                    Err(_) => Reading::Failed { ended: Instant::now() },
                });
                keys
            }
        }
    }

    /// The catalog's records in this folder, by path. Invitations that have ended may be left out.
    pub(super) async fn roster(&self, folder: &str, recency: Recency) -> Result<Vec<Record>, Error> {
        let catalog = self.client.committee(RingId::CATALOG);
        let can_follow = recency == Recency::Fresh;
        let Some(profile) = self.client.0.roster_folder.get().filter(|_| can_follow) else {
            return Ok(self.records_under(folder.into(), recency).await?.all().cloned().collect());
        };
        let path = profile.join(folder.trim_end_matches('/')).with_extension("cache");
        let (prefix, text) = (Key::new(ProjectId::CATALOG, folder), tokio::fs::read(&path).await);
        // ⚠ A round that a recovery cut in two may have mixed the two histories, so no roster outlives its era.
        let kept =
            text.ok().and_then(|text| Roster::from_text(&text).ok()).filter(|it| it.era == catalog.era);
        let resumed = kept.and_then(|it| Some((Feed::resume(self, prefix.clone(), &it.cursor).ok()?, it)));
        let (mut feed, mut roster) =
            resumed.unwrap_or_else(|| (Feed::from_start(self, prefix), Roster::default()));
        let mut has_changed = false;
        while let Some(changed) = Box::pin(feed.next()).await? {
            has_changed |= changed.reset.is_some() || !changed.versions.is_empty();
            roster.apply(changed);
        }
        if has_changed {
            (roster.era, roster.cursor) = (catalog.era, feed.cursor());
            let text = roster.to_text();
            _ = spawn_blocking(move || shelf::replace(&path, text.as_bytes())).await;
        }
        Ok(roster.records.into_values().collect())
    }
}
