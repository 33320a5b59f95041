//! The files that a sync replaced or deleted, and that may be the only copy: Keel has not proved that it has their
//! bytes, or a program may have them open, as on NFS.
//!
//! Such a file is moved to a hidden folder in the top, below the same folders as before. Each sync looks there, and
//! reports the files that were written to since. Only [`LocalPath::prune_kept`] removes any.

use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use keel_client::{Draft, Kind};
use rustix::fs::{AtFlags, Dir, Mode, fstat, mkdirat, renameat, unlinkat};

use super::path::open_subfolder;
use super::write::open_file;
use super::writers::{Writer, find_writer};
use crate::entry::Stamp;
use crate::{Conflict, LocalEntry, LocalPath};

/// The folder's name, before the user's number. Each user has one, which no other can read.
const PREFIX: &str = ".keel-kept-";

/// What follows a draft's name in the name of a file that has been moved aside.
const ASIDE: &str = ".old";

/// How much of a file's own name is kept, for its user to know it by.
const NAME_BYTES: usize = 200;

/// What a folder of kept files holds.
pub struct Kept {
    pub path: LocalPath,
    pub files: u64,
    pub bytes: u64,
    /// The files that a program wrote to after they were kept.
    pub written_late: Vec<LocalPath>,
}

/// Whether a name is that of some user's folder of kept files. Case is ignored, since some file systems ignore it.
pub(super) fn is_folder_name(name: &str) -> bool {
    name.to_ascii_lowercase().strip_prefix(PREFIX).is_some_and(|user| user.parse::<u32>().is_ok())
}

pub(super) fn folder_name() -> String {
    format!("{PREFIX}{}", rustix::process::geteuid().as_raw())
}

/// A hidden name that no other download uses. It is not a draft's, since a sync removes the drafts that a killed one
/// left, and must keep this file.
pub(super) fn aside_name(name: &OsStr) -> String {
    let unique = format!("{name:?} {} {:?}", std::process::id(), SystemTime::now());
    Draft::hidden_name(OsStr::new(&unique)) + ASIDE
}

pub(super) fn is_aside_name(name: &str) -> bool {
    name.to_ascii_lowercase().strip_suffix(ASIDE).is_some_and(Draft::is_hidden_name)
}

fn open(top: &OwnedFd) -> Result<OwnedFd> {
    let folder = open_subfolder(top, folder_name().as_ref())?;
    ensure!(fstat(&folder)?.st_uid == rustix::process::geteuid().as_raw(), "it is another user's");
    Ok(folder)
}

/// Keeps the file that had this `path`, and is now named `aside` in `folder`. Its new name says since when it is kept,
/// and in what state. Returns its new folder and name.
pub(super) fn keep(
    folder: &OwnedFd,
    aside: &str,
    path: &LocalPath,
    stamp: Option<Stamp>,
) -> Result<(OwnedFd, String)> {
    let keep = || {
        let top = path.open_top(false)?;
        _ = mkdirat(&top, folder_name(), Mode::RWXU);
        let (mut kept, mut parts) = (open(&top)?, path.name().iter());
        let own = parts.next_back().unwrap_or_default().to_string_lossy();
        for part in parts {
            _ = mkdirat(&kept, part, Mode::RWXU);
            kept = open_subfolder(&kept, part)?;
        }
        let now = SystemTime::now();
        let name = format!(
            "{:.10}.{}.{}.{}",
            humantime::format_rfc3339_seconds(now).to_string(),
            now.duration_since(UNIX_EPOCH)?.as_nanos(),
            stamp.map(Stamp::digest).unwrap_or_default(),
            &own[..own.floor_char_boundary(NAME_BYTES)]
        );
        renameat(folder, aside, &kept, &name)?;
        anyhow::Ok((kept, name))
    };
    keep().map_err(|why| Conflict::CannotKeep(folder_name(), format!("{why:#}")).into())
}

impl LocalPath {
    /// Keeps the file at this path, which a sync had moved aside when it was killed.
    pub(crate) fn keep_aside(&self) -> Result<()> {
        let (folder, name) = self.open_parent()?;
        let Some(entry) = LocalEntry::in_folder(&folder, &name, self)? else { return Ok(()) };
        keep(&folder, &name.to_string_lossy(), self, Some(entry.stamp)).map(drop)
    }

    /// What this top's folder of kept files holds. `None` if it holds nothing.
    pub(crate) fn review_kept(&self) -> Option<Kept> {
        self.visit_kept(None)
    }

    /// Removes the files that this top has kept for at least `age`, unless a program wrote to them or has them open.
    pub(crate) fn prune_kept(&self, age: Duration) {
        self.visit_kept(SystemTime::now().checked_sub(age));
    }

    fn visit_kept(&self, prunes_until: Option<SystemTime>) -> Option<Kept> {
        let (top, path) = (self.open_top(false).ok()?, self.join(folder_name().as_ref()));
        let mut kept = Kept { path: path.clone(), files: 0, bytes: 0, written_late: Vec::new() };
        kept.visit(&open(&top).ok()?, &path, prunes_until);
        if prunes_until.is_some() {
            _ = unlinkat(&top, folder_name(), AtFlags::REMOVEDIR);
        }
        Some(kept).filter(|kept| kept.files > 0)
    }
}

impl Kept {
    fn visit(&mut self, folder: &OwnedFd, path: &LocalPath, prunes_until: Option<SystemTime>) {
        for item in Vec::from_iter(Dir::read_from(folder).into_iter().flatten().flatten()) {
            let name = OsStr::from_bytes(item.file_name().to_bytes());
            if name == "." || name == ".." {
                continue;
            }
            // Opening the file makes NFS fetch its stamp anew.
            _ = open_file(folder, name);
            let Ok(Some(entry)) = LocalEntry::in_folder(folder, name, &path.join(name)) else { continue };
            if entry.attributes.kind == Kind::Folder {
                open_subfolder(folder, name)
                    .iter()
                    .for_each(|inner| self.visit(inner, &entry.path, prunes_until));
                _ = prunes_until.map(|_| unlinkat(folder, name, AtFlags::REMOVEDIR));
                continue;
            }
            match parse(name) {
                Some((_, digest)) if digest != entry.stamp.digest() => self.written_late.push(entry.path),
                Some((since, _))
                    if Some(since) <= prunes_until && find_writer(folder, name) != Writer::Found =>
                {
                    _ = unlinkat(folder, name, AtFlags::empty());
                }
                _ => {}
            }
            (self.files, self.bytes) = (self.files + 1, self.bytes + entry.stamp.size);
        }
    }
}

/// Since when the file of this name is kept, and the digest of its stamp then.
fn parse(name: &OsStr) -> Option<(SystemTime, &str)> {
    let [_, since, digest, _] = Vec::from_iter(name.to_str()?.splitn(4, '.'))[..] else { return None };
    Some((UNIX_EPOCH + Duration::from_nanos(since.parse().ok()?), digest))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::Write;
    use std::path::Path;

    use keel::Attributes;

    use super::super::writers::tests::IS_BLIND;
    use super::super::{Expect, Fate};
    use super::*;

    /// Replaces the file at this path with one that has `text`, or deletes it, where no writer can be seen.
    fn sync(path: &LocalPath, text: Option<&str>) {
        IS_BLIND.set(true);
        let expect = Expect::Unchanged(LocalEntry::at(path).unwrap().unwrap().stamp, Fate::InKeel);
        let Some(text) = text else { return path.remove(expect).unwrap() };
        let draft = path.open_draft(Attributes::bare(Kind::File)).unwrap();
        draft.file().write_all(text.as_bytes()).unwrap();
        path.publish(draft, Attributes::bare(Kind::File), expect).unwrap();
    }

    fn texts(top: &LocalPath) -> Vec<String> {
        fn below(path: &Path) -> Vec<String> {
            match fs::read_dir(path) {
                Ok(files) => files.flat_map(|file| below(&file.unwrap().path())).collect(),
                Err(_) => Vec::from_iter(fs::read_to_string(path)),
            }
        }
        let mut texts = below(&top.to_path().join(folder_name()));
        texts.sort();
        texts
    }

    #[test]
    fn what_an_unseen_program_writes_to_a_replaced_file_is_kept_and_reported() {
        for text in [Some("new"), None] {
            let folder = tempfile::tempdir().unwrap();
            let top = LocalPath::top(folder.path());
            fs::create_dir(folder.path().join("sub")).unwrap();
            let mut writer = File::create(folder.path().join("sub/a")).unwrap();
            sync(&top.below("sub/a", Kind::File).unwrap(), text);
            assert!(top.review_kept().unwrap().written_late.is_empty());
            writer.write_all(b"late").unwrap();
            top.prune_kept(Duration::ZERO);
            assert_eq!(top.review_kept().unwrap().written_late.len(), 1);
            assert_eq!(texts(&top), ["late"]);
        }
    }

    #[test]
    fn every_file_is_kept_until_it_is_pruned() {
        let folder = tempfile::tempdir().unwrap();
        let top = LocalPath::top(folder.path());
        let name = format!("sub/{}", "é".repeat(127));
        fs::create_dir(folder.path().join("sub")).unwrap();
        fs::write(folder.path().join(&name), "0").unwrap();
        ["1", "2", "3", "4"]
            .into_iter()
            .for_each(|text| sync(&top.below(&name, Kind::File).unwrap(), Some(text)));
        top.prune_kept(Duration::from_secs(3600));
        assert_eq!(top.review_kept().map(|kept| (kept.files, kept.bytes)), Some((4, 4)));
        assert_eq!(texts(&top), ["0", "1", "2", "3"]);
        top.prune_kept(Duration::ZERO);
        assert!(!folder.path().join(folder_name()).exists());
    }

    #[test]
    fn what_an_unseen_program_writes_after_over_a_week_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let top = LocalPath::top(folder.path());
        let mut writer = File::create(folder.path().join("a")).unwrap();
        let digest = LocalEntry::at(&top.join("a".as_ref())).unwrap().unwrap().stamp.digest();
        sync(&top.join("a".as_ref()), None);
        // By this name it has been kept since 1970.
        let kept = fs::read_dir(folder.path().join(folder_name())).unwrap().next().unwrap().unwrap().path();
        fs::rename(&kept, kept.with_file_name(format!("0.0.{digest}.a"))).unwrap();
        assert!(top.review_kept().unwrap().written_late.is_empty());
        writer.write_all(b"late").unwrap();
        assert_eq!(texts(&top), ["late"], "the write is in no file");
    }
}
