//! Replaces or removes a local file on condition that nobody has changed it.
//!
//! A file system has no conditional rename. So the old file is checked, moved aside in one step, and checked again.
//! If a write came between the two checks, or a program has the old file open to write, that file is put back.
//!
//! ⚠ The old file is unlinked only if Keel has its bytes, and a lease shows that it has no writer. Otherwise it is
//! [kept], or put back if it cannot be.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;

use anyhow::{Context, Result, ensure};
use keel::Kind;
use rustix::fs::{AtFlags, RenameFlags, linkat, renameat, renameat_with, unlinkat};
use rustix::io::Errno;

use super::kept;
use super::writers::{Writer, find_writer, hold_writers};
use crate::entry::Stamp;
use crate::{Conflict, LocalEntry, LocalPath};

/// What must be at a local path for a change to go ahead: the counterpart of a ring's `Condition`.
#[derive(Clone, Copy)]
pub enum Expect {
    /// Whatever is there is given up.
    Anything,
    Nothing,
    Unchanged(Stamp, Fate),
    /// Whatever is there makes way, and is kept. The exception is a file with this stamp, whose bytes Keel has.
    Forced(Option<Stamp>),
}

/// What becomes of a file that is replaced or deleted.
#[derive(Clone, Copy)]
pub enum Fate {
    /// It may be the only copy.
    Keep,
    /// Keel has its bytes, so it is kept only if it may have a writer.
    InKeel,
    /// The user has given it up.
    Discard,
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
            Expect::Anything | Expect::Forced(_) => true,
            Expect::Nothing => self.stamp_of(self.name)?.is_none(),
            Expect::Unchanged(stamp, _) => self.stamp_of(self.name)? == Some(stamp),
        };
        ensure!(holds, Conflict::Raced);
        Ok(())
    }

    /// Renames `new`, which is in the same folder, to this path.
    pub fn replace(&self, new: &str, expect: Expect) -> Result<()> {
        self.if_unused(expect, || self.replace_checked(new, expect))
    }

    pub fn remove(&self, expect: Expect) -> Result<()> {
        self.if_unused(expect, || self.remove_checked(expect))
    }

    /// Runs `change` if the first check passes. A program that opens the file to write meanwhile waits until the file
    /// is back, so its next write cannot go to the new file, which is then dropped.
    pub fn if_unused(&self, expect: Expect, change: impl FnOnce() -> Result<()>) -> Result<()> {
        let is_guarded = matches!(expect, Expect::Unchanged(..));
        let lease = is_guarded.then(|| hold_writers(self.folder, self.name)).flatten();
        self.check(expect)?;
        let is_open = || find_writer(self.folder, self.name) == Writer::Found;
        ensure!(!is_guarded || lease.is_some() || !is_open(), Conflict::Open);
        change()
    }

    fn replace_checked(&self, new: &str, expect: Expect) -> Result<()> {
        match expect {
            Expect::Anything => {
                Ok(renameat(self.folder, new, self.folder, self.name).map_err(io::Error::from)?)
            }
            Expect::Nothing => self.take_name(new),
            Expect::Forced(_) if matches!(self.stamp_of(self.name), Ok(None)) => self.take_name(new),
            Expect::Unchanged(..) | Expect::Forced(_) => {
                // Use a unique name, so that the old file does not end up under the draft's name, where the next
                // download would open it.
                let aside = kept::aside_name(self.name);
                renameat(self.folder, new, self.folder, &aside).map_err(io::Error::from)?;
                let written = self.stamp_of(OsStr::new(&aside)).ok().flatten();
                let replaced = match self.exchange(&aside) {
                    Ok(()) => {
                        let checked = self.check_aside(&aside, expect);
                        if checked.is_err() {
                            self.exchange_back(&aside, written).with_context(|| kept_as(&aside))?;
                        }
                        checked.map(drop)
                    }
                    Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {
                        self.replace_in_two_steps(&aside, expect)
                    }
                    Err(errno) => Err(failure(errno)),
                };
                _ = unlinkat(self.folder, &aside, AtFlags::empty());
                replaced
            }
        }
    }

    /// Undoes an exchange. It fails if the new file is not as it was `written`, since someone's work is then in it.
    fn exchange_back(&self, aside: &str, written: Option<Stamp>) -> Result<()> {
        self.exchange(aside)?;
        let stamps = self.stamp_of(OsStr::new(aside))?.zip(written);
        ensure!(stamps.is_some_and(|(now, written)| now.is_renamed_from(written)), Conflict::Raced);
        Ok(())
    }

    /// For a file system that cannot exchange two files, such as NFS. The name is free for an instant, and a file
    /// that takes it then stays.
    fn replace_in_two_steps(&self, new: &str, expect: Expect) -> Result<()> {
        self.remove_then(expect, || self.take_name(new))
    }

    fn remove_checked(&self, expect: Expect) -> Result<()> {
        self.remove_then(expect, || Ok(()))
    }

    /// Moves the file aside, checks it, runs `then`, and unlinks the file unless it is kept. After any failure it is
    /// put back.
    fn remove_then(&self, expect: Expect, then: impl FnOnce() -> Result<()>) -> Result<()> {
        let aside = kept::aside_name(self.name);
        renameat(self.folder, self.name, self.folder, &aside).map_err(failure)?;
        let remove = || match self.check_aside(&aside, expect)? {
            Some((folder, name)) => then().inspect_err(|_| _ = renameat(folder, name, self.folder, &aside)),
            None => then().and_then(|()| unlinkat(self.folder, &aside, AtFlags::empty()).map_err(failure)),
        };
        let removed = remove();
        if removed.is_err() {
            self.take_name(&aside).with_context(|| kept_as(&aside))?;
        }
        removed
    }

    fn exchange(&self, other: &str) -> Result<(), Errno> {
        renameat_with(self.folder, other, self.folder, self.name, RenameFlags::EXCHANGE)
    }

    /// Renames `from` to this path, unless something is there.
    fn take_name(&self, from: &str) -> Result<()> {
        match renameat_with(self.folder, from, self.folder, self.name, RenameFlags::NOREPLACE) {
            Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => self.take_name_by_link(from),
            renamed => renamed.map_err(failure),
        }
    }

    /// NFS takes no flags in a rename, but a hard link never replaces a file. Without links too, only a check is left.
    fn take_name_by_link(&self, from: &str) -> Result<()> {
        match linkat(self.folder, from, self.folder, self.name, AtFlags::empty()) {
            Err(Errno::PERM | Errno::NOSYS | Errno::NOTSUP) => {
                self.check(Expect::Nothing)?;
                renameat(self.folder, from, self.folder, self.name).map_err(failure)
            }
            linked => linked.and_then(|()| unlinkat(self.folder, from, AtFlags::empty())).map_err(failure),
        }
    }

    /// Checks a file that has been moved aside, where no more programs can open it, and keeps it unless it may be
    /// unlinked. Returns the folder and the name at which it is kept.
    fn check_aside(&self, aside: &str, expect: Expect) -> Result<Option<(OwnedFd, String)>> {
        // Writers are looked for first, since one may write and close at any moment. That also opens the file, which
        // makes NFS fetch its stamp anew.
        let writer = find_writer(self.folder, OsStr::new(aside));
        let now = LocalEntry::in_folder(self.folder, OsStr::new(aside), self.path).ok().flatten();
        ensure!(now.as_ref().is_none_or(|now| now.attributes.kind != Kind::Folder), Conflict::Raced);
        let has = |stamp| now.as_ref().is_some_and(|now| now.stamp.is_renamed_from(stamp));
        let fate = match expect {
            Expect::Unchanged(stamp, fate) => {
                ensure!(writer != Writer::Found, Conflict::Open);
                ensure!(has(stamp), Conflict::Raced);
                fate
            }
            Expect::Forced(Some(stamp)) if has(stamp) => Fate::InKeel,
            Expect::Forced(_) | Expect::Nothing => Fate::Keep,
            Expect::Anything => Fate::Discard,
        };
        match (fate, writer) {
            (Fate::Discard, _) | (Fate::InKeel, Writer::Absent) => Ok(None),
            _ => kept::keep(self.folder, aside, self.path, now.map(|now| now.stamp)).map(Some),
        }
    }

    fn stamp_of(&self, name: &OsStr) -> Result<Option<Stamp>> {
        Ok(LocalEntry::in_folder(self.folder, name, self.path)?.map(|entry| entry.stamp))
    }
}

fn failure(errno: Errno) -> anyhow::Error {
    match errno {
        Errno::EXIST | Errno::NOENT => Conflict::Raced.into(),
        _ => io::Error::from(errno).into(),
    }
}

fn kept_as(aside: &str) -> String {
    format!("another copy is kept beside it as {aside}")
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use rustix::fs::{Mode, OFlags, openat};

    use super::*;

    /// Runs `edit` on the file `a` after the first check, and then runs `change`. Returns the result, and the name
    /// and text of every file in the folder.
    fn race(edit: fn(&Path), change: fn(&Target, Expect) -> Result<()>) -> (Result<()>, Vec<String>) {
        let top = tempfile::tempdir().unwrap();
        fs::write(top.path().join("a"), "old").unwrap();
        let path = LocalPath::typed(&top.path().join("a")).unwrap();
        let (folder, name) = path.open_parent().unwrap();
        let target = Target { folder: &folder, name: &name, path: &path };
        let expect = Expect::Unchanged(target.stamp_of(&name).unwrap().unwrap(), Fate::InKeel);
        edit(&path.to_path());
        let changed = change(&target, expect);
        let read = |file: io::Result<fs::DirEntry>| {
            let file = file.unwrap();
            format!("{}: {}", file.file_name().display(), fs::read_to_string(file.path()).unwrap())
        };
        (changed, fs::read_dir(&top).unwrap().map(read).collect())
    }

    fn replace(target: &Target, expect: Expect) -> Result<()> {
        with_draft(target, || target.replace_checked("draft", expect))
    }

    fn with_draft(target: &Target, change: impl FnOnce() -> Result<()>) -> Result<()> {
        fs::write(target.path.to_path().with_file_name("draft"), "downloaded").unwrap();
        change().inspect_err(|_| _ = unlinkat(target.folder, "draft", AtFlags::empty()))
    }

    fn replace_as_on_nfs(target: &Target, expect: Expect) -> Result<()> {
        with_draft(target, || target.replace_in_two_steps("draft", expect))
    }

    #[test]
    fn a_write_just_after_the_check_survives_where_a_rename_takes_no_flags() {
        let create = |target: &Target, _| with_draft(target, || target.take_name_by_link("draft"));
        for change in [replace_as_on_nfs, create] {
            let (changed, files) = race(|path| fs::write(path, "edited").unwrap(), change);
            assert!(changed.unwrap_err().is::<Conflict>());
            assert_eq!(files, ["a: edited"]);
        }
        assert_eq!(race(|_| {}, replace_as_on_nfs).1, ["a: downloaded"]);
    }

    #[test]
    fn a_file_that_is_opened_just_after_the_check_stays() {
        let open = |path: &Path| std::mem::forget(fs::File::options().append(true).open(path).unwrap());
        for change in [replace, replace_as_on_nfs, |target: &Target, expect| target.remove_checked(expect)] {
            let (changed, files) = race(open, change);
            assert!(matches!(changed.unwrap_err().downcast_ref(), Some(Conflict::Open)));
            assert_eq!(files, ["a: old"]);
        }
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
    fn a_writer_waits_from_the_first_check_to_the_end_of_the_change() {
        let change = |target: &Target, expect| {
            let has_leases = hold_writers(target.folder, target.name).is_some();
            target.if_unused(expect, || {
                let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
                assert_eq!(openat(target.folder, target.name, flags, Mode::empty()).is_err(), has_leases);
                Ok(())
            })
        };
        race(|_| {}, change).0.unwrap();
    }

    #[test]
    fn a_write_to_a_new_file_that_is_taken_back_is_noticed() {
        let change = |target: &Target, _| {
            with_draft(target, || {
                let written = target.stamp_of(OsStr::new("draft"))?;
                target.exchange("draft")?;
                fs::write(target.path.to_path(), "edited")?;
                assert!(target.exchange_back("draft", written).is_err());
                Ok(())
            })
        };
        let mut files = race(|_| {}, change).1;
        files.sort();
        assert_eq!(files, ["a: old", "draft: edited"]);
    }

    #[test]
    fn a_name_that_the_disk_cannot_hold_is_a_failure_and_no_conflict() {
        let create = |target: &Target, _| {
            let name = "x".repeat(300);
            with_draft(target, || Target { name: name.as_ref(), ..*target }.replace("draft", Expect::Nothing))
        };
        assert!(!race(|_| {}, create).0.unwrap_err().is::<Conflict>());
    }

    #[test]
    fn a_file_that_cannot_be_kept_stays_where_it_is() {
        for change in [replace, replace_as_on_nfs, |target: &Target, expect| target.remove_checked(expect)] {
            let top = tempfile::tempdir().unwrap();
            let path = LocalPath::top(top.path()).join("a".as_ref());
            fs::write(path.to_path(), "only").unwrap();
            fs::write(top.path().join(kept::folder_name()), "in the way").unwrap();
            let (folder, name) = path.open_parent().unwrap();
            let target = Target { folder: &folder, name: &name, path: &path };
            for expect in [
                Expect::Unchanged(target.stamp_of(&name).unwrap().unwrap(), Fate::Keep),
                Expect::Forced(None),
            ] {
                assert!(matches!(
                    change(&target, expect).unwrap_err().downcast_ref(),
                    Some(Conflict::CannotKeep(..))
                ));
                assert_eq!(fs::read_to_string(path.to_path()).unwrap(), "only");
                assert_eq!(fs::read_dir(&top).unwrap().count(), 2);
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
