//! A *lease* gives one mount at a time the right to lock a file. It is an empty file in Keel, which is saved and removed
//! on the condition of its version.
//!
//! Its holder renews it, and it lapses by the ring's clock. It is given up only once what was written under it is saved,
//! and its next holder begins with a round.
//!
//! A folder's rename has the leases of both its names. It takes those and then looks for leases below, while a lock
//! takes its own and then looks for those above. So one of the two sees the other. A file's rename does likewise, with
//! the [lease for moving](for_moving) its old name.
//!
//! Mounts that lock a file together each have a [*share*](share_of), which is a lease under a name of their own. Shares
//! and the file's lease are *rivals*: whoever has saved one then looks for the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join, join_all, try_join_all};
use rustix::io::Errno;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};
use tokio_util::task::AbortOnDropHandle;

use super::locks::ASK_EVERY;
use super::names::RACES;
use super::rename::WAIT_FOR_LOCKS;
use super::{State, Volume};
use crate::freshness::Need;
use crate::remote::{Holder, SHARES};
use crate::tree::{Inode, folder_of, folders_of};
use crate::{Error, Result};

const LAPSES_AFTER_SECONDS: i64 = keel::exact::LEASE_SECONDS as i64;
const RENEW_EVERY: Duration = Duration::from_secs(15);
/// A lease is kept for two of these after its last lock, so that a run of transactions takes it once.
const TICK: Duration = Duration::from_millis(50);
/// The wait after an update of a lease has failed.
const RETRY: Duration = Duration::from_secs(1);

/// By the path of the locked file. Whoever changes a lease in Keel has its mutex.
pub type Leases = BTreeMap<String, Arc<Mutex<Lease>>>;

#[derive(Default)]
pub struct Lease {
    /// When the save that this mount holds it by was begun.
    renewed: Option<Duration>,
    /// Whether nothing was found in its way, and it has been this mount's ever since.
    is_checked: bool,
    /// Whether Keel may have it as this mount's.
    may_be_own: bool,
    next_try: Duration,
    last_used: Duration,
    /// Saves what was written under it.
    saving: Option<AbortOnDropHandle<Result<()>>>,
}

impl Volume {
    /// Takes a lease, unless another mount has it. It is kept while the result or a [leased](super::State::leased) file is.
    pub(super) async fn lease(&self, name: &str) -> Result<Option<OwnedMutexGuard<Lease>>> {
        let lease = self.state.lock().leases.entry(name.into()).or_default().clone();
        self.new_lease.notify_one();
        // A mount that waits must save nothing, and must leave the mutex to whoever gives up its last try.
        let is_new = lease.lock().await.renewed.is_none();
        if is_new && self.has_rival(name).await? {
            return Ok(None);
        }
        let mut lease = lease.lock_owned().await;
        lease.is_checked &= lease.renewed.is_some_and(|it| self.remote.now() <= it + 2 * RENEW_EVERY);
        if !lease.is_checked {
            if !self.save_lease(name, &mut lease).await? {
                return Ok(None);
            }
            let catch_up = async {
                let is_in_use = self.in_use(&self.state.lock()).any(|(_, it)| it == name);
                if !is_in_use && !is_for_moving(name) && self.must_give_way(name).await? {
                    return Ok(false);
                }
                self.freshness.reach(self.fresh_need()?).await?;
                self.end_holds_of_shared_folders().await.map(|()| true)
            };
            if let failed @ (Ok(false) | Err(_)) = catch_up.await {
                lease.renewed = None;
                return failed.map(|_| None);
            }
        }
        (lease.is_checked, lease.last_used, lease.saving) = (true, self.remote.now(), None);
        Ok(Some(lease))
    }

    /// The name of a file's lease, or of this mount's share.
    pub(super) fn lease_name(&self, file: &str, is_shared: bool) -> String {
        self.settings.holder.filter(|_| is_shared).map_or_else(|| file.into(), |own| share_of(file, own))
    }

    /// The files that keep a lease or a share, with its name.
    fn in_use(&self, state: &State) -> impl Iterator<Item = (Inode, String)> {
        state.leased().map(|(inode, file)| (inode, self.lease_name(file, state.locked[&inode].is_shared)))
    }

    /// For a lease that has just been saved. If two rivals see each other, the share outwaits the other.
    async fn must_give_way(&self, name: &str) -> Result<bool> {
        let patient_until = self.remote.now() + WAIT_FOR_LOCKS;
        while !self.end_lapsed_rivals(name).await? {
            if name == file_of(name) || self.remote.now() >= patient_until {
                return Ok(true);
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
        self.is_being_moved(file_of(name)).await
    }

    async fn rivals_of(&self, name: &str) -> Result<Vec<String>> {
        if name.ends_with('/') || is_for_moving(name) {
            return Ok(Vec::new());
        } else if name != file_of(name) {
            return Ok(vec![file_of(name).into()]);
        }
        let shares = self.remote.leases_below(&format!("{name}{SHARES}")).await?;
        Ok(Vec::from_iter(shares.into_iter().map(|(holder, _)| share_of(name, holder))))
    }

    pub(super) async fn has_rival(&self, name: &str) -> Result<bool> {
        for rival in self.rivals_of(name).await? {
            if self.holder_of(&rival).await?.1.is_some_and(|holder| Some(holder) != self.settings.holder) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether no other mount has a rival left. One that has lapsed is removed, or its holder could renew it.
    async fn end_lapsed_rivals(&self, name: &str) -> Result<bool> {
        for rival in self.rivals_of(name).await? {
            let ended = match self.holder_of(&rival).await? {
                (_, Some(holder)) if Some(holder) != self.settings.holder => return Ok(false),
                (number, None) if self.is_last_saved_elsewhere(&rival).await? => {
                    self.remote.set_lease(&rival, number, None).await
                }
                _ => Ok(()),
            };
            match ended {
                Err(Error::Conflict) => return Ok(false),
                ended => ended?,
            }
        }
        Ok(true)
    }

    /// As [`Self::lease`], but it outwaits a rename that is itself waiting for a lock, and will fail.
    pub(super) async fn lease_for_a_lock(&self, name: &str) -> Result<Option<OwnedMutexGuard<Lease>>> {
        let patient_until = self.remote.now() + 2 * WAIT_FOR_LOCKS;
        loop {
            let lease = self.lease(name).await?;
            if lease.is_some()
                || self.remote.now() >= patient_until
                || self.is_last_saved_elsewhere(name).await?
                || self.has_rival(name).await?
            {
                return Ok(lease);
            }
            while self.remote.now() < patient_until && self.is_being_moved(file_of(name)).await? {
                tokio::time::sleep(ASK_EVERY).await;
            }
        }
    }

    async fn is_last_saved_elsewhere(&self, name: &str) -> Result<bool> {
        Ok(self.remote.lease(name).await?.1.is_some_and(|(holder, _)| Some(holder) != self.settings.holder))
    }

    /// Runs the rename of this file under the lease that it needs.
    pub(super) async fn with_lease_for_moving(
        &self,
        path: &str,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let name = for_moving(path);
        loop {
            match self.lease(&name).await? {
                Some(lease) => return self.use_up_leases([(&name, lease)], work).await,
                None => tokio::time::sleep(ASK_EVERY.mul_f32(fastrand::f32())).await,
            }
        }
    }

    /// Takes the leases of both names of a folder, unless another mount has either.
    pub(super) async fn lease_both<'a>(
        &self,
        mut names: [&'a str; 2],
    ) -> Result<Option<[(&'a str, OwnedMutexGuard<Lease>); 2]>> {
        names.sort();
        let Some(first) = self.lease(names[0]).await? else { return Ok(None) };
        Ok(self.lease(names[1]).await?.map(|second| [(names[0], first), (names[1], second)]))
    }

    /// Whether another mount may be renaming this file, or a folder above this path.
    async fn is_being_moved(&self, name: &str) -> Result<bool> {
        let own = (!name.ends_with('/')).then(|| for_moving(name));
        let names = folders_of(folder_of(name)).chain(own.as_deref());
        let holders = try_join_all(names.map(|name| self.holder_of(name))).await?;
        Ok(holders.into_iter().any(|(_, holder)| holder.is_some() && holder != self.settings.holder))
    }

    /// A new folder that another site has made too would hide what the last holder saved there.
    async fn end_holds_of_shared_folders(&self) -> Result<()> {
        let (folders, mut missing) = (self.state.lock().pending.held_folders(), None);
        for folder in &folders {
            if missing.is_some_and(|above| folder.starts_with(above)) {
                continue;
            }
            match self.remote.find(folder).await? {
                Some(_) => self.state.lock().pending.end_holds(folder),
                None => missing = Some(folder),
            }
        }
        Ok(())
    }

    /// Keeps leases while this work lasts, and then gives them up. After an outage that is left to [`Self::keep_leases`].
    pub(super) async fn use_up_leases<const N: usize>(
        &self,
        mut leases: [(&str, OwnedMutexGuard<Lease>); N],
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let ended = Notify::new();
        let renew = async {
            while tokio::time::timeout(RENEW_EVERY, ended.notified()).await.is_err() {
                join_all(leases.each_mut().map(|(name, lease)| self.save_lease(name, lease))).await;
            }
        };
        let (result, ()) = join(work.inspect(|_| ended.notify_one()), renew).await;
        if !matches!(result, Err(Error::Unavailable(_))) {
            join_all(leases.each_mut().map(|(name, lease)| self.remove_lease(name, lease))).await;
        }
        result
    }

    /// Makes later reads of leases meet this need, and be no older than any file that has been read. In one ring, the
    /// files' own round does both.
    async fn reach_leases(&self, need: Need) -> Result<()> {
        self.freshness.reach(need).await?;
        if self.usage().is_split { self.remote.round_of_leases().await } else { Ok(()) }
    }

    pub(super) async fn is_leased_elsewhere(&self, name: &str) -> Result<bool> {
        self.reach_leases(self.need_to_show()?).await?;
        Ok(self.holder_of(name).await?.1.is_some_and(|holder| Some(holder) != self.settings.holder))
    }

    /// Whether another mount has the lease of this file, or one below this folder. It needs a round just before.
    pub(super) async fn has_anothers_lease(&self, path: &str) -> Result<bool> {
        if !path.ends_with('/') {
            return Ok(self.is_leased_elsewhere(path).await? || self.has_rival(path).await?);
        }
        self.reach_leases(self.usual_need()?).await?;
        let (now, leases) = (self.freshness.last_round().seconds, self.remote.leases_below(path).await?);
        Ok(leases.into_iter().any(|(holder, since)| {
            Some(holder) != self.settings.holder && now - since.seconds < LAPSES_AFTER_SECONDS
        }))
    }

    /// A lease's latest version, and its holder unless it has lapsed. Only a fresh read counts against the caller.
    async fn holder_of(&self, name: &str) -> Result<(keel::VersionNumber, Option<Holder>)> {
        let read = async || {
            let (now, (number, held)) = (self.freshness.last_round().seconds, self.remote.lease(name).await?);
            let counts = |holder, since: i64| {
                Some(holder) == self.settings.holder || now - since < LAPSES_AFTER_SECONDS
            };
            Ok((
                number,
                held.filter(|(holder, since)| counts(*holder, since.seconds)).map(|(holder, _)| holder),
            ))
        };
        match read().await {
            Ok((_, Some(holder))) if Some(holder) != self.settings.holder => {
                self.reach_leases(self.fresh_need()?).await?;
                read().await
            }
            result => result,
        }
    }

    /// Takes or renews a lease. Returns false if it is another's.
    async fn save_lease(&self, name: &str, lease: &mut Lease) -> Result<bool> {
        let read_only =
            || Error::Refused(Errno::NOLCK, "only a user who may write can keep other sites out".into());
        let own = self.settings.holder.ok_or_else(read_only)?;
        let patient_until = self.remote.now() + RENEW_EVERY;
        for left in (0..RACES).rev() {
            let (began, (number, holder)) = (self.remote.now(), self.holder_of(name).await?);
            if holder != Some(own) {
                (lease.renewed, lease.is_checked) = (None, false);
                self.lose_locks(name);
            }
            if holder.is_some_and(|holder| holder != own) {
                return Ok(false);
            }
            lease.may_be_own = true;
            match self.remote.set_lease(name, number, Some(own)).await {
                Err(Error::Conflict) => {}
                // Whether or not it has applied, the next one settles it.
                Err(Error::Unavailable(_)) if left > 0 && self.remote.now() < patient_until => {}
                saved => return saved.map(|()| lease.renewed = Some(began)).map(|()| true),
            }
        }
        Ok(false)
    }

    fn lose_locks(&self, name: &str) {
        let mut state = self.state.lock();
        for inode in Vec::from_iter(self.in_use(&state).filter(|(_, it)| it == name).map(|(inode, _)| inode))
        {
            state.locked.entry(inode).and_modify(|file| file.is_lost = true);
        }
    }

    async fn remove_lease(&self, name: &str, lease: &mut Lease) -> Result<()> {
        lease.renewed = None;
        self.remove_lease_of(self.settings.holder, name).await?;
        lease.may_be_own = false;
        Ok(())
    }

    pub(super) async fn remove_lease_of(&self, holder: Option<Holder>, name: &str) -> Result<()> {
        match self.remote.lease(name).await? {
            (number, Some((it, _))) if Some(it) == holder => self.remote.set_lease(name, number, None).await,
            _ => Ok(()),
        }
    }

    /// Has a lease given up, if a killed mount at this folder has left it.
    pub(super) fn inherit_lease(&self, name: &str) {
        let left = || Arc::new(Mutex::new(Lease { may_be_own: true, ..Lease::default() }));
        self.state.lock().leases.entry(name.into()).or_insert_with(left);
        self.new_lease.notify_one();
    }

    /// For a mount that has saved its last change. A lease that cannot be removed lapses.
    pub(super) async fn remove_leases(&self) {
        let leases = self.state.lock().leases.clone();
        join_all(
            leases
                .into_iter()
                .map(|(name, lease)| async move { self.remove_lease(&name, &mut *lease.lock().await).await }),
        )
        .await;
    }

    /// Renews the leases that are in use, and gives up the others. It never returns.
    pub(super) async fn keep_leases(self: Arc<Self>) {
        loop {
            if self.state.lock().leases.is_empty() {
                self.new_lease.notified().await;
            }
            tokio::time::sleep(TICK).await;
            let mut state = self.state.lock();
            let in_use = BTreeSet::from_iter(self.in_use(&state).map(|(_, name)| name));
            state.leases.retain(|name, lease| {
                let is_awaited = Arc::strong_count(lease) > 1;
                let Ok(lease) = lease.clone().try_lock_owned() else { return true };
                let may_be_own = lease.may_be_own;
                if may_be_own {
                    tokio::spawn(self.clone().tend(name.clone(), lease, in_use.contains(name)));
                }
                may_be_own || is_awaited
            });
        }
    }

    async fn tend(self: Arc<Self>, name: String, mut lease: OwnedMutexGuard<Lease>, is_in_use: bool) {
        let now = self.remote.now();
        // Saving what was written under it would end the hold of a new folder.
        if is_in_use || folders_of(folder_of(&name)).any(|it| self.state.lock().pending.is_held(it)) {
            lease.last_used = now;
        }
        if now < lease.next_try {
            return;
        }
        let saved = match lease.saving.take_if(|saving| saving.is_finished()) {
            Some(saving) => saving.await.ok(),
            None => None,
        };
        let mut result = match saved {
            // A file that Keel refuses may stay pending for good. Only the locked one keeps the lease then.
            Some(Err(error @ Error::Unavailable(_))) => Err(error),
            Some(Err(error)) if self.state.lock().pending.saves().has(file_of(&name)) => Err(error),
            Some(_) => self.remove_lease(&name, &mut lease).await,
            None if lease.saving.is_none() && now >= lease.last_used + 2 * TICK => {
                let saving = tokio::spawn(self.clone().save_what_was_guarded(name.clone()));
                lease.saving = Some(AbortOnDropHandle::new(saving));
                Ok(())
            }
            None => Ok(()),
        };
        if lease.renewed.is_some_and(|renewed| now >= renewed + RENEW_EVERY) {
            result = self.save_lease(&name, &mut lease).await.map(drop);
        }
        if result.is_err() {
            lease.next_try = self.remote.now() + RETRY;
        }
    }

    async fn save_what_was_guarded(self: Arc<Self>, name: String) -> Result<()> {
        let tokens = {
            let state = self.state.lock();
            let removals = state.pending.removals().below("").map(|(_, token)| token);
            Vec::from_iter(removals.chain(state.pending.saves().at(file_of(&name))))
        };
        let (own, others) = tokio::join!(self.flush(tokens), self.flush_finished());
        own.or_else(Error::unless_conflict).and(others)
    }
}

/// The name of the lease for renaming this file, which no path has. Files share 256 of them, since each name counts
/// against the quota for good, and most files that are renamed have a name that is used once.
fn for_moving(path: &str) -> String {
    format!("\0{}", crc_fast::crc64_nvme(path.as_bytes()) as u8)
}

fn is_for_moving(name: &str) -> bool {
    name.starts_with('\0')
}

fn share_of(file: &str, Holder(holder): Holder) -> String {
    format!("{file}{SHARES}{holder:x}")
}

/// The file of a share. Any other name stays.
pub fn file_of(name: &str) -> &str {
    name.split_once(SHARES).map_or(name, |(file, _)| file)
}
