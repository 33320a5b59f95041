//! Replaces or removes a local file on condition that nobody has changed it.
//!
//! A file system has no conditional rename. So the old file is checked, moved aside in one step, and checked again.
//! If a write came between the two checks, the old file is put back.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result, bail, ensure};
use keel_client::Draft;
use rustix::fs::{AtFlags, RenameFlags, renameat, renameat_with, unlinkat};
use rustix::io::Errno;

use super::{Conflict, LocalEntry, LocalPath, Stamp};

/// What must be at a local path for a change to go ahead: the counterpart of a ring's `Condition`.
#[derive(Clone, Copy)]
pub enum Expect {
    Anything,
    Nothing,
    Unchanged(Stamp),
}

/// A local path, with its folder held open.
pub(super) struct Target<'a> {
    pub folder: &'a OwnedFd,
    pub name: &'a OsStr,
    pub path: &'a LocalPath,
}

impl Target<'_> {
    pub fn check(&self, expect: Expect) -> Result<()> {
        let holds = match expect {
            Expect::Anything => true,
            Expect::Nothing => matches!(self.stamp_of(self.name), Ok(None)),
            Expect::Unchanged(stamp) => self.stamp_of(self.name)? == Some(stamp),
        };
        ensure!(holds, Conflict::Raced);
        Ok(())
    }

    /// Renames `new`, which is in the same folder, to this path.
    pub fn replace(&self, new: &str, expect: Expect) -> Result<()> {
        self.check(expect)?;
        self.replace_checked(new, expect)
    }

    pub fn remove(&self, expect: Expect) -> Result<()> {
        self.check(expect)?;
        self.remove_checked(expect)
    }

    fn replace_checked(&self, new: &str, expect: Expect) -> Result<()> {
        match expect {
            Expect::Anything => {
                Ok(renameat(self.folder, new, self.folder, self.name).map_err(io::Error::from)?)
            }
            Expect::Nothing => self.take_name(new, RenameFlags::NOREPLACE).map(drop),
            Expect::Unchanged(stamp) => {
                // Use a unique name, so that the old file does not end up under the draft's name, where the next
                // download would open it.
                let aside = self.aside();
                renameat(self.folder, new, self.folder, &aside).map_err(io::Error::from)?;
                let exchanged = self.take_name(&aside, RenameFlags::EXCHANGE);
                let is_raced = matches!(exchanged, Ok(true)) && !self.is_unchanged(&aside, stamp);
                if is_raced {
                    self.put_back(&aside, RenameFlags::EXCHANGE)?;
                }
                _ = unlinkat(self.folder, &aside, AtFlags::empty());
                ensure!(!is_raced, Conflict::Raced);
                exchanged.map(drop)
            }
        }
    }

    fn remove_checked(&self, expect: Expect) -> Result<()> {
        let aside = self.aside();
        renameat(self.folder, self.name, self.folder, &aside).map_err(io::Error::from)?;
        let removed = match expect {
            Expect::Unchanged(stamp) if !self.is_unchanged(&aside, stamp) => Err(Conflict::Raced.into()),
            _ => {
                unlinkat(self.folder, &aside, AtFlags::empty()).map_err(|errno| io::Error::from(errno).into())
            }
        };
        if removed.is_err() {
            self.put_back(&aside, RenameFlags::NOREPLACE)?;
        }
        removed
    }

    /// Renames `from` to this path. Returns whether the file system honoured the flags. NFS does not, and there
    /// only the first check protects the file.
    fn take_name(&self, from: &str, flags: RenameFlags) -> Result<bool> {
        match renameat_with(self.folder, from, self.folder, self.name, flags) {
            Ok(()) => Ok(true),
            Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {
                renameat(self.folder, from, self.folder, self.name).map_err(io::Error::from)?;
                Ok(false)
            }
            Err(Errno::EXIST | Errno::NOENT) => bail!(Conflict::Raced),
            Err(error) => Err(io::Error::from(error).into()),
        }
    }

    fn put_back(&self, aside: &str, flags: RenameFlags) -> Result<()> {
        let kept =
            || format!("an earlier copy is kept beside it as {aside}, which `sync --delete` would remove");
        self.take_name(aside, flags).map(drop).with_context(kept)
    }

    /// A hidden name that no other download uses. If the command is killed, the file there counts as a draft.
    fn aside(&self) -> String {
        let unique = format!("{:?} {} {:?}", self.name, std::process::id(), std::time::SystemTime::now());
        Draft::hidden_name(OsStr::new(&unique))
    }

    fn is_unchanged(&self, renamed: &str, stamp: Stamp) -> bool {
        matches!(self.stamp_of(OsStr::new(renamed)), Ok(Some(now)) if now.is_renamed_from(stamp))
    }

    fn stamp_of(&self, name: &OsStr) -> Result<Option<Stamp>> {
        Ok(LocalEntry::in_folder(self.folder, name, self.path)?.map(|entry| entry.stamp))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::*;

    /// Runs `edit` on the file `a` after the first check, and then runs `change`. Returns the result, and the name
    /// and text of every file in the folder.
    fn race(edit: fn(&Path), change: fn(&Target, Expect) -> Result<()>) -> (Result<()>, Vec<String>) {
        let top = tempfile::tempdir().unwrap();
        fs::write(top.path().join("a"), "old").unwrap();
        let path = LocalPath::typed(&top.path().join("a")).unwrap();
        let (folder, name) = path.open_parent().unwrap();
        let target = Target { folder: &folder, name: &name, path: &path };
        let expect = Expect::Unchanged(target.stamp_of(&name).unwrap().unwrap());
        edit(&path.to_path());
        let changed = change(&target, expect);
        let read = |file: io::Result<fs::DirEntry>| {
            let file = file.unwrap();
            format!("{}: {}", file.file_name().display(), fs::read_to_string(file.path()).unwrap())
        };
        (changed, fs::read_dir(&top).unwrap().map(read).collect())
    }

    fn replace(target: &Target, expect: Expect) -> Result<()> {
        fs::write(target.path.to_path().with_file_name("draft"), "downloaded").unwrap();
        target
            .replace_checked("draft", expect)
            .inspect_err(|_| _ = unlinkat(target.folder, "draft", AtFlags::empty()))
    }

    #[test]
    fn a_write_just_after_the_check_survives() {
        let in_place = |path: &Path| fs::write(path, "edited").unwrap();
        let by_rename = |path: &Path| {
            fs::write(path.with_file_name("b"), "edited").unwrap();
            fs::rename(path.with_file_name("b"), path).unwrap();
        };
        for edit in [in_place, by_rename] {
            let create = |target: &Target, _| replace(target, Expect::Nothing);
            for change in [replace, create, |target: &Target, expect| target.remove_checked(expect)] {
                let (changed, files) = race(edit, change);
                assert!(changed.unwrap_err().is::<Conflict>());
                assert_eq!(files, ["a: edited"]);
            }
        }
    }

    #[test]
    fn a_file_that_nobody_touches_goes_without_a_trace() {
        let (replaced, files) = race(|_| {}, replace);
        assert!(replaced.is_ok() && files == ["a: downloaded"], "{files:?}");
        let (removed, files) = race(|_| {}, |target, expect| target.remove_checked(expect));
        assert!(removed.is_ok() && files.is_empty(), "{files:?}");
    }
}
