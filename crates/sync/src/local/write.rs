//! Every change that a download makes on this machine. None follows a link.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use keel_client::{Attributes, Draft, Kind, Timestamp};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, Timespec, Timestamps, UTIME_OMIT};
use rustix::io::Errno;

use super::expect::{Expect, Fate, Target};
use crate::likeness::SET_GROUP;
use crate::{LocalEntry, LocalPath};

const OWNER_ALL: u32 = 0o700;
const OWNER_READ_WRITE: u32 = 0o600;

impl LocalPath {
    pub(crate) fn open_to_read(&self) -> Result<File> {
        let (folder, name) = self.open_parent()?;
        Ok(open_file(&folder, &name)?)
    }

    /// Opens the draft of a download to this path. Only its owner can read the draft until it gets its
    /// `attributes`. If those have no permissions, it later takes those of the file that it replaces, so a private
    /// file stays private.
    pub(crate) fn open_draft(&self, attributes: Attributes) -> Result<Draft> {
        let (folder, name) = self.open_parent()?;
        let mode = match (attributes.mode, LocalEntry::in_folder(&folder, &name, self).ok().flatten()) {
            (_, Some(old)) if old.attributes.kind == Kind::Folder => bail!("it is a folder"),
            (Some(_), _) => OWNER_READ_WRITE,
            (None, Some(old)) if old.attributes.kind == Kind::File => OWNER_READ_WRITE,
            (None, _) => 0o666,
        };
        Ok(Draft::open(folder, &name, mode)?)
    }

    /// Puts a complete, synced draft at this path. A draft that cannot go there is discarded.
    pub(crate) fn publish(&self, draft: Draft, attributes: Attributes, expect: Expect) -> Result<LocalEntry> {
        let rename = || {
            let mode = attributes.mode.or_else(|| inherit(&draft));
            if mode != attributes.mode {
                super::inherit_acl(&self.to_path(), draft.file())?;
            }
            apply(draft.file(), Attributes { mode, ..attributes })?;
            let written = self.entry_of(draft.file())?;
            self.target(draft.folder(), draft.name()).replace(draft.hidden(), expect)?;
            anyhow::Ok(written)
        };
        match rename() {
            Ok(written) => {
                // The rename moved the change time. Any write since then has moved the modification time too.
                let now = self.entry_of(draft.file())?;
                Ok(if now.attributes == written.attributes { now.just_downloaded() } else { written })
            }
            Err(error) => {
                draft.discard();
                Err(error)
            }
        }
    }

    /// Puts a link at this path, in place of any file or link. The target is not checked.
    pub(crate) fn write_link(
        &self,
        target: &OsStr,
        attributes: Attributes,
        expect: Expect,
    ) -> Result<LocalEntry> {
        let (folder, name) = self.open_parent()?;
        // The draft is opened only for its lock, which also keeps other downloads away from the link's temporary
        // name.
        let draft = self.open_draft(attributes)?;
        let hidden = Draft::hidden_name(OsStr::new(draft.hidden()));
        let remove_hidden = || _ = rustix::fs::unlinkat(&folder, &hidden, AtFlags::empty());
        let link = || {
            remove_hidden();
            rustix::fs::symlinkat(target, &folder, &hidden).map_err(io::Error::from)?;
            let times = times(attributes.modified);
            if_supported(rustix::fs::utimensat(&folder, &hidden, &times, AtFlags::SYMLINK_NOFOLLOW))?;
            let stat = rustix::fs::statat(&folder, &hidden, AtFlags::SYMLINK_NOFOLLOW);
            self.target(&folder, &name).replace(&hidden, expect)?;
            LocalEntry::of_stat(self, &stat.map_err(io::Error::from)?)
        };
        let linked = link().inspect_err(|_| remove_hidden());
        draft.discard();
        linked
    }

    /// Makes the folder unless it exists, and lets its owner write in it. [`Self::finish_folder`] takes that
    /// right away again if need be. A folder with no stored permissions keeps those that it has.
    pub fn prepare_folder(&self, attributes: Attributes) -> Result<()> {
        if self.is_top() {
            self.open_top(true)?;
        }
        let (parent, name) = self.open_parent()?;
        match rustix::fs::mkdirat(parent, name, mode(attributes.mode.map_or(0o777, |_| OWNER_ALL))) {
            Ok(()) | Err(Errno::EXIST) => {}
            Err(error) => return Err(io::Error::from(error).into()),
        }
        let writable = attributes.mode.map(|mode| mode | OWNER_ALL);
        Ok(apply_to_folder(
            &self.open_folder()?.into(),
            Attributes { mode: writable, modified: None, ..attributes },
        )?)
    }

    /// Sets a folder's attributes. This comes last, since a change in the folder moves the folder's time.
    pub fn finish_folder(&self, attributes: Attributes) -> Result<LocalEntry> {
        let folder = self.open_folder()?.into();
        apply_to_folder(&folder, attributes).and_then(|()| make_durable(&folder))?;
        self.entry_of(&folder)
    }

    /// Sets the attributes of a file that already has the right bytes.
    pub(crate) fn set_attributes(&self, attributes: Attributes, expect: Expect) -> Result<LocalEntry> {
        let (folder, name) = self.open_parent()?;
        let file = open_file(&folder, &name)?;
        self.target(&folder, &name).check(expect)?;
        apply(&file, attributes).and_then(|()| make_durable(&file))?;
        let entry = self.entry_of(&file)?;
        if attributes.mode_differs(entry.attributes) && self.is_anothers(&file, attributes)? {
            bail!("only its owner can change its permissions; ask her to, or remove it and sync again");
        }
        Ok(entry)
    }

    /// Whether a file has another owner than a new one would. On a disk that keeps no owners, none has.
    fn is_anothers(&self, file: &File, attributes: Attributes) -> Result<bool> {
        let draft = self.open_draft(attributes)?;
        let new = draft.file().metadata();
        draft.discard();
        Ok(new?.uid() != file.metadata()?.uid())
    }

    /// Fails if a change on this condition would.
    pub(crate) fn require(&self, expect: Expect) -> Result<()> {
        let (folder, name) = self.open_parent()?;
        self.target(&folder, &name).if_unused(expect, || Ok(()))
    }

    /// Removes a file or a link, and never the link's target.
    pub(crate) fn remove(&self, expect: Expect) -> Result<()> {
        let (folder, name) = self.open_parent()?;
        self.target(&folder, &name).remove(expect)
    }

    /// Removes the draft at this path, unless a download is writing to it.
    pub(crate) fn remove_abandoned_draft(&self) -> Result<()> {
        let (folder, name) = self.open_parent()?;
        let draft = open_file(&folder, &name)?;
        ensure!(Draft::is_abandoned(&draft)?, "a download is writing to it");
        self.remove(Expect::Unchanged(self.entry_of(&draft)?.stamp, Fate::Discard))
    }

    /// Removes a folder if it is empty, and tells whether it was.
    pub(crate) fn remove_folder(&self) -> Result<bool> {
        let (parent, name) = self.open_parent()?;
        match rustix::fs::unlinkat(parent, name, AtFlags::REMOVEDIR) {
            Ok(()) => Ok(true),
            Err(Errno::NOTEMPTY | Errno::EXIST) => Ok(false),
            Err(error) => Err(io::Error::from(error).into()),
        }
    }

    fn target<'a>(&'a self, folder: &'a OwnedFd, name: &'a OsStr) -> Target<'a> {
        Target { folder, name, path: self }
    }

    pub(crate) fn entry_of(&self, file: &File) -> Result<LocalEntry> {
        LocalEntry::of_stat(self, &rustix::fs::fstat(file).map_err(io::Error::from)?)
    }
}

/// ⚠ Syncs a file or a folder, with its attributes. To sync the folder above promises nothing about those.
fn make_durable(file: &File) -> io::Result<()> {
    match file.sync_all() {
        // Some network file systems cannot sync a folder.
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported) => {
            Ok(())
        }
        synced => synced,
    }
}

/// Makes the names in a folder outlast a power cut.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    // A folder that has been removed since has nothing left to sync. The dot rules out a pipe.
    File::open(path.join(".")).map_or(Ok(()), |folder| make_durable(&folder))
}

pub(super) fn open_file(folder: &OwnedFd, name: &OsStr) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(folder, name, flags, Mode::empty())?.into())
}

/// Gives a draft the group of the file that it will replace, and returns the permissions that it should take from that
/// file. If the group cannot be kept, the new one gets no more than everybody has.
fn inherit(draft: &Draft) -> Option<u32> {
    let old = rustix::fs::statat(draft.folder(), draft.name(), AtFlags::SYMLINK_NOFOLLOW).ok();
    let old = old.filter(|old| FileType::from_raw_mode(old.st_mode).is_file())?;
    _ = fchown(draft.file(), None, Some(old.st_gid));
    let has_its_group = draft.file().metadata().is_ok_and(|new| new.gid() == old.st_gid);
    Some(old.st_mode & if has_its_group { 0o777 } else { 0o707 | (old.st_mode & 0o7) << 3 })
}

/// A folder keeps a setgid bit that it has from the folder above, so that what is made in it gets that group too.
fn apply_to_folder(folder: &File, attributes: Attributes) -> io::Result<()> {
    let sets_group =
        |name| rustix::fs::statat(folder, name, AtFlags::empty()).is_ok_and(|it| it.st_mode & SET_GROUP != 0);
    let mode =
        attributes.mode.map(|mode| if sets_group(".") && sets_group("..") { mode | SET_GROUP } else { mode });
    apply(folder, Attributes { mode, ..attributes })
}

fn apply(file: &File, attributes: Attributes) -> io::Result<()> {
    if let Some(bits) = attributes.mode {
        if_supported(rustix::fs::fchmod(file, mode(bits)))?;
    }
    if_supported(rustix::fs::futimens(file, &times(attributes.modified)))
}

/// Ignores a failure to set attributes. A file system without permissions, or another owner's folder, is no reason
/// to fail the download. `verify --local` shows what could not be set.
fn if_supported(result: rustix::io::Result<()>) -> io::Result<()> {
    match result {
        Err(Errno::PERM | Errno::NOTSUP | Errno::NOSYS) => Ok(()),
        result => Ok(result?),
    }
}

fn mode(bits: u32) -> Mode {
    Mode::from_raw_mode(bits as _)
}

fn times(modified: Option<Timestamp>) -> Timestamps {
    let unchanged = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
    let timespec = |time: Timestamp| Timespec { tv_sec: time.seconds, tv_nsec: time.nanos.into() };
    Timestamps { last_access: unchanged, last_modification: modified.map_or(unchanged, timespec) }
}
