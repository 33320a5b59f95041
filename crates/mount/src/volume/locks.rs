//! `flock` and `fcntl`, on this machine and across sites.
//!
//! An exclusive lock needs the [lease](super::leases) of its file's name. A shared lock needs only that no other mount
//! has it: its holder's file does not change while it lasts. But a lock on an empty file can only
//! guard something else, so a shared one needs a share. Two shared locks need the lease itself:
//!
//! - One on an SQLite database in WAL mode, whose holder writes to the log beside it.
//! - One of `fcntl` on an empty file that is open for writing. It can be made exclusive without ending, and two sites
//!   that both tried would wait for each other for good.
//!
//! Another's save makes a new inode. A lock on the old one brings that up to date, or fails.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keel::VersionNumber;
use keel::exact::lease::LeaseKind;
use rustix::io::Errno;
use tokio_util::sync::CancellationToken;

use super::names::RACES;
use super::sync::blocking;
use super::{State, Volume};
use crate::journal::Token;
use crate::lock_table::{Lock, LockTable};
use crate::process::Process;
use crate::remote::{LeaseName, Stored};
use crate::tree::{Inode, Node, Standing, name_of};
use crate::{Error, Result};

/// About how often a program that waits for another mount's lease asks again.
pub const ASK_EVERY: Duration = Duration::from_millis(100);
/// The kernel tells of a file's last `close` only after that has returned. So a lock whose file may just have been
/// closed is waited for this long.
const CLOSE_TAKES: Duration = Duration::from_millis(250);

/// The bytes that SQLite locks in a database.
const SQLITE_LOCKS: Range<u64> = 0x4000_0000..0x4000_0200;

/// The files that have locks.
pub type Locked = BTreeMap<Inode, LockedFile>;

#[derive(Default)]
pub struct LockedFile {
    table: LockTable,
    /// The lease that it keeps of its name. It does so until its last lock is gone, even if that is shared: SQLite
    /// shows by such a lock that its log is in use.
    pub lease: Option<LeaseKind>,
    pub leased_at: Duration,
    /// Whether that lease has lapsed, so that another site may have had the lock too.
    pub is_lost: bool,
    /// Whether its log has been removed under its exclusive lock, which is how SQLite commits.
    pub has_committed: bool,
    /// Where its name has been renamed to, since another's save took that from it.
    pub moved_to: Option<String>,
    last_close: Option<Duration>,
}

impl LockedFile {
    pub fn is_held_by(&self, process: Process) -> bool {
        self.table.locks().iter().any(|lock| lock.is_held_by(process))
    }
}

impl Volume {
    /// Fails with `EAGAIN` if the lock is another's, unless it `waits`. Then it fails with `EINTR` once that is cancelled.
    pub async fn lock(&self, inode: Inode, lock: Lock, waits: Option<&CancellationToken>) -> Result<()> {
        if lock.is_flock {
            // As on Linux, so that two who both convert a lock do not wait for each other.
            let is_converted =
                |it: &Lock| it.is_flock && it.owner == lock.owner && it.is_exclusive != lock.is_exclusive;
            self.change_locks(inode, |table| table.remove_if(is_converted));
        }
        self.state.lock().tree.node_mut(inode)?.is_for_locking = true;
        let began = self.remote.now();
        loop {
            let unlocked = self.unlocked.notified();
            let in_the_way = self.state.lock().in_the_way(inode, &lock);
            if in_the_way.is_none() && self.try_lock(inode, lock).await.map_err(no_lock)? {
                return Ok(());
            }
            let closed = in_the_way.and_then(|(_, closed)| closed);
            let may_be_closed =
                closed.is_some_and(|closed| self.remote.now() < closed.min(began) + CLOSE_TAKES);
            let pause = tokio::time::timeout(ASK_EVERY.mul_f32(0.5 + fastrand::f32()), unlocked);
            match waits {
                Some(interrupt) => {
                    {
                        let mut state = self.state.lock();
                        if state.would_deadlock(inode, lock) {
                            return Err(Errno::DEADLK.into());
                        }
                        state.awaited_locks.push((inode, lock));
                    }
                    let paused = interrupt.run_until_cancelled(pause).await;
                    self.state.lock().awaited_locks.retain(|it| *it != (inode, lock));
                    _ = paused.ok_or(Errno::INTR)?;
                }
                None if may_be_closed => _ = pause.await,
                None => return Err(Errno::AGAIN.into()),
            }
        }
    }

    /// The lock ends even if this fails.
    pub async fn unlock(&self, inode: Inode, range: Lock) -> Result<()> {
        let saved = self.save_removals_before(inode, &range).await;
        self.change_locks(inode, |table| table.clear(&range));
        saved.map_err(no_lock)
    }

    /// A lock that excludes this one. Another mount's is given as one of all the bytes, by no process.
    pub async fn test_lock(&self, inode: Inode, lock: Lock) -> Result<Option<Lock>> {
        let name = {
            let state = self.state.lock();
            if let Some((other, _)) = state.in_the_way(inode, &lock) {
                return Ok(Some(other));
            }
            state
                .lock_name(inode)
                .filter(|_| {
                    !self.is_fixed() && !state.has_sole_lease(inode) && !state.is_unknown_elsewhere(inode)
                })
                .map(str::to_owned)
        };
        let Some(name) = name else { return Ok(None) };
        let kind = if lock.is_exclusive { LeaseKind::Exclusive } else { LeaseKind::Shared };
        self.require_round();
        let theirs = self.rival_shown(name, kind).await.map_err(no_lock)?;
        Ok(theirs.map(|kind| Lock {
            pid: 0,
            is_exclusive: kind == LeaseKind::Exclusive,
            first: 0,
            last: i64::MAX as u64,
            ..lock
        }))
    }

    /// A lock that takes no lease must follow every exclusive one that was given before it, and what that has saved.
    fn require_round(&self) {
        self.freshness.require_round_since(self.remote.now());
    }

    /// As [`Self::rival_of`], and as recent as what the mount shows.
    async fn rival_shown(&self, path: String, kind: LeaseKind) -> Result<Option<LeaseKind>> {
        self.freshness.reach(self.need_to_show()?).await?;
        self.rival_of(&LeaseName { path, kind }).await
    }

    pub fn note_appender(&self, inode: Inode) {
        if let Ok(node) = self.state.lock().tree.node_mut(inode) {
            node.has_had_an_appender = true;
        }
    }

    /// Fails if the kernel still goes by the size that a file had before a lock brought it up to date.
    pub fn check_append(&self, inode: Inode, offset: u64) -> Result<()> {
        let state = self.state.lock();
        if state.tree.node(inode)?.has_had_other_bytes && offset != state.stat(inode)?.size {
            return Err(Errno::STALE.into());
        }
        Ok(())
    }

    /// The version that a lock has given this inode and its present size, if the kernel may still have earlier bytes.
    pub fn unknown_to_kernel(&self, inode: Inode) -> Option<(VersionNumber, u64)> {
        let state = self.state.lock();
        Some((state.tree.node(inode).ok()?.unknown_to_kernel?, state.stat(inode).ok()?.size))
    }

    pub fn note_known_to_kernel(&self, inode: Inode, version: VersionNumber) {
        if let Ok(node) = self.state.lock().tree.node_mut(inode) {
            node.unknown_to_kernel.take_if(|unknown| *unknown == version);
        }
    }

    /// ⚠ Call this before a file counts as unchanged, or as saved, for another site's sake. The mount does not hear of writes
    /// through a mapping until it asks.
    pub(super) async fn collect_mapped_writes(&self, inode: Inode) -> Result<()> {
        let has_writers = self.state.lock().tree.node(inode).is_ok_and(|node| node.writers > 0);
        let Some(write_back) = self.write_back.get().filter(|_| has_writers).cloned() else { return Ok(()) };
        let collect = move || {
            write_back(inode);
            Ok(())
        };
        Ok(blocking(collect).await?)
    }

    /// A process has closed a descriptor, which ends all its locks of `fcntl` on that file.
    pub fn close_descriptor(&self, inode: Inode, handle: u64, owner: u64) {
        self.change_locks(inode, |table| table.remove_if(|lock| !lock.is_flock && lock.owner == owner));
        if let Some(file) = self.state.lock().locked.get_mut(&inode)
            && file.table.locks().iter().any(|lock| lock.handle == handle)
        {
            file.last_close = Some(self.remote.now());
        }
    }

    /// An open file's last descriptor is closed.
    pub fn close_handle(&self, inode: Inode, handle: u64) {
        self.change_locks(inode, |table| table.remove_if(|lock| lock.handle == handle));
    }

    async fn try_lock(&self, inode: Inode, lock: Lock) -> Result<bool> {
        let guards_a_log = !lock.is_exclusive && self.is_of_sqlite_with_a_log(inode, &lock).await?;
        let (name, needs_lease, shares) = {
            let state = self.state.lock();
            let is_empty = state.stat(inode)?.size == 0;
            let needs_lease = lock.is_exclusive || is_empty || guards_a_log;
            let may_grow = !lock.is_flock && state.tree.node(inode)?.writers > 0;
            let shares = !(lock.is_exclusive || guards_a_log || (is_empty && may_grow));
            let is_covered = if shares { state.has_lease(inode) } else { state.has_sole_lease(inode) };
            let file = state.locked.get(&inode);
            let has_lock = file.is_some_and(|it| it.table.locks().iter().any(|it| it.handle == lock.handle));
            let is_local = is_covered || (!needs_lease && (has_lock || state.is_unknown_elsewhere(inode)));
            state.require_lease_kept(inode)?;
            let name = state.lock_name(inode).filter(|_| !is_local && !self.is_fixed());
            (name.map(str::to_owned), needs_lease, shares)
        };
        let kind = if shares { LeaseKind::Shared } else { LeaseKind::Exclusive };
        let mut lease = None;
        if let Some(name) = &name {
            if needs_lease {
                lease = self.lease_for_a_lock(&LeaseName { path: name.clone(), kind }).await?;
            } else {
                self.require_round();
            }
            if lease.is_none() && (needs_lease || self.rival_shown(name.clone(), kind).await?.is_some()) {
                return Ok(false);
            }
            let version = || self.state.lock().tree.node(inode).map(|it| it.stored.map(|it| it.number));
            let before = version()?;
            if !self.make_current(inode, name, needs_lease, &lock).await? {
                return Ok(false);
            }
            // The new version may be the half-done work of a holder that has come since.
            if lease.is_none()
                && version()? != before
                && self.rival_of(&LeaseName { path: name.clone(), kind }).await?.is_some()
            {
                return Ok(false);
            }
            // The last holder may have saved in another ring since that round.
            if lease.is_none() && !self.remote.is_in_one_ring() {
                self.require_round();
            }
        }
        if !lock.is_exclusive {
            self.save_removals_before(inode, &lock).await?;
        }
        let mut state = self.state.lock();
        if state.in_the_way(inode, &lock).is_some() {
            return Ok(false);
        } else if lease.is_some() && state.lock_name(inode).is_some_and(|now| Some(now) != name.as_deref()) {
            // It was renamed meanwhile.
            return Err(Errno::STALE.into());
        }
        let file = state.locked.entry(inode).or_default();
        file.table.add(lock);
        if let Some(lease) = &mut lease {
            lease.files.insert(inode);
            file.lease = file.lease.filter(|own| *own == LeaseKind::Exclusive).or(Some(kind));
            file.leased_at = self.remote.now();
        }
        if !lock.is_exclusive {
            self.unlocked.notify_waiters();
        }
        Ok(true)
    }

    async fn is_of_sqlite_with_a_log(&self, inode: Inode, lock: &Lock) -> Result<bool> {
        if !SQLITE_LOCKS.contains(&lock.first) {
            return Ok(false);
        }
        let header = self.read(inode, 0, 20).await?;
        Ok(header.starts_with(b"SQLite format 3\0") && header.get(19) == Some(&2))
    }

    /// Gives a file Keel's latest version of its name, and a file that is open for writing the name too. Fails with `ESTALE`
    /// if it [cannot](State::may_get_other_bytes) get those bytes, or if a mode that was set has lost a conflict. Returns
    /// false if a lock here is in the way.
    async fn make_current(&self, inode: Inode, name: &str, is_leased: bool, lock: &Lock) -> Result<bool> {
        let (parent, is_new) =
            self.state.lock().tree.node(inode).map(|it| (it.parent, it.is_named() && it.stored.is_none()))?;
        // Under a lease a new file is saved first, to find whether another site has made it. In a folder that is still
        // new, none has.
        if is_new && (!is_leased || self.state.lock().is_unknown_elsewhere(inode)) {
            self.state.lock().tree.node_mut(inode)?.was_leased_unsaved |= is_leased;
            return Ok(true);
        }
        for _ in 0..RACES {
            // A pending change, as by `touch`, would hide another's save.
            let changes = self.state.lock().changes_of(inode, name)?;
            self.flush(changes).await.or_else(Error::unless_conflict)?;
            if self.state.lock().tree.node(inode)?.is_named() {
                self.know(parent, name_of(name), self.usual_need()?).await?;
            }
            let (own, size, new_mode) = {
                let state = self.state.lock();
                let node = state.tree.node(inode)?;
                if matches!(node.standing, Standing::Named | Standing::Unlinked(_)) {
                    return Ok(true);
                }
                let new_mode = node.attributes.mode.filter(|_| node.has_new_mode);
                (node.stored.map(|stored| stored.content), state.stat(inode)?.size, new_mode)
            };
            let theirs =
                self.remote.find(name).await?.filter(|item| item.path == name).and_then(|item| item.stored);
            let has_mode = |it: &Stored| new_mode.is_none() || it.attributes.mode == new_mode;
            let theirs = theirs.filter(has_mode).ok_or(Errno::STALE)?;
            let is_same = Some(theirs.content) == own || (theirs.content.size, size) == (0, 0);
            if !is_same {
                self.collect_mapped_writes(inode).await?;
            }
            let mut state = self.state.lock();
            let node = state.tree.node(inode)?;
            if node.is_named()
                || node.stored.map(|it| it.number) > Some(theirs.number) && node.lost_path.is_none()
            {
                // Another lock has brought it up to date meanwhile.
                continue;
            } else if !is_same && SQLITE_LOCKS.contains(&lock.first) && state.locked.contains_key(&inode) {
                // SQLite then gives up its shared lock, and begins again.
                return Ok(false);
            } else if !is_same && !state.may_get_other_bytes(inode, theirs)? {
                return Err(Errno::STALE.into());
            } else if node.writers == 0 {
                if !is_same {
                    state.tree.node_mut(inode)?.take_other_bytes(theirs);
                }
                return Ok(true);
            }
            let parent = state.tree.make_way(name)?;
            let other = state.tree.child(parent, name_of(name))?;
            if other == Some(inode) {
                return Ok(true);
            } else if other.is_some_and(|other| state.locked.contains_key(&other)) {
                return Ok(is_same && !lock.is_exclusive);
            }
            let gives_way =
                |it: &Node| it.folder.is_none() && it.stored.map(|it| it.number) <= Some(theirs.number);
            if other.map(|it| state.tree.node(it)).transpose()?.is_none_or(gives_way)
                && state.changes_of(inode, name)?.is_empty()
                && !state.is_frozen(name)
            {
                let node = state.tree.node_mut(inode)?;
                if is_same {
                    node.take_marker(Some(theirs))
                } else {
                    node.take_other_bytes(theirs)
                }
                (node.path, node.lost_path, node.standing) = (name.into(), None, Standing::Named);
                state.tree.folder_mut(parent)?.is_mixed |= other.is_none();
                state.tree.attach(parent, inode)?;
                if let Some(known) = state.known(inode).filter(|_| !is_same) {
                    known.note_update_by_lock(Process::from_raw(lock.pid as i32));
                }
                return Ok(true);
            }
        }
        Err(Errno::STALE.into())
    }

    /// Before an exclusive lock ends, saves the removals whose paths begin with its file's. SQLite commits by removing
    /// its journal, and another site would undo that commit if this mount stopped and left the journal in Keel.
    /// So this fails if that may yet happen, or may have.
    async fn save_removals_before(&self, inode: Inode, range: &Lock) -> Result<()> {
        let (name, removals) = {
            let state = self.state.lock();
            let ends = |it: &Lock| it.is_exclusive && it.owner == range.owner && it.overlaps(range);
            let is_ended = state.locked.get(&inode).is_some_and(|file| file.table.locks().iter().any(ends));
            let Some(name) = state.lock_name(inode).filter(|_| is_ended) else { return Ok(()) };
            (name.to_owned(), Vec::from_iter(state.pending.removals().below(name).map(|(_, token)| token)))
        };
        let saved = self.flush(removals).await;
        let take_commit = |file: &mut LockedFile| std::mem::take(&mut file.has_committed);
        if !self.state.lock().locked.get_mut(&inode).is_some_and(take_commit) {
            // The lease stays until they are saved.
            return Ok(());
        }
        saved?;
        // A journal that a rival has rolled back is gone too.
        self.confirm_lease(&LeaseName::exclusive(&name)).await?;
        self.state.lock().require_lease_kept(inode)
    }

    fn change_locks(&self, inode: Inode, change: impl FnOnce(&mut LockTable)) {
        let mut state = self.state.lock();
        let Some(file) = state.locked.get_mut(&inode) else { return };
        change(&mut file.table);
        if file.table.locks().is_empty() {
            if file.lease == Some(LeaseKind::Exclusive) {
                self.note_unlock(&mut state, inode);
            }
            state.locked.remove(&inode);
        }
        self.unlocked.notify_waiters();
    }
}

impl Node {
    fn take_other_bytes(&mut self, theirs: Stored) {
        self.take_marker(Some(theirs));
        self.has_had_other_bytes = true;
        self.unknown_to_kernel = Some(theirs.number);
    }
}

impl State {
    /// Whether a lock may change a file's bytes under all who have it open. It must have none of its own. Another program that
    /// only reads it, or has a lock, keeps its version. And the kernel cannot be told that the place to append is earlier.
    fn may_get_other_bytes(&self, inode: Inode, theirs: Stored) -> Result<bool> {
        let node = self.tree.node(inode)?;
        let is_unchanged = node.token.is_none() && node.lost_path.is_none();
        let keeps_no_reader =
            (node.opens == 1 || node.opens == node.writers) && !self.locked.contains_key(&inode);
        let misplaces_appends = node.has_had_an_appender && theirs.content.size < self.stat(inode)?.size;
        let is_a_file = theirs.attributes.kind == keel::Kind::File && !theirs.is_lost;
        Ok(is_unchanged && keeps_no_reader && !misplaces_appends && is_a_file)
    }

    /// The path by which other sites know this file, unless it was removed here.
    pub(super) fn lock_name(&self, inode: Inode) -> Option<&str> {
        let node =
            self.tree.node(inode).ok().filter(|node| !matches!(node.standing, Standing::Unlinked(_)))?;
        let moved_to = self.locked.get(&inode).and_then(|file| file.moved_to.as_ref());
        Some(moved_to.or(node.lost_path.as_ref()).unwrap_or(&node.path))
    }

    /// The files of this name that have locks, even lost ones.
    pub(super) fn locked_at(&self, name: &str) -> impl Iterator<Item = Inode> {
        self.locked.keys().copied().filter(move |inode| self.lock_name(*inode) == Some(name))
    }

    pub(super) fn has_lost_lock_at(&self, name: &str) -> bool {
        self.locked_at(name).any(|inode| self.locked[&inode].is_lost)
    }

    /// The files that keep a lease or a share, with their names.
    pub(super) fn leased(&self) -> impl Iterator<Item = (Inode, &str)> {
        let inodes = self.locked.keys().copied().filter(|inode| self.has_lease(*inode));
        inodes.filter_map(|inode| Some((inode, self.lock_name(inode)?)))
    }

    pub(super) fn require_lease_kept(&self, inode: Inode) -> Result<()> {
        if self.locked.get(&inode).is_some_and(|file| file.is_lost) {
            return Err(Error::Refused(Errno::NOLCK, Error::Lapsed.to_string()));
        }
        Ok(())
    }

    /// The pending changes of a file, and of whatever has its name.
    fn changes_of(&self, inode: Inode, name: &str) -> Result<Vec<Token>> {
        let at_name = self.pending.saves().at(name).chain(self.pending.removals().at(name));
        Ok(Vec::from_iter(at_name.chain(self.tree.node(inode)?.token)))
    }

    /// Whether the holder of a lock in the way waits, itself or through others, for this lock's owner.
    fn would_deadlock(&self, inode: Inode, lock: Lock) -> bool {
        let (mut wanted, mut seen) = (vec![(inode, lock)], BTreeSet::new());
        while let Some((inode, next)) = wanted.pop() {
            let held = self.locked.get(&inode).into_iter().flat_map(|file| file.table.locks());
            for holder in held.filter(|it| it.excludes(&next) && seen.insert(it.owner)) {
                wanted.extend(self.awaited_locks.iter().filter(|(_, it)| it.owner == holder.owner));
            }
        }
        !lock.is_flock && seen.contains(&lock.owner)
    }

    fn has_lease(&self, inode: Inode) -> bool {
        self.locked.get(&inode).is_some_and(|file| file.lease.is_some() && !file.is_lost)
    }

    pub(super) fn has_sole_lease(&self, inode: Inode) -> bool {
        self.has_lease(inode) && self.locked[&inode].lease == Some(LeaseKind::Exclusive)
    }

    fn is_unknown_elsewhere(&self, inode: Inode) -> bool {
        let folder = self.tree.node(inode).and_then(|node| self.tree.folder(node.parent));
        folder.is_ok_and(|(path, _)| self.pending.is_held(path))
    }

    /// A local lock that excludes this one, and when a descriptor of its file was last closed. That may be an earlier
    /// inode of the same name, since another site's `touch` makes a new one.
    fn in_the_way(&self, inode: Inode, lock: &Lock) -> Option<(Lock, Option<Duration>)> {
        let namesakes = self.leased().filter(|(_, name)| Some(*name) == self.lock_name(inode));
        let mut files =
            namesakes.map(|(other, _)| other).chain([inode]).filter_map(|it| self.locked.get(&it));
        files.find_map(|file| {
            Some((*file.table.locks().iter().find(|it| it.excludes(lock))?, file.last_close))
        })
    }
}

fn no_lock(error: Error) -> Error {
    match error {
        Error::Unavailable(why) | Error::Refused(_, why) => {
            Error::Refused(Errno::NOLCK, format!("cannot lock it: {why}"))
        }
        error => error,
    }
}
