//! Rule X12 for a move of several requests: it takes no file from under a mount's lock, and none from beside one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use keel_client::{Error as Cause, Recency};
use keel_proof::lease::{Holder, LeaseChange, LeaseKind, Rival, Want};
use keel_proof::provided::Guard;
use keel_proof::{Condition, Key, Op, Refusal, Ruleset, VersionNumber};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::entry::folder_prefix;
use crate::{Keel, Project, Result, Saved};

/// All of a user's moves are one holder, so a move that was killed does not keep out the one that takes it up.
const MOVER: Holder = Holder(0);
const RENEW_EVERY: Duration = Duration::from_secs(15);
/// After so long with no renewal, a move waits for one. A guard alone would not learn of a lock in another ring.
const TRUSTED_FOR: Duration = Duration::from_secs(40);

/// The leases that one move has, by their folders.
pub(crate) type FolderLeases = Arc<Mutex<BTreeMap<Key, Arc<Renewals>>>>;

pub(crate) struct Renewals {
    /// When the last that every ring gave was asked for, by a clock that counts a machine's sleep. `None` once the move
    /// has waited for one in vain.
    last: Mutex<Option<SystemTime>>,
    /// The ring refuses a renewal that another has overtaken.
    turn: tokio::sync::Mutex<()>,
}

impl Renewals {
    fn is_trusted(&self) -> std::result::Result<bool, Cause> {
        let last = self.last.lock().ok_or(Cause::Refused(Refusal::Lapsed))?;
        Ok(last.elapsed().is_ok_and(|age| age < TRUSTED_FOR))
    }
}

/// Keeps locks out of a folder while it moves. If it is only dropped, it lapses within a minute.
pub struct FolderLease {
    project: Project,
    folder: String,
    renewing: AbortOnDropHandle<()>,
}

impl Keel {
    /// The same handle, whose moves are not kept out by the user's own [`FolderLease`].
    pub fn as_mover(&self) -> Self {
        let mut keel = self.clone();
        keel.0.user = keel.0.user.as_holder(MOVER);
        keel.0.folder_leases = Some(FolderLeases::default());
        keel
    }
}

impl Project {
    pub(crate) fn as_mover(&self) -> Self {
        let mut project = self.clone();
        project.keel.user = project.keel.user.as_holder(MOVER);
        project.keel.folder_leases = Some(FolderLeases::default());
        project
    }

    /// Fails if a mount has locked anything in this folder. It is `None` where the user can have no lease, or below level 4.
    /// The ring then still refuses the move of each locked file.
    pub async fn lease_to_move(&self, folder: &str) -> Result<Option<FolderLease>> {
        let folder = folder_prefix(folder);
        let (key, began) = (Key::new(self.id(), &folder), SystemTime::now());
        if !folder.is_empty() {
            self.key(&folder)?;
        }
        if self.keel.user.client().least_rules_below(&key)? < Ruleset::V4 {
            return Ok(None);
        }
        match self.change_folder_lease(&folder, Want::Take).await {
            Ok(()) => {}
            Err(refusal @ Cause::Refused(Refusal::Leased(_) | Refusal::TooManyLeases)) => {
                // Some of its rings may have given it.
                _ = self.change_folder_lease(&folder, Want::End).await;
                return Err(refusal.into());
            }
            Err(Cause::Refused(_) | Cause::Denied) => return Ok(None),
            Err(error) => return Err(error.into()),
        }
        let renewals = Arc::new(Renewals { last: Some(began).into(), turn: ().into() });
        if let Some(leases) = &self.keel.folder_leases {
            leases.lock().insert(key, renewals.clone());
        }
        let renewing =
            AbortOnDropHandle::new(tokio::spawn(self.clone().keep_renewing(folder.clone(), renewals)));
        Ok(Some(FolderLease { project: self.clone(), folder, renewing }))
    }

    async fn keep_renewing(self, folder: String, renewals: Arc<Renewals>) {
        loop {
            tokio::time::sleep(RENEW_EVERY).await;
            let _turn = renewals.turn.lock().await;
            _ = self.renew(&folder, &renewals).await;
        }
    }

    async fn renew(&self, folder: &str, renewals: &Renewals) -> std::result::Result<(), Cause> {
        let began = SystemTime::now();
        self.change_folder_lease(folder, Want::Renew).await?;
        *renewals.last.lock() = Some(began);
        Ok(())
    }

    /// What lets a request take this file only while the move still has the lease of its folder, if it took one.
    pub(crate) async fn folder_guards(&self, path: &str) -> std::result::Result<Vec<Guard>, Cause> {
        let lease_of = |folder| {
            let leases = self.keel.folder_leases.as_ref()?.lock();
            Some((folder, leases.get(&Key::new(self.id(), folder))?.clone()))
        };
        let mut folders = path.rmatch_indices('/').map(|(slash, _)| &path[..=slash]).chain([""]);
        let Some((folder, renewals)) = folders.find_map(lease_of) else { return Ok(Vec::new()) };
        if !renewals.is_trusted()? {
            let _turn = renewals.turn.lock().await;
            if !renewals.is_trusted()? {
                self.renew(folder, &renewals).await.inspect_err(|_| *renewals.last.lock() = None)?;
            }
        }
        Ok(vec![Guard::Leased(folder.into())])
    }

    async fn change_folder_lease(&self, folder: &str, want: Want) -> std::result::Result<(), Cause> {
        let serial = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let change =
            LeaseChange { path: folder.into(), kind: LeaseKind::Exclusive, holder: MOVER, serial, want };
        Box::pin(self.keel.user.change_lease(self.id(), change)).await
    }

    /// Spares a copy whose [delete](Self::remove_moved) the ring would refuse. The file must just have been read.
    pub async fn require_unlocked(&self, path: &str) -> Result<()> {
        let user = &self.keel.user;
        let leases = user.leases(&self.key(path)?, Recency::NEVER_BACKWARD).await?;
        if leases.iter().all(|lease| (lease.author, lease.holder) == (user.key(), MOVER)) {
            return Ok(());
        }
        let rival = if path.ends_with('/') { Rival::Folder } else { Rival::File };
        Err(Cause::Refused(Refusal::Leased(rival)).into())
    }

    /// Ends a move between rings: deletes this version, unless a mount has locked the file.
    pub async fn remove_moved(&self, path: &str, version: VersionNumber) -> Result<Saved> {
        self.keel.updating(self.delete_unless_locked(path, version)).await
    }

    /// A folder's marker goes only after its files have.
    pub(crate) async fn delete_unless_locked(&self, path: &str, version: VersionNumber) -> Result<Saved> {
        let (user, key) = (&self.keel.user, self.key(path)?);
        let guards = self.folder_guards(path).await?;
        let mut delete = Op::Delete { condition: Condition::Version(version) }.provided(guards);
        if !path.ends_with('/') {
            delete = delete.provided(vec![Guard::Unleased(path.into())]);
        }
        Saved::of(user.submit(&user.prepare(key, delete)?).await?)
    }
}

impl FolderLease {
    /// One that cannot be ended lapses.
    pub async fn end(&self) {
        self.renewing.abort();
        if let Some(leases) = &self.project.keel.folder_leases {
            leases.lock().remove(&Key::new(self.project.id(), &self.folder));
        }
        _ = self.project.change_folder_lease(&self.folder, Want::End).await;
    }
}
