//! The users whose builds are behind this server's, for `keel admin upgrade check` (rule E11).
//!
//! Each has an empty file that is named by her key, and whose time says when she came. So a restart forgets nobody.

use std::collections::BTreeMap;
use std::fs::{self, DirEntry, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use keel_proof::PublicKey;
use parking_lot::Mutex;

/// A user counts as behind until she has not been seen with an earlier build for this long.
const REMEMBERED: Duration = Duration::from_secs(24 * 3600);

/// Her time is noted at most this often, and so she may count for that much longer.
const NOTED_EVERY: Duration = Duration::from_secs(600);

const MOST_USERS: usize = 16 * 1024;

pub(crate) struct OldClients {
    folder: PathBuf,
    noted: Mutex<BTreeMap<PublicKey, SystemTime>>,
}

/// A user's visit that is yet to be stored.
pub(crate) struct Visit {
    folder: PathBuf,
    user: PublicKey,
    time: SystemTime,
}

impl OldClients {
    /// Reads the visits that still count, and deletes the others.
    pub fn open(folder: PathBuf, now: SystemTime) -> Self {
        let mut noted = BTreeMap::new();
        for (user, time) in fs::read_dir(&folder).into_iter().flatten().flatten().filter_map(visit_of) {
            if counts(time, now) {
                noted.insert(user, time);
            } else {
                _ = fs::remove_file(file_of(&folder, user));
            }
        }
        Self { folder, noted: noted.into() }
    }

    pub fn note(&self, now: SystemTime, user: PublicKey) -> Option<Visit> {
        let mut noted = self.noted.lock();
        let is_due = match noted.get(&user) {
            Some(time) => now.duration_since(*time).is_ok_and(|age| age >= NOTED_EVERY),
            None => noted.len() < MOST_USERS,
        };
        if !is_due {
            return None;
        }
        noted.insert(user, now);
        Some(Visit { folder: self.folder.clone(), user, time: now })
    }

    pub fn users(&self, now: SystemTime) -> Vec<PublicKey> {
        let mut noted = self.noted.lock();
        noted.retain(|_, time| counts(*time, now));
        noted.keys().copied().collect()
    }
}

impl Visit {
    pub fn store(self) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        File::create(file_of(&self.folder, self.user))?.set_modified(self.time)
    }
}

fn file_of(folder: &Path, user: PublicKey) -> PathBuf {
    folder.join(user.to_string())
}

fn visit_of(file: DirEntry) -> Option<(PublicKey, SystemTime)> {
    Some((file.file_name().to_str()?.parse().ok()?, file.metadata().ok()?.modified().ok()?))
}

fn counts(noted: SystemTime, now: SystemTime) -> bool {
    now.duration_since(noted).unwrap_or_default() < REMEMBERED + NOTED_EVERY
}

#[cfg(test)]
mod tests {
    use keel_proof::SecretKey;

    use super::*;

    #[test]
    fn a_user_counts_for_a_day_after_her_last_visit_through_any_restart() {
        let folder = tempfile::tempdir().unwrap();
        let user = SecretKey::from_seed([1; 32]).public();
        let began = SystemTime::now();
        let after = |hours: u64| began + Duration::from_secs(hours * 3600);
        let restarted = |hours| OldClients::open(folder.path().join("users"), after(hours));
        let first = restarted(0);
        first.note(after(0), user).unwrap().store().unwrap();
        assert!(first.note(after(0), user).is_none());
        first.note(after(10), user).unwrap().store().unwrap();
        assert_eq!(restarted(34).users(after(34)), [user]);
        assert_eq!(restarted(34).users(after(35)), []);
        assert_eq!(restarted(35).users(after(35)), []);
        assert_eq!(fs::read_dir(folder.path().join("users")).unwrap().count(), 0);
    }
}
