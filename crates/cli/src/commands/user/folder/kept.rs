//! The files that a sync replaced or deleted without knowing whether a program had them open, as on NFS.
//!
//! Such a file is moved to a hidden folder in the top, and not unlinked, so what that program writes later is still in
//! a file. Each sync looks there, reports the files that were written to, and removes the others in time.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use keel_proof::Hash;
use rustix::fs::{AtFlags, Dir, Mode, fstat, mkdirat, renameat, unlinkat};

use super::path::open_subfolder;
use super::write::open_file;
use super::writers::{Writer, find_writer};
use super::{Conflict, LocalEntry, LocalPath, Stamp};

/// The folder's name, before the user's number. Each user has one, which no other can read.
const PREFIX: &str = ".keel-kept-";

/// How long a file that nobody writes to is kept.
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

/// How much of a file's own name is kept, for its user to know it by.
const NAME_CHARACTERS: usize = 40;

/// Whether a name is that of some user's folder of kept files. Case is ignored, since some file systems ignore it.
pub(super) fn is_folder_name(name: &str) -> bool {
    name.to_ascii_lowercase().strip_prefix(PREFIX).is_some_and(|user| user.parse::<u32>().is_ok())
}

fn folder_name() -> String {
    format!("{PREFIX}{}", rustix::process::geteuid().as_raw())
}

fn open(top: &OwnedFd) -> Result<OwnedFd> {
    let folder = open_subfolder(top, folder_name().as_ref())?;
    ensure!(fstat(&folder)?.st_uid == rustix::process::geteuid().as_raw(), "it is another user's");
    Ok(folder)
}

/// Keeps the file that had this `path` and `stamp`, and is now named `aside` in `folder`. Its new name says where it
/// was, until when, and in what state.
pub(super) fn keep(folder: &OwnedFd, aside: &str, path: &LocalPath, stamp: Stamp) -> Result<()> {
    let top = path.open_top(false)?;
    _ = mkdirat(&top, folder_name(), Mode::RWXU);
    let own = path.name().file_name().unwrap_or_default().to_string_lossy();
    let name = format!(
        "{:.16}.{}.{}.{own:.NAME_CHARACTERS$}",
        Hash::of_bytes(path.name().as_os_str().as_bytes()),
        SystemTime::now().duration_since(UNIX_EPOCH)?.as_nanos(),
        stamp.digest()
    );
    Ok(renameat(folder, aside, open(&top)?, name)?)
}

/// Returns a conflict for each file that was written to after it was kept, and removes those whose time is up. Of
/// the files that had one name, only the first and the last stay, so that a file which changes often fills no disk.
pub fn review_kept(top: &LocalPath, now: SystemTime) -> Vec<anyhow::Error> {
    let Ok(folder) = top.open_top(false).and_then(|top| open(&top)) else { return Vec::new() };
    let (mut conflicts, mut untouched) =
        (Vec::new(), BTreeMap::<String, BTreeMap<SystemTime, String>>::new());
    for item in Dir::read_from(&folder).into_iter().flatten().flatten() {
        let name = item.file_name().to_string_lossy().into_owned();
        let [place, since, digest, _] = Vec::from_iter(name.splitn(4, '.'))[..] else { continue };
        let Ok(since) = since.parse().map(|nanos| UNIX_EPOCH + Duration::from_nanos(nanos)) else { continue };
        let path = top.join(folder_name().as_ref()).join(name.as_ref());
        // Opening the file makes NFS fetch its stamp anew.
        let stat = open_file(&folder, name.as_ref()).ok().and_then(|file| fstat(file).ok());
        let Some(entry) = stat.and_then(|stat| LocalEntry::of_stat(&path, &stat).ok()) else { continue };
        if entry.stamp.digest() == digest {
            untouched.entry(place.into()).or_default().insert(since, name);
        } else {
            conflicts.push(anyhow::Error::new(Conflict::WrittenLate).context(path.to_string()));
        }
    }
    for files in untouched.values() {
        for (at, (since, name)) in files.iter().enumerate() {
            let is_due = *since + KEPT_FOR < now || (1..files.len() - 1).contains(&at);
            if is_due && find_writer(&folder, OsStr::new(name)) != Writer::Found {
                _ = unlinkat(&folder, name, AtFlags::empty());
            }
        }
    }
    conflicts
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::Write;

    use super::super::writers::tests::IS_BLIND;
    use super::super::{Attributes, Expect, Kind};
    use super::*;

    /// Replaces the file at this path with one that has `text`, or deletes it, where no writer can be seen.
    fn sync(path: &LocalPath, text: Option<&str>) {
        IS_BLIND.set(true);
        let (folder, name) = path.open_parent().unwrap();
        let expect = Expect::Unchanged(LocalEntry::in_folder(&folder, &name, path).unwrap().unwrap().stamp);
        let Some(text) = text else { return path.remove(expect).unwrap() };
        let draft = path.open_draft(Attributes::bare(Kind::File)).unwrap();
        draft.file().write_all(text.as_bytes()).unwrap();
        path.publish(draft, Attributes::bare(Kind::File), expect).unwrap();
    }

    fn texts(top: &LocalPath) -> Vec<String> {
        let files = fs::read_dir(top.to_path().join(folder_name())).into_iter().flatten();
        let mut texts = Vec::from_iter(files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()));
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
            assert!(review_kept(&top, SystemTime::now()).is_empty());
            writer.write_all(b"late").unwrap();
            assert_eq!(review_kept(&top, SystemTime::now() + 2 * KEPT_FOR).len(), 1);
            assert_eq!(texts(&top), ["late"]);
        }
    }

    #[test]
    fn only_the_first_and_the_last_file_of_a_name_are_kept_and_not_for_ever() {
        let folder = tempfile::tempdir().unwrap();
        let top = LocalPath::top(folder.path());
        fs::write(folder.path().join("a"), "0").unwrap();
        ["1", "2", "3", "4"].into_iter().for_each(|text| sync(&top.join("a".as_ref()), Some(text)));
        assert!(review_kept(&top, SystemTime::now()).is_empty());
        assert_eq!(texts(&top), ["0", "3"]);
        assert!(review_kept(&top, SystemTime::now() + 2 * KEPT_FOR).is_empty());
        assert!(texts(&top).is_empty());
    }

    // Known issue M2a.
    #[test]
    #[should_panic(expected = "the write is in no file")]
    fn what_an_unseen_program_writes_after_over_a_week_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let top = LocalPath::top(folder.path());
        let mut writer = File::create(folder.path().join("a")).unwrap();
        sync(&top.join("a".as_ref()), None);
        review_kept(&top, SystemTime::now() + 2 * KEPT_FOR);
        writer.write_all(b"late").unwrap();
        assert_eq!(texts(&top), ["late"], "the write is in no file");
    }
}
