//! A download in progress: a hidden file that takes the final name only when it is complete.

use std::ffi::{OsStr, OsString};
use std::fs::{File, TryLockError};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use keel_proof::Hash;
use rustix::fs::{Advice, AtFlags, FileType, Mode, OFlags};
use rustix::io::Errno;

use super::sparse::write_sparse;

const PREFIX: &str = ".keel-";
const SUFFIX: &str = ".part";
const HASH_DIGITS: usize = 16;

/// Where there are no locks, a draft that nobody has written to for this long counts as abandoned.
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);

/// A locked, hidden file beside the file that it will replace. A dropped draft stays on the disk, so
/// that the next download can resume it. Names are resolved in the open folder, and never through a link.
///
/// A file system without locks, as Lustre may be, cannot show whether a draft is in use. There each download has a
/// draft that no other knows the name of, and none is resumed.
pub struct Draft {
    folder: OwnedFd,
    name: OsString,
    hidden: String,
    file: File,
}

impl Draft {
    /// Opens or creates the draft for `name`. A new draft has `mode`, less the umask.
    ///
    /// Anyone can work out the hidden name. So a draft that is another user's, or that allows more than `mode`, is
    /// replaced and not resumed: someone else may have it open.
    pub fn open(folder: OwnedFd, name: &OsStr, mode: u32) -> io::Result<Self> {
        match Self::open_shared(&folder, name, mode) {
            Err(error) if Self::lacks_locks(&error) => {
                let hidden = Self::hidden_name(hex::encode(keel_net::random_key().seed()).as_ref());
                let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                let file =
                    rustix::fs::openat(&folder, &hidden, flags, Mode::from_raw_mode(mode as _))?.into();
                Ok(Self { folder, name: name.to_owned(), hidden, file })
            }
            opened => opened,
        }
    }

    /// Whether this error of `flock` means that the file system has none.
    pub fn lacks_locks(error: &io::Error) -> bool {
        matches!(Errno::from_io_error(error), Some(Errno::NOSYS | Errno::NOTSUP | Errno::NOLCK))
    }

    /// Whether no download is writing to this draft. If so, it stays locked while `file` is open.
    pub fn is_abandoned(file: &File) -> io::Result<bool> {
        match file.try_lock() {
            Err(TryLockError::Error(error)) if Self::lacks_locks(&error) => {
                // The modification time is the download's own just before it ends.
                let changed =
                    UNIX_EPOCH + Duration::from_secs(file.metadata()?.ctime().try_into().unwrap_or(0));
                Ok(changed.elapsed().is_ok_and(|idle| idle > ABANDONED_AFTER))
            }
            locked => Ok(locked.is_ok()),
        }
    }

    /// Opens the draft under the name at which every download of `name` looks for it.
    fn open_shared(folder: &OwnedFd, name: &OsStr, mode: u32) -> io::Result<Self> {
        let hidden = Self::hidden_name(name);
        let (flags, new_mode) = (OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::from_raw_mode(mode as _));
        let open = |more| rustix::fs::openat(folder, &hidden, flags | more, new_mode);
        let create = || open(OFlags::RDWR | OFlags::CREATE | OFlags::EXCL);
        let in_the_way =
            || io::Error::other(format!("{hidden} beside it is in the way; have that file removed"));
        let (old, is_writable) = match create() {
            Err(Errno::EXIST) => match open(OFlags::RDWR) {
                // A download that was killed just before its rename may have left the draft read-only. It is opened
                // only for its lock. A chmod would hide that others could open it, and would follow a link.
                Err(Errno::ACCESS) => {
                    (open(OFlags::RDONLY | OFlags::NONBLOCK).map_err(|_| in_the_way())?, false)
                }
                opened => (opened?, true),
            },
            created => {
                let remove = || _ = rustix::fs::unlinkat(folder, &hidden, AtFlags::empty());
                let locked = Self::lock(folder.try_clone()?, name, created?.into());
                return locked.inspect_err(|error| _ = Self::lacks_locks(error).then(remove));
            }
        };
        let old = Self::lock(folder.try_clone()?, name, old.into())?;
        let found = old.file.metadata()?;
        let (is_own, is_narrow) =
            (found.uid() == rustix::process::geteuid().as_raw(), found.mode() & 0o077 & !mode == 0);
        if is_writable && is_own && is_narrow {
            return Ok(old);
        }
        old.discard();
        match create() {
            Err(Errno::EXIST) => Err(in_the_way()),
            created => Self::lock(folder.try_clone()?, name, created?.into()),
        }
    }

    /// Takes the lock of a file that was opened by the hidden name for `name`.
    fn lock(folder: OwnedFd, name: &OsStr, file: File) -> io::Result<Self> {
        let hidden = Self::hidden_name(name);
        let in_use = || io::Error::other("another download is writing to it");
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => in_use(),
            TryLockError::Error(error) => error,
        })?;
        // The previous holder of the lock may have renamed the file since we opened it.
        let (opened, draft) =
            (rustix::fs::fstat(&file)?, Self { folder, name: name.to_owned(), hidden: hidden.clone(), file });
        if !draft.has_hidden_name() {
            return Err(in_use());
        }
        if !FileType::from_raw_mode(opened.st_mode).is_file() || opened.st_nlink != 1 {
            return Err(io::Error::other(format!("{hidden} beside it is not a download; remove that file")));
        }
        Ok(draft)
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn folder(&self) -> &OwnedFd {
        &self.folder
    }

    /// The final name.
    pub fn name(&self) -> &OsStr {
        &self.name
    }

    /// The name that the draft has until then.
    pub fn hidden(&self) -> &str {
        &self.hidden
    }

    /// Makes reads of the draft show what is on the disk.
    ///
    /// ⚠ After a failed sync, Linux keeps the lost pages in its cache as if they were stored, and no later sync writes them.
    pub(super) async fn forget_unstored(&self) -> io::Result<()> {
        if self.file.metadata()?.len() > 0 {
            self.sync().await?;
            rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }

    /// Empties the draft if that fails, since nobody knows which of its bytes are lost.
    pub(super) async fn sync(&self) -> io::Result<()> {
        let synced = tokio::fs::File::from_std(self.file.try_clone()?).sync_data().await;
        synced.inspect_err(|_| _ = self.file.set_len(0))
    }

    /// Makes these bytes all that the draft holds, and syncs it.
    pub fn fill(&self, bytes: &[u8]) -> io::Result<()> {
        self.file.set_len(0)?;
        write_sparse(&self.file, bytes, 0)?;
        self.file.sync_data()
    }

    /// Gives the draft its final name, in place of any file or link of that name. Sync the file first.
    pub fn publish(&self) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.folder, &self.hidden, &self.folder, &self.name)?)
    }

    /// Removes the draft. A failure only leaves a hidden file behind.
    pub fn discard(self) {
        if self.has_hidden_name() {
            _ = rustix::fs::unlinkat(&self.folder, &self.hidden, AtFlags::empty());
        }
    }

    /// Whether the hidden name still refers to our file. After a rename, another download may be using that name.
    fn has_hidden_name(&self) -> bool {
        let named = rustix::fs::statat(&self.folder, &self.hidden, AtFlags::SYMLINK_NOFOLLOW);
        named.is_ok_and(|named| rustix::fs::fstat(&self.file).is_ok_and(|own| own.st_ino == named.st_ino))
    }

    /// The name of the draft for `name`. It is short enough for any file system.
    pub fn hidden_name(name: &OsStr) -> String {
        format!("{PREFIX}{:.HASH_DIGITS$}{SUFFIX}", Hash::of_bytes(name.as_encoded_bytes()))
    }

    /// Whether a name is that of some draft. Case is ignored, since some file systems ignore it.
    pub fn is_hidden_name(name: &str) -> bool {
        let name = name.to_ascii_lowercase();
        let hash = name.strip_prefix(PREFIX).and_then(|rest| rest.strip_suffix(SUFFIX));
        hash.is_some_and(|hash| hash.len() == HASH_DIGITS && hash.bytes().all(|it| it.is_ascii_hexdigit()))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::io::Write;
    use std::os::unix::fs::{PermissionsExt, fchown};

    use super::*;

    /// Whether a download's bytes reach a draft that was there before it, and that `prepare` has changed.
    fn is_resumed(prepare: impl FnOnce(&File)) -> bool {
        let (folder, name) = (tempfile::tempdir().unwrap(), OsStr::new("file"));
        let old = File::create(folder.path().join(Draft::hidden_name(name))).unwrap();
        old.set_permissions(Permissions::from_mode(0o600)).unwrap();
        prepare(&old);
        let draft = Draft::open(File::open(folder.path()).unwrap().into(), name, 0o600).unwrap();
        draft.file().write_all(b"secret").unwrap();
        draft.publish().unwrap();
        assert_eq!(fs::read(folder.path().join(name)).unwrap(), b"secret");
        old.metadata().unwrap().len() > 0
    }

    #[test]
    fn a_draft_that_another_user_could_have_open_is_not_resumed() {
        assert!(is_resumed(|_| {}));
        assert!(!is_resumed(|old| old.set_permissions(Permissions::from_mode(0o640)).unwrap()));
        // Only root can give a file away.
        if rustix::process::geteuid().is_root() {
            assert!(!is_resumed(|old| fchown(old, Some(5002), None).unwrap()));
        }
    }

    /// The file is the user's own and private, so only its second name tells it from a draft.
    #[test]
    fn a_hard_link_to_another_file_is_not_taken_for_a_draft() {
        let (folder, name) = (tempfile::tempdir().unwrap(), OsStr::new("file"));
        let other = folder.path().join("other");
        fs::write(&other, "safe").unwrap();
        fs::set_permissions(&other, Permissions::from_mode(0o600)).unwrap();
        fs::hard_link(&other, folder.path().join(Draft::hidden_name(name))).unwrap();
        if let Ok(draft) = Draft::open(File::open(folder.path()).unwrap().into(), name, 0o600) {
            draft.file().write_all(b"download").unwrap();
        }
        assert_eq!(fs::read_to_string(other).unwrap(), "safe");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_read_only_draft_that_others_could_read_is_not_resumed() {
        let as_a_plain_user = || {
            // Root may write to any file.
            if rustix::process::geteuid().is_root() {
                _ = rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(5001));
            }
            is_resumed(|old| old.set_permissions(Permissions::from_mode(0o444)).unwrap())
        };
        assert!(!std::thread::spawn(as_a_plain_user).join().unwrap());
    }
}
