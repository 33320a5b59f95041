//! Files that any number of processes keep up to date with no lock.
//!
//! What a profile has seen only grows, and any two copies of it can be merged. So its value is the merge of all the files
//! of one kind. A writer reads those, adds a file that has all of them and its own news, and only then removes the files
//! that it has read. No file is ever changed. So a writer that is paused or killed holds nobody up, and undoes nothing.
//!
//! A slow reader may find each file gone before it can open it. It then asks the writers for a [`turn`].

mod turn;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::RawDir;
use tempfile::NamedTempFile;

use turn::Turn;

/// Room for the names of 16,000 drafts.
const LISTING_BYTES: usize = 512 * 1024;

/// A network file system may make several requests for one call, but each has room for this many names.
const NAMES_IN_A_PAGE: usize = 16;

const DRAFT: &str = "draft";

/// A draft of this age was left by a process that was killed.
const ABANDONED: Duration = Duration::from_secs(24 * 3600);

/// The files of one kind, as they were read.
pub(super) struct Shelf {
    folder: PathBuf,
    kind: &'static str,
    /// Each file's bytes. Names begin with the time, so the oldest is first.
    pub files: BTreeMap<PathBuf, Vec<u8>>,
}

impl Shelf {
    pub fn read(folder: &Path, kind: &'static str) -> io::Result<Self> {
        let (mut files, mut missed, mut turn) = (BTreeMap::new(), Vec::new(), Turn::in_folder(folder));
        loop {
            let mut gone = Vec::new();
            for path in list(folder, &[kind])? {
                match fs::read(&path) {
                    Ok(bytes) => _ = files.insert(path, bytes),
                    // A later file has taken its place. One that is listed again is a broken link.
                    Err(error)
                        if matches!(
                            error.kind(),
                            ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle
                        ) && !missed.contains(&path) =>
                    {
                        gone.push(path)
                    }
                    Err(error) => return Err(error),
                }
            }
            if gone.is_empty() {
                return Ok(Self { folder: folder.to_owned(), kind, files });
            }
            missed = gone;
            turn.ask();
        }
    }

    /// Makes sure that what was read outlasts a power cut. A writer removes files only once its own is durable, so a file
    /// that is alone needs nothing.
    pub fn sync(&self) -> io::Result<()> {
        if self.files.len() > 1 { sync(&self.folder) } else { Ok(()) }
    }

    /// Adds a file in place of those that were read, all of which it must include. `empty` is a file that says nothing.
    pub fn supersede(self, bytes: &[u8], empty: &[u8]) -> io::Result<()> {
        turn::give_way(&self.folder);
        let mut superseded = Vec::from_iter(self.files.keys().cloned());
        if superseded.is_empty() {
            DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
            sync(&self.folder.join(".."))?;
            // Otherwise the first file would be alone before it is durable.
            superseded.push(self.add(empty)?);
        }
        self.add(bytes)?;
        let is_abandoned = |draft: &PathBuf| {
            let written = fs::metadata(draft).and_then(|draft| draft.modified());
            written.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > ABANDONED))
        };
        superseded.extend(list(&self.folder, &[DRAFT])?.into_iter().filter(is_abandoned));
        superseded.iter().try_for_each(|path| remove(path))
    }

    fn add(&self, bytes: &[u8]) -> io::Result<PathBuf> {
        let random = hex::encode(&keel_net::entropy().0[..8]);
        let path = self.folder.join(format!("{}-{:016x}-{random}", self.kind, keel_net::now().0));
        replace(&path, bytes).map(|()| path)
    }
}

/// The files of these kinds, in order. Their names are never used again, so the same list means the same contents.
///
/// ⚠ A listing that takes several steps can miss both a file and the one that replaces it meanwhile. Such a listing
/// counts only if the one before it had the same names, and the folder has not changed in between.
pub(super) fn list(folder: &Path, kinds: &[&str]) -> io::Result<Vec<PathBuf>> {
    let (mut last, mut turn) = (None, Turn::in_folder(folder));
    loop {
        match list_once(folder, kinds) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            Ok(listed) if listed.1.is_none() || Some(&listed) == last.as_ref() => return Ok(listed.0),
            listed => last = Some(listed?),
        }
        turn.ask();
    }
}

/// Also returns the folder's change time, as it was afterwards, unless the listing certainly took one step.
fn list_once(folder: &Path, kinds: &[&str]) -> io::Result<(Vec<PathBuf>, Option<[i64; 2]>)> {
    let (opened, mut buffer, mut paths) =
        (File::open(folder)?, Vec::with_capacity(LISTING_BYTES), Vec::new());
    let mut entries = RawDir::new(&opened, buffer.spare_capacity_mut());
    let (mut names, mut calls) = (0, 0);
    while let Some(entry) = entries.next() {
        if let Ok(name) = entry?.file_name().to_str()
            && name.split_once('-').is_some_and(|(kind, _)| kinds.contains(&kind))
        {
            paths.push(folder.join(name));
        }
        (names, calls) = (names + 1, calls + usize::from(entries.is_buffer_empty()));
    }
    paths.sort();
    #[cfg(test)]
    std::thread::sleep(tests::LISTING_TAKES.get());
    if calls == 1 && names <= NAMES_IN_A_PAGE {
        return Ok((paths, None));
    }
    opened.metadata().map(|folder| (paths, Some([folder.ctime(), folder.ctime_nsec()])))
}

/// Writes a file whole and durably, in place of any that has its name.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    // Another writer takes the draft for abandoned if this one is paused for long, or if its clock is far ahead.
    while let Err(failure) = draft(path, bytes)?.persist(path) {
        if failure.error.kind() != ErrorKind::NotFound {
            return Err(failure.error);
        }
    }
    sync(folder_of(path))
}

/// As [`replace`], but a file that exists stays as it is, even if another process has only just written it.
pub(super) fn create(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if !fs::exists(path)?
        && let Err(failure) = draft(path, bytes)?.persist_noclobber(path)
        && failure.error.kind() != ErrorKind::AlreadyExists
    {
        return Err(failure.error);
    }
    sync(folder_of(path))
}

pub(super) fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// A synced file beside `path`, which only its owner can read.
fn draft(path: &Path, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let mut draft = NamedTempFile::with_prefix_in(format!("{DRAFT}-"), folder_of(path))?;
    draft.write_all(bytes)?;
    draft.as_file().sync_data().map(|()| draft)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."))
}

fn sync(folder: &Path) -> io::Result<()> {
    match File::open(folder)?.sync_all() {
        // Some network file systems cannot sync a folder.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => Ok(()),
        synced => synced,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    thread_local! {
        pub static LISTING_TAKES: std::cell::Cell<Duration> = const { std::cell::Cell::new(Duration::ZERO) };
    }

    #[test]
    fn a_reader_whose_listings_are_slow_gets_its_turn() {
        let (folder, began) = (tempfile::tempdir_in("/dev/shm").unwrap(), std::time::Instant::now());
        add(read(folder.path()), 1);
        std::thread::scope(|threads| {
            let reader = threads.spawn(|| {
                LISTING_TAKES.set(Duration::from_millis(200));
                (0..3).for_each(|_| assert_eq!(read(folder.path()).1, [1].into()));
            });
            while !reader.is_finished() {
                assert!(began.elapsed() < Duration::from_secs(60), "the reader hangs");
                add(read(folder.path()), 1);
            }
        });
    }

    #[test]
    fn a_reader_that_is_killed_in_its_turn_holds_up_one_write() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(turn::MARK), []).unwrap();
        add(read(folder.path()), 1);
        assert!(!folder.path().join(turn::MARK).exists());
    }

    /// The value is a set of bytes.
    fn read(folder: &Path) -> (Shelf, BTreeSet<u8>) {
        let shelf = Shelf::read(folder, "set").unwrap();
        let value = shelf.files.values().flatten().copied().collect();
        (shelf, value)
    }

    fn add((shelf, value): (Shelf, BTreeSet<u8>), byte: u8) {
        shelf.supersede(&Vec::from_iter(value.into_iter().chain([byte])), &[]).unwrap();
    }

    #[test]
    fn a_writer_that_was_paused_undoes_nothing_that_was_written_meanwhile() {
        let folder = tempfile::tempdir().unwrap();
        add(read(folder.path()), 1);
        let paused = read(folder.path());
        [2, 3].into_iter().for_each(|byte| add(read(folder.path()), byte));
        add(paused, 4);
        assert_eq!(read(folder.path()).1, [1, 2, 3, 4].into());
        add(read(folder.path()), 5);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }

    #[test]
    fn a_reader_misses_nothing_while_others_replace_the_files() {
        let folder = tempfile::tempdir().unwrap();
        let write = |writer: u8| {
            for byte in writer * 30..(writer + 1) * 30 {
                add(read(folder.path()), byte);
                let value = read(folder.path()).1;
                assert!((writer * 30..=byte).all(|own| value.contains(&own)));
            }
        };
        std::thread::scope(|threads| (0..8).for_each(|writer| _ = threads.spawn(move || write(writer))));
        assert_eq!(read(folder.path()).1.len(), 240);
    }

    #[test]
    fn a_reader_misses_nothing_in_a_crowded_folder() {
        let folder = tempfile::tempdir().unwrap();
        let name = |kind: &str, number: u32| folder.path().join(format!("{kind}-{number}"));
        (0..4000).for_each(|number| fs::write(name(DRAFT, number), []).unwrap());
        fs::write(name("set", 0), [1]).unwrap();
        let replace = |number| {
            fs::write(name("set", number + 1), [1]).and_then(|()| remove(&name("set", number))).unwrap();
            std::thread::sleep(Duration::from_micros(500));
        };
        std::thread::scope(|threads| {
            let writer = threads.spawn(|| (0..500).for_each(replace));
            while !writer.is_finished() {
                assert_eq!(read(folder.path()).1, [1].into());
            }
        });
    }

    #[test]
    fn a_folder_of_the_usual_size_need_not_stand_still() {
        let folder = tempfile::tempdir().unwrap();
        add(read(folder.path()), 1);
        assert_eq!(list_once(folder.path(), &["set"]).unwrap().1, None);
    }

    #[test]
    fn a_writer_whose_draft_is_taken_for_abandoned_still_succeeds() {
        let folder = tempfile::tempdir().unwrap();
        let removes_a_draft =
            || list(folder.path(), &[DRAFT]).unwrap().iter().any(|it| fs::remove_file(it).is_ok());
        std::thread::scope(|threads| {
            let sweeper = threads.spawn(|| while !removes_a_draft() {});
            while !sweeper.is_finished() {
                add(read(folder.path()), 1);
            }
        });
        assert_eq!(read(folder.path()).1, [1].into());
    }

    #[test]
    fn a_writer_removes_only_drafts_that_were_abandoned() {
        let folder = tempfile::tempdir().unwrap();
        let [old, new, other] = ["draft-old", "draft-new", "notes"].map(|name| folder.path().join(name));
        for (path, age) in [(&old, ABANDONED * 2), (&new, ABANDONED / 2), (&other, ABANDONED * 2)] {
            File::create(path).unwrap().set_modified(std::time::SystemTime::now() - age).unwrap();
        }
        add(read(folder.path()), 1);
        assert_eq!([old, new, other].map(|path| path.exists()), [false, true, true]);
    }
}
