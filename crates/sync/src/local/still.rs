//! Lists a folder as it was at one moment, while programs work in it.
//!
//! One reading is no moment: it can pass a job's output, and then find the marker that the job has made meanwhile. So a
//! folder that has just changed is read again. That reading has all that was closed by the *cut*, which is the last change
//! time in the one before. ⚠ No state from after the cut is kept. Only the disk's own times are compared.

mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use keel_client::{Kind, Timestamp, printable};
use keel_proof::content::CHUNK_BYTES;
use rustix::fs::{AtFlags, StatxFlags};

use crate::database::{is_part_on_disk, named_as_log};
use crate::entry::TICK_SECONDS;
use crate::listing::folders_above;
use crate::scope::Subtrees;
use crate::{Address, Entries, Entry, Excludes, Listing, LocalEntry, LocalPath};
use sweep::Swept;

const MOST_READINGS: usize = 6;

/// How much of the files that have just changed is held in memory. Each counts as a page at least.
const PINNED_BYTES: u64 = 64 << 20;
const PAGE_BYTES: u64 = 4096;

/// Changes that are closer than this may have one time, unless the disk keeps only whole seconds.
const FINE_TICK: Duration = Duration::from_millis(20);

/// How far a disk's clock may be ahead of this machine's.
const MOST_SKEW_SECONDS: i64 = 600;

#[derive(Debug, thiserror::Error)]
#[error(
    "it changes faster than the folder can be copied as it was at one moment; try again, or --exclude it"
)]
pub struct Outdated;

impl Outdated {
    /// How often a pass may begin. The next has the file among its recent ones.
    pub const TRIES: usize = 4;
}

/// A folder to be copied. See [`Listing::of_local`].
#[derive(Clone, Copy)]
pub struct LocalFolder<'a> {
    pub path: &'a LocalPath,
    pub in_keel: &'a Address,
    pub excludes: &'a Excludes,
    pub follows_links: bool,
}

/// Takes readings of one folder until they show a moment.
pub struct Still<'a> {
    folder: LocalFolder<'a>,
    /// A file that has changed since is *recent*.
    since: i64,
    readings: usize,
    /// The last reading, with the bytes of its recent files.
    earlier: Option<Entries>,
    /// The cut of that reading, if its tick has passed.
    cut: Option<Timestamp>,
    /// Whether that reading has just the names that the folder had at the cut.
    is_exact: bool,
    /// The names that came behind a reading, and were added to it.
    pub swept: Vec<String>,
    /// The names that the last sweep has found in each folder that it read, listed or not.
    swept_folders: BTreeMap<String, BTreeSet<String>>,
    /// If the readings are of a part of the folder: the names that the next looks for, and the last did not.
    pub newly_sought: BTreeSet<String>,
    /// The names that have changed after a cut.
    rewritten: BTreeSet<String>,
}

/// What to do about an entry that has changed after the cut.
#[derive(PartialEq, Eq)]
enum Late {
    /// It did not exist then, or was not finished.
    LeaveOut,
    TakeEarlier,
    TakeAsItIs,
    /// It was written before the cut, and has got either its name or its mode since.
    Unknown,
}

/// When a name went that no reading has had.
#[derive(PartialEq, Eq)]
enum Went {
    ByTheCut,
    Later,
    Unknown,
}

/// Which state of a file is held in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pin {
    AsItIs,
    AsListed,
}

impl Listing {
    /// As [`Self::of_local`], at one moment. That is not before the command `began`.
    pub fn of_one_moment(began: Timestamp, folder: LocalFolder) -> Result<Self> {
        Self::of_one_moment_up_to(began, folder, usize::MAX)
    }

    pub(crate) fn of_one_moment_up_to(began: Timestamp, folder: LocalFolder, most: usize) -> Result<Self> {
        let LocalFolder { path, in_keel, excludes, follows_links } = folder;
        Still::new(began, folder)
            .read_by(|| Self::of_local_up_to(path, in_keel, excludes, follows_links, most))
    }
}

impl<'a> Still<'a> {
    pub fn new(began: Timestamp, folder: LocalFolder<'a>) -> Self {
        let since = began.seconds - TICK_SECONDS;
        Self {
            folder,
            since,
            readings: 0,
            earlier: None,
            cut: None,
            is_exact: false,
            swept: Vec::new(),
            swept_folders: BTreeMap::new(),
            newly_sought: BTreeSet::new(),
            rewritten: BTreeSet::new(),
        }
    }

    fn read_by(mut self, mut read: impl FnMut() -> Result<Listing>) -> Result<Listing> {
        loop {
            if let Some(listing) = self.take(read()?)? {
                return Ok(listing);
            }
        }
    }

    pub fn is_recent(&self, entry: &Entry) -> bool {
        entry.changed().is_some_and(|time| time.seconds >= self.since)
    }

    /// `None` if the folder must be read again.
    pub fn take(&mut self, mut reading: Listing) -> Result<Option<Listing>> {
        self.readings += 1;
        let earlier = self.earlier.take();
        let is_first = earlier.is_none();
        let earlier = earlier.unwrap_or_default();
        keep_pins(&earlier, &mut reading.entries);
        let has_rested = match is_first {
            true => !reading.entries.values().any(|entry| self.is_recent(entry)),
            false => stamps(&earlier).eq(stamps(&reading.entries)),
        };
        let is_done = match self.cut {
            _ if has_rested => true,
            Some(cut) => self.go_back_to(cut, earlier, &mut reading)?,
            None => false,
        };
        if is_done {
            // What only this reading has found may be changing still. The readings then begin anew.
            if !self.pin(&mut reading.entries, Pin::AsListed) && self.readings < MOST_READINGS {
                self.cut = None;
                return Ok(None);
            }
            locals(&mut reading.entries).for_each(|entry| entry.is_of_a_moment = true);
            let since = Timestamp { seconds: self.since, nanos: 0 };
            reading.moment = reading.entries.values().filter_map(Entry::changed).chain([since]).max();
            return Ok(Some(reading));
        }
        self.pin(&mut reading.entries, Pin::AsItIs);
        // The second reading is most often the same as the first, and need not wait.
        if !is_first {
            let swept = self.sweep(&mut reading.entries)?;
            self.is_exact = swept == Swept::Rested;
            self.cut = match swept {
                Swept::Losing(folder) if self.readings >= MOST_READINGS => {
                    return Err(anyhow::Error::new(Outdated).context(folder));
                }
                Swept::Losing(_) => None,
                _ => reading.entries.values().filter_map(Entry::changed).max().map(await_tick),
            };
        }
        self.earlier = Some(reading.entries);
        Ok(None)
    }

    /// Undoes in `reading` all that is later than the cut, unless another reading may know better.
    fn go_back_to(&mut self, cut: Timestamp, mut earlier: Entries, reading: &mut Listing) -> Result<bool> {
        let is_last = self.readings >= MOST_READINGS;
        let mut verdicts = Vec::new();
        let mut needs_another = false;
        for (name, entry) in reading.entries.iter().filter(|(_, entry)| entry.changed() > Some(cut)) {
            let Entry::Local(entry) = entry else { continue };
            let before = earlier.get(name);
            if before.and_then(Entry::stamp) == Some(entry.stamp) {
                continue;
            }
            let is_new = before.is_none() && (self.is_exact || birth_of(entry) > cut);
            let verdict = judge(name, entry, before, is_new, cut, &reading.entries);
            if verdict == Late::Unknown && is_last {
                return Err(anyhow::Error::new(Outdated).context(entry.path.to_string()));
            }
            // Its state at the cut may be one that no reading has seen. If it changes every time, it holds nothing back.
            let may_have_been_missed = !is_new && !is_same_folder(entry, before);
            needs_another |= verdict == Late::Unknown;
            needs_another |= may_have_been_missed && self.rewritten.insert(name.clone()) && !is_last;
            verdicts.push((name.clone(), verdict, is_new));
        }
        let gone = Vec::from_iter(earlier.keys().filter(|name| has_gone_since(cut, name, reading)).cloned());
        let mut gone_later = Vec::new();
        for name in self.newly_sought.iter().filter(|name| !earlier.contains_key(*name)) {
            match self.went(name, cut, &earlier, reading) {
                Went::ByTheCut => {}
                Went::Later => gone_later.push(name.clone()),
                Went::Unknown if is_last => return Err(anyhow::Error::new(Outdated).context(printable(name))),
                Went::Unknown => needs_another = true,
            }
        }
        // What has gone may have a new name that was taken for an old one.
        if needs_another || !self.is_exact && !gone.is_empty() && !is_last {
            return Ok(false);
        }
        reading.later.extend(gone_later);
        let mut later = Subtrees::default();
        for (name, verdict, is_new) in verdicts {
            match verdict {
                Late::TakeEarlier => reading.entries.extend(earlier.remove_entry(&name)),
                Late::LeaveOut => {
                    later.insert(&name);
                    let left_out = if is_new { &mut reading.born_later } else { &mut reading.later };
                    left_out.insert(name);
                }
                Late::TakeAsItIs | Late::Unknown => {}
            }
        }
        reading.entries.retain(|name, _| !later.hold(name));
        reading.entries.extend(gone.iter().filter_map(|name| earlier.remove_entry(name)));
        Ok(true)
    }

    /// ⚠ A removal from before the cut belongs to the moment, since a marker may have gone before its output changed.
    fn went(&self, name: &str, cut: Timestamp, earlier: &Entries, reading: &Listing) -> Went {
        let name = name.trim_end_matches('/');
        let folder = folders_above(name).filter(|it| reading.entries.contains_key(*it)).last().unwrap_or("");
        if reading.has_name(name) || reading.entries.get(folder).and_then(Entry::changed) <= Some(cut) {
            return Went::ByTheCut;
        }
        // It may have gone with a folder of its own.
        let part = name[folder.len()..].split('/').next().unwrap_or_default();
        let outermost = &name[..folder.len() + part.len()];
        if self.swept_folders.get(folder).is_some_and(|names| !names.contains(outermost)) {
            Went::ByTheCut
        } else if self.is_exact && earlier.contains_key(folder) && outermost == name {
            Went::Later
        } else {
            Went::Unknown
        }
    }

    /// Returns whether each recent file that is small could be read.
    fn pin(&self, entries: &mut Entries, pin: Pin) -> bool {
        let is_recent = |entry: &LocalEntry| entry.stamp.changed.seconds >= self.since;
        pin_recent(entries, is_recent, |listed, now| pin == Pin::AsItIs || now.stamp.is_like(listed.stamp))
    }
}

/// Reads the recent files that are small, the newest first. They are the ones that may change before they are sent.
/// Returns whether each could be read, in a state that `may_stand_for` the listed one.
pub fn pin_recent(
    entries: &mut Entries,
    is_recent: impl Fn(&LocalEntry) -> bool,
    may_stand_for: impl Fn(&LocalEntry, &LocalEntry) -> bool,
) -> bool {
    let mut recent = Vec::from_iter(locals(entries).filter(|entry| is_recent(entry)));
    recent.retain(|entry| entry.attributes.kind != Kind::Folder && entry.stamp.size <= CHUNK_BYTES);
    recent.sort_by_key(|entry| std::cmp::Reverse(entry.stamp.changed));
    let mut room = PINNED_BYTES;
    let mut has_all = true;
    for entry in recent {
        let Some(left) = room.checked_sub(entry.stamp.size.max(PAGE_BYTES)) else { continue };
        room = left;
        if entry.pinned.is_some() || entry.may_be_sent_newer() {
            continue;
        }
        match entry.with_its_bytes().filter(|now| may_stand_for(entry, now)) {
            Some(pinned) => *entry = pinned,
            None => has_all = false,
        }
    }
    has_all
}

impl LocalEntry {
    /// Whether it goes as it is when it is read. A large file could not be held, and a database has its own rule.
    pub(crate) fn may_be_sent_newer(&self) -> bool {
        self.attributes.kind == Kind::File && self.stamp.size > CHUNK_BYTES || is_part_on_disk(self)
    }

    pub(crate) fn with_its_bytes(&self) -> Option<Self> {
        let pinned = Self::pinned(&self.path, CHUNK_BYTES)?;
        let is_same_kind = pinned.attributes.kind == self.attributes.kind;
        is_same_kind.then_some(Self { is_in_memory: self.is_in_memory, ..pinned })
    }
}

/// Waits until any new change gets a later time than the `latest` so far, and returns the cut.
fn await_tick(latest: Timestamp) -> Timestamp {
    let now = Timestamp::from(keel_net::now());
    std::thread::sleep(if latest.nanos == 0 { Duration::from_secs(TICK_SECONDS as u64) } else { FINE_TICK });
    // A file from a time when the clock was wrong tells nothing.
    if latest.seconds > now.seconds + MOST_SKEW_SECONDS { now } else { latest }
}

fn judge(
    name: &str,
    entry: &LocalEntry,
    before: Option<&Entry>,
    is_new: bool,
    cut: Timestamp,
    all: &Entries,
) -> Late {
    let is_a_log = named_as_log(name).is_some_and(|(database, _)| all.contains_key(database));
    let has_later_bytes = entry.attributes.modified > Some(cut) || birth_of(entry) > cut;
    let has_same_bytes = before.and_then(Entry::stamp).is_some_and(|it| it.is_renamed_from(entry.stamp));
    match entry.attributes.kind {
        Kind::File if is_a_log => Late::TakeAsItIs,
        _ if is_new => Late::LeaveOut,
        Kind::Folder if is_same_folder(entry, before) || has_later_bytes => Late::TakeAsItIs,
        Kind::Folder => Late::Unknown,
        _ if !has_later_bytes && !has_same_bytes && !is_pinned(before) => Late::Unknown,
        _ if entry.may_be_sent_newer() => Late::TakeAsItIs,
        _ if before.is_some() => Late::TakeEarlier,
        _ => Late::LeaveOut,
    }
}

fn is_same_folder(entry: &LocalEntry, before: Option<&Entry>) -> bool {
    entry.attributes.kind == Kind::Folder
        && before.and_then(Entry::stamp).is_some_and(|it| it.inode == entry.stamp.inode)
}

fn is_pinned(entry: Option<&Entry>) -> bool {
    matches!(entry, Some(Entry::Local(LocalEntry { pinned: Some(_), .. })))
}

/// Whether a name that was listed before may have been removed after the cut. A removal can be a marker too.
fn has_gone_since(cut: Timestamp, name: &str, reading: &Listing) -> bool {
    let folders = [""].into_iter().chain(folders_above(name));
    let nearest = folders.filter_map(|folder| reading.entries.get(folder)).last();
    let is_in_a_file = folders_above(name).any(|it| reading.entries.contains_key(it.trim_end_matches('/')));
    !reading.entries.contains_key(name)
        && !reading.has_name(name.trim_end_matches('/'))
        && !is_in_a_file
        && named_as_log(name).is_none()
        && nearest.and_then(Entry::changed) > Some(cut)
}

/// When the inode was made. If the disk does not say, that is when it was last written.
fn birth_of(entry: &LocalEntry) -> Timestamp {
    let born = entry.path.open_parent().ok().and_then(|(folder, name)| {
        let found = rustix::fs::statx(folder, name, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::BTIME).ok()?;
        let tells = found.stx_mask & StatxFlags::BTIME.bits() != 0 && found.stx_ino == entry.stamp.inode;
        tells.then_some(Timestamp { seconds: found.stx_btime.tv_sec, nanos: found.stx_btime.tv_nsec })
    });
    born.or(entry.attributes.modified).unwrap_or(entry.stamp.changed)
}

fn keep_pins(earlier: &Entries, reading: &mut Entries) {
    for (name, pinned) in earlier.iter().filter(|(_, entry)| is_pinned(Some(entry))) {
        if let Some(entry) = reading.get_mut(name).filter(|entry| entry.stamp() == pinned.stamp()) {
            *entry = pinned.clone();
        }
    }
}

fn stamps(entries: &Entries) -> impl Iterator<Item = (&String, Option<[u64; 6]>)> {
    entries.iter().map(|(name, entry)| (name, entry.stamp().map(crate::entry::Stamp::numbers)))
}

fn locals(entries: &mut Entries) -> impl Iterator<Item = &mut LocalEntry> {
    entries.values_mut().filter_map(|entry| if let Entry::Local(local) = entry { Some(local) } else { None })
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::*;

    fn address() -> Address {
        "keel://demo/d".parse().unwrap()
    }

    fn read(top: &Path) -> Result<Listing> {
        Listing::of_local(&LocalPath::top(top), &address(), &Excludes::default(), false)
    }

    fn at_one_moment(top: &Path, read: impl FnMut() -> Result<Listing>) -> Listing {
        let (path, in_keel, excludes) = (&LocalPath::top(top), &address(), &Excludes::default());
        let folder = LocalFolder { path, in_keel, excludes, follows_links: false };
        Still::new(keel_net::now().into(), folder).read_by(read).unwrap()
    }

    /// MO1.
    #[test]
    fn a_second_look_for_a_missing_name_adds_no_later_marker() {
        let top = tempfile::tempdir().unwrap();
        let (top, done) = (top.path(), top.path().join("done"));
        fs::write(&done, "").unwrap();
        let in_keel = read(top).unwrap();
        fs::remove_file(&done).unwrap();
        let mut listing = at_one_moment(top, || read(top));
        fs::write(&done, "").unwrap();
        let looked = listing.look_again(&LocalPath::top(top), (&address(), &in_keel), false);
        assert!(looked.unwrap_err().is::<Outdated>());
    }

    /// MO9 and MO10.
    #[test]
    fn a_name_is_in_a_moment_only_if_the_folder_had_it_then() {
        let top = tempfile::tempdir().unwrap();
        let (top, mut readings) = (top.path(), 0);
        let at = |name: &str| top.join(name);
        fs::write(at("done"), "1").unwrap();
        let read_beside_a_job = || {
            readings += 1;
            match readings {
                2 => fs::create_dir(at("tmp")).and_then(|()| fs::write(at("tmp/rows"), ""))?,
                3 => {
                    fs::rename(at("tmp"), at("final"))?;
                    fs::write(at("final/_SUCCESS"), "")?;
                    fs::write(at("done"), "2")?;
                }
                _ => {}
            }
            let listing = read(top);
            if readings == 2 {
                fs::remove_file(at("done"))?;
            }
            listing
        };
        let listing = at_one_moment(top, read_beside_a_job);
        assert_eq!(Vec::from_iter(listing.entries.keys()), ["", "tmp/", "tmp/rows"]);
        assert!(listing.later.is_empty(), "Keel's old marker would stay");
    }

    /// TL6. The readings are of the names that are known to have changed, as in a sync with little to do.
    #[test]
    fn a_name_that_no_reading_had_counts_as_gone_if_it_went_before_the_cut() {
        let top = tempfile::tempdir().unwrap();
        let top = top.path();
        ["todo", "done"].iter().for_each(|folder| fs::create_dir(top.join(folder)).unwrap());
        (0..4).for_each(|job| fs::write(top.join(format!("todo/{job}")), "").unwrap());
        let finish = |job: u32| {
            std::thread::sleep(FINE_TICK);
            fs::rename(top.join(format!("todo/{job}")), top.join(format!("done/{job}"))).unwrap();
        };
        let (path, in_keel, excludes) = (&LocalPath::top(top), &address(), &Excludes::default());
        let read_jobs = |count: u32| {
            let mut scope = crate::scope::Scope::default();
            (0..count)
                .for_each(|job| ["todo", "done"].iter().for_each(|it| scope.add(&format!("{it}/{job}"))));
            let purpose = crate::local::Purpose::Copying;
            Listing::of_local_part(path, in_keel, excludes, false, purpose, &scope, &mut |_, _| {}).unwrap()
        };
        // The files that have not moved are then not recent.
        std::thread::sleep(Duration::from_secs(1) + FINE_TICK);
        let began = Timestamp { seconds: Timestamp::from(keel_net::now()).seconds + TICK_SECONDS, nanos: 0 };
        let mut still = Still::new(began, LocalFolder { path, in_keel, excludes, follows_links: false });
        finish(0);
        assert!(still.take(read_jobs(1)).unwrap().is_none());
        finish(1);
        let second = read_jobs(2);
        finish(2);
        assert!(still.take(second).unwrap().is_none());
        finish(3);
        still.newly_sought = ["todo/2", "todo/3"].map(String::from).into();
        let listing = still.take(read_jobs(4)).unwrap().unwrap();
        assert_eq!(
            Vec::from_iter(listing.entries.keys()),
            ["", "done/", "done/0", "done/1", "done/2", "todo/"]
        );
        assert_eq!(Vec::from_iter(&listing.later), ["todo/3"]);
    }

    /// MO2.
    #[test]
    fn an_output_that_comes_and_goes_between_two_readings_is_missed_by_no_marker() {
        let top = tempfile::tempdir().unwrap();
        let (top, mut readings) = (top.path(), 0);
        let at = |name: &str| top.join(name);
        ["a", "z"].iter().for_each(|folder| fs::create_dir(at(folder)).unwrap());
        let read_beside_a_job = || {
            readings += 1;
            if readings == 3 {
                fs::write(at("a/out.gz"), "")?;
                fs::remove_file(at("a/out"))?;
            }
            let mut listing = read(top)?;
            if readings == 2 {
                std::thread::sleep(FINE_TICK);
                fs::write(at("a/out"), "")?;
                fs::write(at("z/done"), "")?;
                listing.entries.append(&mut read(top)?.entries.split_off("z/"));
            }
            Ok(listing)
        };
        let listing = at_one_moment(top, read_beside_a_job);
        assert_eq!(Vec::from_iter(listing.entries.keys()), ["", "a/", "a/out", "z/", "z/done"]);
    }
}
