//! Projects that have lost their name and that a ring still has, because a recovery dropped a step of their removal
//! (rule W16).
//!
//! The ring goes on taking saves in such a project, and goes on confirming its name. So after a recovery a client asks
//! the catalog about the name again. The project's files are kept, and are reached by its id.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::BoxFuture;
use keel_proof::removal::History;
use keel_proof::{Epoch, Key, Ledger, ProjectId, RingId, Time};
use tokio::time::timeout;

use super::names::CONFIRMATION_AGE;
use super::{Client, User};
use crate::driver::lock;
use crate::{Error, Recency};

/// Stands between the name and the id in the address of a project that was left behind. No name has it.
const SEPARATOR: char = '~';

/// The longest wait for the catalog, since a project keeps working without it.
const CATALOG_PATIENCE: Duration = Duration::from_secs(2);

/// How long a lookup that settled nothing holds. That leaves time for the next one, in the background.
const UNSETTLED: Duration = Duration::from_secs(4);

/// Rings, each with the epoch that its latest recovery began.
pub(super) type Recoveries = Vec<(RingId, Epoch)>;

/// A project that has lost its name, and that a ring still has. It is displayed as advice to a person.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftBehind {
    pub name: String,
    pub project: ProjectId,
}

/// For each project, the latest recovery of each ring after which the catalog has confirmed the project's name. A
/// recovery is known by the epoch that it began.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rechecked(BTreeMap<(ProjectId, RingId), Epoch>);

impl LeftBehind {
    /// Parses `NAME~ID`, which stands for a project's name in an address.
    pub fn parse(text: &str) -> Option<Self> {
        let (name, id) = text.split_once(SEPARATOR)?;
        Some(Self { name: name.into(), project: ProjectId(u128::from_str_radix(id, 16).ok()?) })
    }
}

impl fmt::Display for LeftBehind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, address) = (&self.name, format!("keel://{}{SEPARATOR}{:x}", self.name, self.project.0));
        write!(
            f,
            "a recovery has left an earlier project {name:?} behind. Its members can copy its files with \
             `keel cp -r {address} FOLDER`. An owner then ends it with `keel rm -r {address}` and \
             `keel project rm --erase-history {address}`"
        )
    }
}

impl Rechecked {
    pub fn merge(&mut self, other: Self) {
        for (key, epoch) in other.0 {
            let known = self.0.entry(key).or_default();
            *known = epoch.max(*known);
        }
    }
}

impl Client {
    pub(crate) fn rechecked(&self) -> Rechecked {
        lock(&self.0.rechecked).clone()
    }

    pub(crate) fn note_rechecked(&self, rechecked: Rechecked) {
        lock(&self.0.rechecked).merge(rechecked);
    }

    /// The latest known recovery of the catalog, and of each ring that may hold part of this project.
    pub(super) fn recoveries(&self, project: ProjectId) -> Recoveries {
        self.driver().cluster_view(|cluster_view| cluster_view.last_recoveries(project))
    }

    /// One lookup of a project's name after these recoveries. Gives the time at which it ended.
    fn recheck(self, project: ProjectId, name: String, due: Recoveries) -> BoxFuture<'static, Time> {
        Box::pin(async move {
            // Until a recovery is announced, the catalog may still commit a removal on a freeze that it dropped.
            let directory = self.directory();
            let is_announced = due.iter().all(|(ring, epoch)| {
                *ring == RingId::CATALOG
                    || directory.announcements.get(ring).is_some_and(|known| known.committee.epoch >= *epoch)
            });
            let is_confirmed = async {
                tokio::select! {
                    Ok(fresh) = self.look_up_after_recovery(&name, Recency::Fresh) => fresh.value == Some(project),
                    true = self.some_copy_ends_name(project, &name) => false,
                    else => false,
                }
            };
            if timeout(CATALOG_PATIENCE, is_confirmed).await == Ok(true) && is_announced {
                let checked = due.into_iter().map(|(ring, epoch)| ((project, ring), epoch));
                self.note_rechecked(Rechecked(checked.collect()));
            }
            keel_net::now()
        })
    }

    /// Whether a copy of the catalog shows that the name is no longer this project's. That needs no quorum. The nearest
    /// copy may lag, so each answer is followed by a request for a newer one.
    async fn some_copy_ends_name(&self, project: ProjectId, name: &str) -> bool {
        let mut recency = Recency::NEVER_BACKWARD;
        while let Ok(copy) = self.look_up_after_recovery(name, recency).await {
            if self.known_project(name).is_none_or(|known| known.id != project) {
                return true;
            }
            if copy.age <= CONFIRMATION_AGE {
                break;
            }
            recency = Recency::Within(copy.age - Duration::from_millis(1));
        }
        false
    }

    /// The project's first key in the ring after the one that holds this key, as far as this client knows its rings.
    pub(super) fn next_ring(&self, key: &Key) -> Result<Option<Key>, Error> {
        let end = self.committee(self.ring_of(key)?).range.end.clone();
        Ok(Some(end).filter(|end| end.project == key.project))
    }
}

impl User {
    /// Looks the project's name up again, if there has been a recovery since the catalog last confirmed it. Call it
    /// after the ring has answered, since that answer shows the ring's recoveries. A lookup that settled nothing holds
    /// for a few seconds, or for as long as a plain read may be stale.
    pub(super) async fn recheck_name(&self, project: ProjectId, name: &str, max_stale: Duration) {
        let (client, mut due) = (&self.client, self.client.recoveries(project));
        due.retain(|(ring, epoch)| lock(&client.0.rechecked).0.get(&(project, *ring)) < Some(epoch));
        if due.is_empty() {
            return;
        }
        let lease = lock(&client.0.rechecks).entry((project, due.clone())).or_default().clone();
        let look_up = |_| client.clone().recheck(project, name.into(), due);
        let patience = self.patience.unwrap_or(Duration::MAX);
        _ = timeout(patience, lease.hold(max_stale.max(UNSETTLED), look_up)).await;
    }

    /// `meant`, if its name is known to mean another project or none, and a recovery has left files of it that this
    /// user may read.
    pub(super) async fn left_behind(&self, name: &str, meant: ProjectId) -> Option<LeftBehind> {
        let has_name = self.client.known_project(name).is_some_and(|known| known.id == meant);
        let is_left = !has_name
            && !self.client.recoveries(meant).is_empty()
            && Box::pin(self.keeps_versions(meant, History::MustBeEmpty)).await.unwrap_or(false);
        is_left.then(|| LeftBehind { name: name.into(), project: meant })
    }

    /// Whether a ring that has not frozen this project has a version of it that a removal may not erase.
    pub(super) async fn keeps_versions(&self, project: ProjectId, history: History) -> Result<bool, Error> {
        let keeps = |it: &Ledger| it.files > 0 || (it.old_versions > 0 && history == History::MustBeEmpty);
        let mut next = Some(Key::new(project, ""));
        while let Some(key) = next {
            match self.ledger_at(&key, Recency::Fresh).await {
                Ok(ledger) if !ledger.frozen && keeps(&ledger) => return Ok(true),
                // A ring that has erased the project knows of no right in it.
                Ok(_) | Err(Error::Denied) => next = self.client.next_ring(&key)?,
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }
}
