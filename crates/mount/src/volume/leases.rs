//! The mount's *leases*, which the ring keeps (rule X12). A file's gives the right to lock it, and a folder's the right to
//! rename it in several requests, or to [decide its new names](super::claims).
//!
//! A lease is given up only once what was written under it is saved. Its next holder first catches up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use keel::exact::lease::{LeaseKind, Rival, Want};
use rustix::io::Errno;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};
use tokio_util::task::AbortOnDropHandle;

use super::locks::ASK_EVERY;
use super::names::RACES;
use super::{State, Volume};
use crate::journal::{Change, Event, Token, UnderLease};
use crate::remote::{Holder, LeaseName};
use crate::tree::{Inode, folder_of, folders_of};
use crate::{Error, Result};

/// A lease outlasts its lock by a moment, so a rename waits this long for one to end.
const WAIT_FOR_LOCKS: Duration = Duration::from_secs(5);
const RENEW_EVERY: Duration = Duration::from_secs(15);
/// A lease is kept for two of these after its last lock, so that a run of transactions takes it once.
const TICK: Duration = Duration::from_millis(50);
/// A request that has had no answer may apply for this long.
const IN_DOUBT_FOR: Duration = Duration::from_secs(130);
/// The wait after an update of a lease has failed.
const RETRY: Duration = Duration::from_secs(1);

/// Whoever changes a lease in Keel has its mutex.
pub type Leases = BTreeMap<LeaseName, Arc<Mutex<Lease>>>;

/// The files whose last exclusive lock has ended while a program may have had them mapped. Each goes on resting on its
/// lease until its pages have been collected.
pub type Unlocked = BTreeMap<Inode, Unlock>;

#[derive(Clone, PartialEq, Eq)]
pub struct Unlock {
    path: String,
    /// Tells it from a later one.
    tick: u64,
}

#[derive(Default)]
pub struct Lease {
    tenure: Tenure,
    /// Until then an unanswered request may take it again, so it is ended again and again.
    in_doubt_until: Duration,
    next_try: Duration,
    last_used: Duration,
    /// The files that have been locked under it.
    pub files: BTreeSet<Inode>,
    /// Saves what was written under it.
    saving: Option<AbortOnDropHandle<Result<()>>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Tenure {
    #[default]
    Free,
    /// Keel may have it as this mount's, and no lock rests on it.
    Unknown,
    /// The time is when the request that last took or renewed it was begun.
    Held(Duration),
}

/// The leases of a folder's old and new names.
pub type BothNames = [(LeaseName, OwnedMutexGuard<Lease>); 2];

impl Volume {
    /// Takes a lease, or fails with [`Error::Leased`]. It is kept while the result or a [leased](State::leased) file is.
    pub(super) async fn lease(&self, name: &LeaseName) -> Result<OwnedMutexGuard<Lease>> {
        let lease = self.state.lock().leases.entry(name.clone()).or_default().clone();
        self.new_lease.notify_one();
        // A mount that waits for a file makes no update.
        let is_held = matches!(lease.lock().await.tenure, Tenure::Held(_));
        if !is_held && !name.is_of_a_folder() && self.rival_of(name).await?.is_some() {
            return Err(Error::Leased(Rival::File));
        }
        let mut lease = lease.lock_owned().await;
        self.renew_if_overdue(name, &mut lease).await?;
        if !matches!(lease.tenure, Tenure::Held(_)) {
            self.take(name, &mut lease).await?;
        }
        lease.last_used = self.remote.now();
        lease.next_try = Duration::ZERO;
        lease.saving = None;
        Ok(lease)
    }

    async fn take(&self, name: &LeaseName, lease: &mut Lease) -> Result<()> {
        // What rests on an earlier lease must be judged by that one, and a lost lock's holder may go on writing.
        if self.state.lock().has_lost_lock_at(&name.path) {
            return Err(Error::Leased(Rival::File));
        }
        // It could not be given up.
        if let Some(refusal) = self.state.lock().refusal_in_line().filter(|_| !name.is_of_a_folder()) {
            return Err(refusal);
        }
        self.collect_unlocked(&name.path).await?;
        let earlier = self.state.lock().pending.under_lease(&name.path);
        self.flush(earlier).await.or_else(Error::unless_conflict)?;
        let began = self.remote.now();
        let before = std::mem::replace(&mut lease.tenure, Tenure::Unknown);
        if let Err(error) = self.ask_for(name, lease, Want::Take).await {
            // A folder's may have been taken in some of its rings.
            if matches!(error, Error::Leased(_)) && !name.is_of_a_folder() && began >= lease.in_doubt_until {
                lease.tenure = before;
            }
            return Err(error);
        }
        self.follow_last_holder().await?;
        lease.tenure = Tenure::Held(began);
        Ok(())
    }

    /// Finds out whether a rival has passed a lease that is in use. Its locks are then lost.
    pub(super) async fn confirm_lease(&self, name: &LeaseName) -> Result<()> {
        let Some(lease) = self.state.lock().leases.get(name).cloned() else { return Ok(()) };
        self.renew_if_overdue(name, &mut *lease.lock().await).await
    }

    /// For an update that cannot have this lease as its guard. Fails if the locks on this name are lost.
    pub(super) async fn require_lock_kept(&self, path: &str) -> Result<()> {
        let name = LeaseName::exclusive(path);
        let lease = self.state.lock().leases.get(&name).cloned();
        if let Some(lease) = lease {
            let mut lease = lease.lock().await;
            if matches!(lease.tenure, Tenure::Held(_)) {
                self.renew_lease(&name, &mut lease).await?;
            }
        }
        let state = self.state.lock();
        state.locked_at(path).try_for_each(|inode| state.require_lease_kept(inode))
    }

    async fn renew_if_overdue(&self, name: &LeaseName, lease: &mut Lease) -> Result<()> {
        if matches!(lease.tenure, Tenure::Held(since) if self.remote.now() > since + 2 * RENEW_EVERY) {
            self.renew_lease(name, lease).await?;
        }
        Ok(())
    }

    async fn renew_lease(&self, name: &LeaseName, lease: &mut Lease) -> Result<()> {
        let began = self.remote.now();
        match self.ask_for(name, lease, Want::Renew).await {
            Ok(()) => lease.tenure = Tenure::Held(began),
            Err(Error::Lapsed) => {
                lease.tenure = Tenure::Unknown;
                self.state.lock().lose_locks(name);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub(super) async fn end_lease(&self, name: &LeaseName, lease: &mut Lease) -> Result<()> {
        if lease.tenure != Tenure::Free {
            lease.tenure = Tenure::Unknown;
            match self.remote.change_lease(name, self.holder()?, Want::End).await {
                Err(error @ Error::Unavailable(_)) => return Err(error),
                _ if self.remote.now() < lease.in_doubt_until => lease.next_try = self.remote.now() + RETRY,
                // One that cannot be ended lapses.
                _ => lease.tenure = Tenure::Free,
            }
        }
        Ok(())
    }

    async fn ask_for(&self, name: &LeaseName, lease: &mut Lease, want: Want) -> Result<()> {
        let patient_until = self.remote.now() + RENEW_EVERY;
        let mut tries = 1;
        loop {
            let result = self.remote.change_lease(name, self.holder()?, want).await;
            if want == Want::Take && matches!(result, Err(Error::Unavailable(_))) {
                lease.in_doubt_until = self.remote.now() + IN_DOUBT_FOR;
            }
            match result {
                // Whether or not it has applied, the next one settles it.
                Err(Error::Unavailable(_)) if tries < RACES && self.remote.now() < patient_until => {
                    tries += 1
                }
                result => return result,
            }
        }
    }

    /// The event that comes before an edit of this file, if that rests on an exclusive lease, even one that is lost.
    pub(super) fn lease_before_edit(&self, state: &State, inode: Inode) -> Option<Event> {
        let node = state.tree.node(inode).ok().filter(|node| node.lost_path.is_none())?;
        let was_unlocked = state.unlocked.get(&inode).is_some_and(|it| it.path == node.path);
        let path = state.lock_over(&node.path).or(was_unlocked.then_some(node.path.as_str()))?;
        let after = state.change_of(node).map_or(Change::FIRST, |change| change.revision);
        Some(Event::Leased(UnderLease { path: path.into(), holder: self.settings.holder?, after }))
    }

    /// Call this as the last lock ends of a file that has had an exclusive lease.
    pub(super) fn note_unlock(&self, state: &mut State, inode: Inode) {
        let may_be_mapped = state.tree.node(inode).is_ok_and(|node| node.writers > 0);
        let Some(path) = state.lock_name(inode).filter(|_| may_be_mapped).map(str::to_owned) else { return };
        // One that was lost has been forgotten.
        state.leases.entry(LeaseName::exclusive(&path)).or_default();
        self.new_lease.notify_one();
        let tick = state.tree.tick();
        state.unlocked.insert(inode, Unlock { path, tick });
    }

    /// Collects the pages of the files that were unlocked under this name. Their later edits rest on no lease.
    async fn collect_unlocked(&self, path: &str) -> Result<()> {
        let unlocked = Vec::from_iter(self.state.lock().unlocked_at(path));
        for (inode, unlock) in unlocked {
            self.collect_mapped_writes(inode).await?;
            let unlocked = &mut self.state.lock().unlocked;
            if unlocked.get(&inode) == Some(&unlock) {
                unlocked.remove(&inode);
            }
        }
        Ok(())
    }

    fn holder(&self) -> Result<Holder> {
        let why = "only a user who may write can keep other sites out";
        self.settings.holder.ok_or_else(|| Error::Refused(Errno::NOLCK, why.into()))
    }

    /// Call this once Keel has given this mount a lock, by a lease or an exclusive create. Whatever is read afterwards has all
    /// that the last holder saved. In one ring, the certificate has raised the floor that far.
    pub(super) async fn follow_last_holder(&self) -> Result<()> {
        if !self.remote.is_in_one_ring() {
            self.freshness.require_round_since(self.remote.now());
        }
        if self.state.lock().pending.held_folders().is_empty() {
            return Ok(());
        }
        self.freshness.reach(self.usual_need()?).await?;
        self.end_holds_of_shared_folders().await
    }

    /// A new folder that another site has made too would hide what the last holder saved there.
    async fn end_holds_of_shared_folders(&self) -> Result<()> {
        let folders = self.state.lock().pending.held_folders();
        let mut missing = None;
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

    /// The kind of another holder's lease that excludes this one of a file. Only a fresh read counts against the caller.
    pub(super) async fn rival_of(&self, name: &LeaseName) -> Result<Option<LeaseKind>> {
        if !name.is_excluded_by(self.remote.others_lease(&name.path).await?) {
            return Ok(None);
        }
        self.freshness.reach(self.fresh_need()?).await?;
        let theirs = self.remote.others_lease(&name.path).await?;
        Ok(theirs.filter(|_| name.is_excluded_by(theirs)))
    }

    /// As [`Self::lease`]. It outwaits another mount's rename of a folder above, and is `None` if a lock is in the way.
    pub(super) async fn lease_for_a_lock(&self, name: &LeaseName) -> Result<Option<OwnedMutexGuard<Lease>>> {
        let patient_until = self.remote.now() + 2 * WAIT_FOR_LOCKS;
        loop {
            match self.lease(name).await {
                Err(Error::Leased(Rival::Folder)) if self.remote.now() < patient_until => pause().await,
                Err(Error::Leased(_)) => return Ok(None),
                result => return result.map(Some),
            }
        }
    }

    /// For a rename or a create that began to wait at this time, and has met another holder's lease. Returns once it may try again. A
    /// folder's lease ends with its rename or its claim, or lapses.
    pub(super) async fn wait_for_rival(&self, rival: Rival, since: Duration) -> Result<()> {
        if rival == Rival::File && self.remote.now() >= since + WAIT_FOR_LOCKS {
            return Err(Error::Refused(
                Errno::BUSY,
                "another mount has locked a file that would move, or be made".into(),
            ));
        }
        pause().await;
        Ok(())
    }

    /// Takes the leases of both names of a folder.
    pub(super) async fn lease_both(&self, mut paths: [&str; 2]) -> Result<BothNames> {
        paths.sort();
        let [first, second] = paths.map(LeaseName::exclusive);
        let first_lease = self.lease(&first).await?;
        let second_lease = self.lease(&second).await?;
        Ok([(first, first_lease), (second, second_lease)])
    }

    /// Keeps leases while this work lasts, and then gives them up. After an outage that is left to [`Self::keep_leases`].
    pub(super) async fn use_up_leases(
        &self,
        mut leases: BothNames,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let ended = Notify::new();
        let renew = async {
            while tokio::time::timeout(RENEW_EVERY, ended.notified()).await.is_err() {
                join_all(leases.each_mut().map(|(name, lease)| self.renew_lease(name, lease))).await;
            }
        };
        let (result, ()) = join(work.inspect(|_| ended.notify_one()), renew).await;
        if !matches!(result, Err(Error::Unavailable(_))) {
            let now = self.remote.now();
            let unneeded = leases
                .iter_mut()
                .filter(|(name, _)| self.state.lock().needs_claim(&name.path, now) != Some(true));
            join_all(Vec::from_iter(unneeded.map(|(name, lease)| self.end_lease(name, lease)))).await;
        }
        result
    }

    /// Has a folder's lease given up, if a killed mount at this folder has left it.
    pub(super) fn inherit_lease(&self, folder: &str) {
        let left = || Arc::new(Mutex::new(Lease { tenure: Tenure::Unknown, ..Lease::default() }));
        self.state.lock().leases.entry(LeaseName::exclusive(folder)).or_insert_with(left);
        self.new_lease.notify_one();
    }

    /// For a mount that has saved its last change. A lease that cannot be ended lapses.
    pub(super) async fn end_leases(&self) {
        let leases = self.state.lock().leases.clone();
        let ends = leases
            .into_iter()
            .map(|(name, lease)| async move { self.end_lease(&name, &mut *lease.lock().await).await });
        join_all(ends).await;
    }

    /// Renews the leases that are in use, and gives up the others. It never returns.
    pub(super) async fn keep_leases(self: Arc<Self>) {
        loop {
            if self.state.lock().leases.is_empty() {
                self.new_lease.notified().await;
            }
            tokio::time::sleep(TICK).await;
            let mut state = self.state.lock();
            let mut in_use = BTreeMap::<_, Vec<_>>::new();
            state.leases_in_use().for_each(|(inode, name)| in_use.entry(name).or_default().push(inode));
            let unlocked =
                BTreeSet::from_iter(state.unlocked.values().map(|it| LeaseName::exclusive(&it.path)));
            state.leases.retain(|name, lease| {
                let is_awaited = Arc::strong_count(lease) > 1;
                let Ok(mut lease) = lease.clone().try_lock_owned() else { return true };
                // A locked file may have been renamed to this name.
                lease.files.extend(in_use.get(name).into_iter().flatten());
                let may_be_own = lease.tenure != Tenure::Free || unlocked.contains(name);
                if may_be_own {
                    tokio::spawn(self.clone().tend(name.clone(), lease, in_use.contains_key(name)));
                }
                may_be_own || is_awaited
            });
            let State { claims, leases, .. } = &mut *state;
            claims.retain(|folder, _| leases.contains_key(&LeaseName::exclusive(folder)));
        }
    }

    async fn tend(self: Arc<Self>, name: LeaseName, mut lease: OwnedMutexGuard<Lease>, is_in_use: bool) {
        let now = self.remote.now();
        // Saving what was written under it would end the hold of a new folder.
        if is_in_use || folders_of(folder_of(&name.path)).any(|it| self.state.lock().pending.is_held(it)) {
            lease.last_used = now;
        }
        let is_stopped = !name.is_of_a_folder() && self.state.lock().refusal_in_line().is_some();
        if now < lease.next_try {
            return;
        }
        let needs_claim = self.state.lock().needs_claim(&name.path, now);
        let saved = match lease.saving.take_if(|saving| saving.is_finished()) {
            Some(saving) => saving.await.ok(),
            None => None,
        };
        let mut result = match saved {
            // A claim hurries no save, which would end the holds of other new folders.
            _ if needs_claim == Some(true) => Ok(()),
            _ if needs_claim == Some(false) => self.end_lease(&name, &mut lease).await,
            Some(Err(error)) if !name.is_of_a_folder() || matches!(error, Error::Unavailable(_)) => {
                Err(error)
            }
            Some(_) => self.end_lease(&name, &mut lease).await,
            // A refused file has its own, slower retries.
            None if lease.saving.is_none() && !is_stopped && now >= lease.last_used + 2 * TICK => {
                let saving = self.clone().save_what_was_guarded(name.path.clone(), lease.files.clone());
                let saving = tokio::spawn(saving);
                lease.saving = Some(AbortOnDropHandle::new(saving));
                Ok(())
            }
            None => Ok(()),
        };
        if matches!(lease.tenure, Tenure::Held(since) if now >= since + RENEW_EVERY) {
            result = self.renew_lease(&name, &mut lease).await;
        }
        if result.is_err() {
            lease.next_try = self.remote.now() + RETRY;
        }
    }

    async fn save_what_was_guarded(self: Arc<Self>, path: String, files: BTreeSet<Inode>) -> Result<()> {
        for inode in files {
            if self.state.lock().unlocked.get(&inode).is_none_or(|it| it.path != path) {
                self.collect_mapped_writes(inode).await?;
            }
        }
        self.collect_unlocked(&path).await?;
        let (tokens, last, others) = {
            let state = self.state.lock();
            let removals = state.pending.removals().below("").map(|(_, token)| token);
            let folders = state.pending.changed_folders().into_iter().map(|(_, token)| token);
            let others = Vec::from_iter(removals.chain(folders));
            (Vec::from_iter(state.guarded_by(&path)), state.pending.order.last(), others)
        };
        let (own, closed, others) =
            tokio::join!(self.flush(tokens), self.flush_closes(last), self.flush(others));
        own.or_else(Error::unless_conflict).and(closed)?;
        match others {
            Err(error @ Error::Unavailable(_)) => Err(error),
            // A folder that Keel refuses may stay pending for good, and holds nothing back.
            _ => Ok(()),
        }
    }
}

impl State {
    /// The files that keep a lease, with its name.
    pub(super) fn leases_in_use(&self) -> impl Iterator<Item = (Inode, LeaseName)> {
        self.leased().filter_map(|(inode, path)| {
            Some((inode, LeaseName { path: path.into(), kind: self.locked[&inode].lease? }))
        })
    }

    /// The name whose exclusive lock here, even a lost one, every change of this path rests on. A lock is of a name, so it
    /// does not matter which inode has that now.
    pub(super) fn lock_over<'a>(&self, path: &'a str) -> Option<&'a str> {
        let is_exclusive = |inode| self.locked[&inode].lease == Some(LeaseKind::Exclusive);
        let mut names = keel::raw::database_of(path).into_iter().chain([path]);
        names.find(|name| self.locked_at(name).any(is_exclusive))
    }

    /// Why Keel refuses the file that all later ones wait for.
    pub(super) fn refusal_in_line(&self) -> Option<Error> {
        let (_, token) = self.pending.order.within(..).next()?;
        let Change { path, trouble, .. } = &self.pending.get(token).filter(|it| it.is_refused)?.change;
        let why = trouble.as_deref().unwrap_or_default();
        Some(Error::Refused(Errno::NOLCK, format!("{path} must be saved first, and is refused: {why}")))
    }

    fn unlocked_at(&self, path: &str) -> impl Iterator<Item = (Inode, Unlock)> {
        let at_path = self.unlocked.iter().filter(move |(_, unlock)| unlock.path == path);
        at_path.map(|(inode, unlock)| (*inode, unlock.clone()))
    }

    /// Notes the removal of this file, which may be the log of a locked database.
    pub(super) fn note_commit(&mut self, removed: &str) {
        let Some(database) = keel::raw::database_of(removed) else { return };
        for inode in Vec::from_iter(self.locked_at(database)) {
            self.locked
                .entry(inode)
                .and_modify(|it| it.has_committed = it.lease == Some(LeaseKind::Exclusive));
        }
    }

    fn guarded_by(&self, path: &str) -> BTreeSet<Token> {
        BTreeSet::from_iter(self.pending.saves().at(path).chain(self.pending.under_lease(path)))
    }

    fn lose_locks(&mut self, name: &LeaseName) {
        let lost = Vec::from_iter(self.leases_in_use().filter(|(_, it)| it == name));
        for (inode, _) in lost {
            self.locked.entry(inode).and_modify(|file| file.is_lost = true);
        }
    }
}

/// Of a random length, so that two rivals do not keep in step.
pub(super) async fn pause() {
    tokio::time::sleep(ASK_EVERY.mul_f32(0.5 + fastrand::f32())).await;
}
