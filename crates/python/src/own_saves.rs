//! What this process has saved under each name that it is also writing.
//!
//! A failed attempt's file may be closed long after a retry has saved the whole, and must not undo that. So each call
//! takes a rank when it begins, and a writer can ask whether one of a higher rank has saved its file.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use keel::Saved;
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

/// A project's identity, and a path.
type Name = ([u8; 32], String);

static RANKS: AtomicU64 = AtomicU64::new(1);
static WRITTEN: Mutex<BTreeMap<Name, Weak<Mutex<Saves>>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Default)]
struct Saves {
    /// The highest rank with which one of them began.
    began: u64,
    /// The rank at which the last one ended that was no dropped file.
    ended: u64,
    version: u64,
    /// Updates share it. One that depends on the others' outcomes has it alone.
    commits: Arc<RwLock<()>>,
}

/// One call's place among this process's changes to a file.
pub struct Turn {
    name: Name,
    saves: Arc<Mutex<Saves>>,
    began: u64,
    rank: AtomicU64,
}

fn next_rank() -> u64 {
    RANKS.fetch_add(1, Ordering::Relaxed)
}

impl Turn {
    pub fn begin(project: &keel::Project, path: &str) -> Self {
        let name = (keel::exact::Exact::new(project.clone()).identity(), path.to_owned());
        let mut written = WRITTEN.lock();
        let saves = written.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        written.insert(name.clone(), Arc::downgrade(&saves));
        let began = next_rank();
        Self { name, saves, began, rank: began.into() }
    }

    /// The program has asked for this save now, so it comes after all that the program has saved so far.
    pub fn move_to_the_end(&self) {
        self.rank.store(next_rank(), Ordering::Relaxed);
    }

    pub async fn beside_others(&self) -> OwnedRwLockReadGuard<()> {
        let commits = Arc::clone(&self.saves.lock().commits);
        commits.read_owned().await
    }

    /// Waits for this process's updates of the file, and holds later ones back.
    pub async fn alone(&self) -> OwnedRwLockWriteGuard<()> {
        let commits = Arc::clone(&self.saves.lock().commits);
        commits.write_owned().await
    }

    /// A removal is no retry, so it supersedes no writer.
    pub fn note_removal(&self) {
        self.saves.lock().ended = next_rank();
    }

    pub fn note_save(&self, saved: &Saved) {
        self.note_dropped_save(saved);
        self.saves.lock().ended = next_rank();
    }

    /// `file = open(...)` in a loop drops each writer just after it has opened the next, which must then still save.
    pub fn note_dropped_save(&self, saved: &Saved) {
        let mut saves = self.saves.lock();
        saves.began = saves.began.max(self.began);
        saves.version = saves.version.max(saved.version.0);
    }

    /// Whether a call that began later has saved the file.
    pub fn is_superseded(&self) -> bool {
        self.saves.lock().began > self.rank.load(Ordering::Relaxed)
    }

    /// The version that a dropped file may replace, given the one that its `open` found.
    pub fn basis(&self, number: u64) -> Option<u64> {
        let saves = self.saves.lock();
        let has_own_save = saves.ended > self.rank.load(Ordering::Relaxed);
        if has_own_save { None } else { Some(number.max(saves.version)) }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut written = WRITTEN.lock();
        // Under the lock, so that of two turns that end at once, one is the last.
        if Arc::into_inner(std::mem::take(&mut self.saves)).is_some() {
            written.remove(&self.name);
        }
    }
}
