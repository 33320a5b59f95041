//! Lets one process at a time change a profile, and lets none that is paused hold up the others for long.
//!
//! Writers queue on a file lock, and take it from a holder that does not finish. That holder may go on at any time, so
//! the lock is not what keeps the files right. Each writer makes a folder for its drafts, removes every other such
//! folder, and only then reads the profile. A file is replaced only by renaming a draft. So a writer whose folder is
//! gone can replace nothing that another has read. It starts again.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use crate::Error;

const LOCK: &str = "lock";
/// A folder of drafts is named by this, the number of its writer's attempt, a dash and random bytes in hex.
const DRAFTS: &str = "drafts-";
const RANDOM_BYTES: usize = 8;

/// How long a writer may hold the lock while another waits. It doubles with each attempt, so that writers on a slow
/// disk do not undo each other's work for ever.
const FIRST_LEASE: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 6;
const ATTEMPTS: u32 = 24;
/// How often a waiting writer looks at who holds the lock.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// One attempt to change a profile.
pub(crate) struct Writer<'a> {
    folder: &'a Path,
    drafts: PathBuf,
    /// Whether an earlier change, by anyone, may have replaced only some of its files.
    pub follows_unfinished: bool,
}

impl Writer<'_> {
    /// Replaces a file atomically and durably.
    pub fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = self.drafts.join(name);
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(bytes)?;
        file.sync_data()?;
        fs::rename(draft, self.folder.join(name))?;
        File::open(self.folder)?.sync_all()
    }

    /// Stops every other writer from replacing files.
    fn fence_others(&mut self) -> io::Result<()> {
        for other in drafts_in(self.folder)?.into_iter().filter(|drafts| *drafts != self.drafts) {
            self.follows_unfinished = true;
            fs::remove_dir_all(other).or_else(unless_gone)?;
        }
        // What is about to be read may have been renamed into place, and not yet synced.
        if self.follows_unfinished { File::open(self.folder)?.sync_all() } else { Ok(()) }
    }
}

/// Runs `change`, which reads the profile's files and replaces some. It is run again if another writer has taken over.
pub(crate) fn change(folder: &Path, change: impl Fn(&Writer) -> Result<(), Error>) -> Result<(), Error> {
    let failed = || Error::io(format!("cannot write to the profile in {}", folder.display()));
    for attempt in 0..ATTEMPTS {
        let _lock = lock(folder, attempt).map_err(failed())?;
        let random = hex::encode(&keel_net::random_key().seed()[..RANDOM_BYTES]);
        let drafts = folder.join(format!("{DRAFTS}{attempt}-{random}"));
        let mut writer = Writer { folder, drafts, follows_unfinished: attempt > 0 };
        if let Err(error) = DirBuilder::new().mode(0o700).create(&writer.drafts) {
            // Nothing can be replaced, as on a full disk, but perhaps nothing has to be. What was read is durable if no
            // writer is unfinished afterwards.
            let is_done = change(&writer).is_ok() && drafts_in(folder).is_ok_and(|all| all.is_empty());
            return if is_done { Ok(()) } else { Err(failed()(error)) };
        }
        let result = writer.fence_others().map_err(failed()).and_then(|()| change(&writer));
        match result {
            Ok(()) if fs::remove_dir(&writer.drafts).is_ok() => return Ok(()),
            // The folder stays, to tell the next writer that this one did not finish.
            Err(error) if writer.drafts.exists() && !is_from_a_race(&error) => return Err(error),
            Err(error) if attempt + 1 == ATTEMPTS => return Err(error),
            _ => {}
        }
    }
    Err(failed()(io::Error::other(
        "other processes kept taking it over; check its disk, or run fewer at once",
    )))
}

/// Whether another writer may have removed this one's draft, or made a draft in a folder that this one was removing.
fn is_from_a_race(error: &Error) -> bool {
    matches!(error, Error::Io { cause, .. } if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty))
}

/// Locks the profile, until the returned file is dropped. The lock is taken from a holder by removing its file.
fn lock(folder: &Path, attempt: u32) -> io::Result<File> {
    let path = folder.join(LOCK);
    loop {
        let file = File::create(&path)?;
        let inode = file.metadata()?.ino();
        let is_current = || fs::metadata(&path).is_ok_and(|current| current.ino() == inode);
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) => {}
            Err(TryLockError::Error(error)) => return Err(error),
        }
        // A wait for a file lock has no time limit, so a thread does it. If it is too late, it lets go at once.
        let (sender, locked) = mpsc::channel();
        thread::Builder::new().spawn(move || _ = sender.send(file.lock().map(|()| file)))?;
        let (mut holders, mut waited) = (BTreeSet::new(), Duration::ZERO);
        while is_current() {
            if let Ok(file) = locked.recv_timeout(LOOK_EVERY) {
                if is_current() {
                    return file;
                }
                break;
            }
            let now = drafts_in(folder)?;
            waited = if now == holders { waited + LOOK_EVERY } else { LOOK_EVERY };
            holders = now;
            if waited >= lease(&holders, attempt) && is_current() {
                fs::remove_file(&path).or_else(unless_gone)?;
            }
        }
    }
}

/// The waiter's own attempt counts too, since on a slow disk it takes long for the holder's folder to appear.
fn lease(holders: &BTreeSet<PathBuf>, own_attempt: u32) -> Duration {
    let attempt = holders.iter().filter_map(|drafts| attempt_of(drafts)).fold(own_attempt, u32::max);
    FIRST_LEASE * 2u32.pow(attempt.min(MOST_DOUBLINGS))
}

/// The attempt that made this folder, if it is one of drafts. The whole name must fit, since such folders are removed,
/// and people may keep their own beside a profile's files.
fn attempt_of(path: &Path) -> Option<u32> {
    let (attempt, random) = path.file_name()?.to_str()?.strip_prefix(DRAFTS)?.split_once('-')?;
    let is_random = random.len() == 2 * RANDOM_BYTES && random.bytes().all(|digit| digit.is_ascii_hexdigit());
    attempt.parse().ok().filter(|_| is_random)
}

fn drafts_in(folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let mut all = BTreeSet::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if attempt_of(&path).is_some() {
            all.insert(path);
        }
    }
    Ok(all)
}

fn unless_gone(error: io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    fn append(folder: &Path, letter: &str, meanwhile: impl Fn()) {
        let append = |writer: &Writer| {
            let before = fs::read_to_string(folder.join("file")).unwrap_or_default();
            meanwhile();
            writer.replace("file", (before + letter).as_bytes()).map_err(Error::io("cannot append"))
        };
        change(folder, append).unwrap();
    }

    #[test]
    fn a_writer_that_was_paused_undoes_nothing_that_was_written_meanwhile() {
        let (folder, has_paused) = (tempfile::tempdir().unwrap(), Cell::new(false));
        append(folder.path(), "a", || {
            if !has_paused.replace(true) {
                append(folder.path(), "b", || {});
            }
        });
        assert_eq!(fs::read_to_string(folder.path().join("file")).unwrap(), "ba");
        assert_eq!(drafts_in(folder.path()).unwrap().len(), 0);
    }

    #[test]
    fn a_writer_is_told_that_the_one_before_it_did_not_finish() {
        let folder = tempfile::tempdir().unwrap();
        change(folder.path(), |_| Err(Error::Denied)).unwrap_err();
        for expected in [true, false] {
            let check = |writer: &Writer| {
                assert_eq!(writer.follows_unfinished, expected);
                Ok(())
            };
            change(folder.path(), check).unwrap();
        }
    }

    #[test]
    fn a_writer_removes_nothing_that_only_looks_like_drafts() {
        let folder = tempfile::tempdir().unwrap();
        let names =
            ["drafts-thesis", "drafts-2026-10", "drafts-1-for-the-reviewer", "drafts-x-0123456789abcdef"];
        let theirs = names.map(|name| folder.path().join(name));
        theirs.iter().for_each(|path| fs::create_dir(path).unwrap());
        append(folder.path(), "a", || {});
        theirs.iter().for_each(|path| assert!(path.exists(), "{} is gone", path.display()));
    }

    #[test]
    fn a_writer_on_a_slow_disk_outlasts_many_takeovers() {
        let (folder, takeovers) = (tempfile::tempdir().unwrap(), Cell::new(0));
        append(folder.path(), "a", || {
            if takeovers.replace(takeovers.get() + 1) < 12 {
                drafts_in(folder.path()).unwrap().iter().for_each(|drafts| fs::remove_dir(drafts).unwrap());
            }
        });
        assert_eq!(fs::read_to_string(folder.path().join("file")).unwrap(), "a");
    }

    #[test]
    fn a_waiter_that_was_taken_over_waits_longer_though_it_sees_no_drafts() {
        assert_eq!(lease(&BTreeSet::new(), 0), FIRST_LEASE);
        assert_eq!(lease(&BTreeSet::new(), 2), FIRST_LEASE * 4);
    }

    /// The path has room for short names only, so no folder of drafts can be made, as on a full disk.
    #[test]
    fn a_change_that_replaces_nothing_needs_no_room() {
        let top = tempfile::tempdir().unwrap();
        let mut folder = top.path().to_owned();
        while fs::create_dir(folder.join("a".repeat(20))).is_ok() {
            fs::remove_dir(folder.join("a".repeat(20))).unwrap();
            folder.push("a".repeat(9));
            fs::create_dir(&folder).unwrap();
        }
        change(&folder, |_| Ok(())).unwrap();
        change(&folder, |writer| writer.replace("file", b"a").map_err(Error::io("cannot write")))
            .unwrap_err();

        // Another writer may not have synced what this one has read. Its folder is made by way of a shorter path.
        let short = top.path().join("short");
        std::os::unix::fs::symlink(&folder, &short).unwrap();
        change(&short, |_| Err(Error::Denied)).unwrap_err();
        change(&folder, |_| Ok(())).unwrap_err();
    }
}
