//! Evidence of whether the vote log is the one that this server last wrote (rules R1 and R2). Nothing in the log can tell,
//! since a restore brings back all of its bytes. So a *tally* in the machine's memory counts the records that have been
//! synced. It outlives the process, but not a reboot. An operator can also *mark* a folder as restored, with a file.
//!
//! A recovery may have given up a server that has been stopped for [`SOUND_FOR`]. So the running server also stamps the tally,
//! and one with an older stamp vouches for no log. It still shows that a log is short.

use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use keel_machine::Provenance;
use keel_proof::limits::SOUND_FOR;
use keel_proof::{Hash, PublicKey, encode};
use rustix::fs::{Mode, OFlags};
use rustix::time::{ClockId, clock_gettime};

use crate::log::Progress;

const TMPFS_MAGIC: i128 = 0x0102_1994;

const MARK: &str = "restored";

/// The stamp follows the count. An earlier release wrote none.
const COUNT_BYTES: usize = 48;
const STAMP_EVERY: Duration = Duration::from_secs(1);

/// `memory` is where to keep the tally. Without a usable one, the server merely has no streak. The streak goes on if the log
/// has all the records that the tally has counted, and has not lapsed.
pub fn examine(
    folder: &Path,
    memory: Option<&Path>,
    identity: PublicKey,
    recovered: Progress,
) -> io::Result<(Provenance, Tally)> {
    let ours = folder.join("lock").metadata()?;
    let file = memory.and_then(|memory| open_tally(&memory.join(format!("keel-{identity}")), &ours));
    let place = Hash::of_bytes(folder.canonicalize()?.as_os_str().as_encoded_bytes());
    let kept = file.as_ref().and_then(|file| read_tally(file, place));
    let is_marked = folder.join(MARK).try_exists()?;
    let is_short = is_marked || kept.is_some_and(|(_, synced)| synced > recovered.0);
    let streak = match (kept, &file) {
        (Some((streak, _)), Some(file)) if !is_short && has_recent_stamp(file, streak) => streak,
        _ => RandomState::new().hash_one(()),
    };
    // ⚠ The count or mark of a short log stands until this run's first sync, which has the erasure of its keys.
    let mut tally = Tally { file, place, streak, marked: is_marked.then(|| folder.into()) };
    if !(is_short || tally.count(recovered).is_ok()) {
        tally.file = None;
    }
    Ok((Provenance { is_short, streak: tally.file.is_some().then_some(streak) }, tally))
}

fn open_tally(path: &Path, ours: &Metadata) -> Option<File> {
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    // Any user of the machine may have put a file there. And one on a disk could be rolled back with the log.
    let is_usable = |file: &File| {
        file.metadata().is_ok_and(|found| found.is_file() && found.uid() == ours.uid() && found.nlink() == 1)
            && rustix::fs::fstatfs(file).is_ok_and(|system| i128::from(system.f_type) == TMPFS_MAGIC)
    };
    let file = rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR).ok().map(File::from).filter(is_usable);
    // A tally that misses this run's votes would later vouch for a log without them.
    if file.is_none() {
        fs::remove_file(path).ok();
    }
    file
}

/// The streak, and how many records had been synced. A count of another folder's records says nothing of ours.
fn read_tally(file: &File, place: Hash) -> Option<(u64, u64)> {
    let mut bytes = [0; COUNT_BYTES];
    file.read_exact_at(&mut bytes, 0).ok()?;
    let (counted_in, kept): (Hash, _) = borsh::from_slice(&bytes).ok()?;
    (counted_in == place).then_some(kept)
}

/// A stamp from the future is of another clock, as in a container with an offset of its own.
fn has_recent_stamp(file: &File, streak: u64) -> bool {
    let mut bytes = [0; 16];
    let stamp = file.read_exact_at(&mut bytes, COUNT_BYTES as u64).and_then(|()| borsh::from_slice(&bytes));
    stamp.is_ok_and(|(of, at): (u64, u64)| {
        of == streak && seconds_since_boot().checked_sub(at).is_some_and(|age| age < SOUND_FOR.as_secs())
    })
}

/// Nobody can set this clock, and it runs while the machine sleeps. Like the tally, it ends with a reboot.
fn seconds_since_boot() -> u64 {
    clock_gettime(ClockId::Boottime).tv_sec.unsigned_abs()
}

/// Stamps a tally while the server runs, whether or not it votes.
pub struct Stamper {
    file: File,
    streak: u64,
}

impl Stamper {
    pub fn run(&self, stopped: &Receiver<()>) -> io::Result<()> {
        while stopped.recv_timeout(STAMP_EVERY) == Err(RecvTimeoutError::Timeout) {
            self.stamp()?;
        }
        Ok(())
    }

    fn stamp(&self) -> io::Result<()> {
        self.file.write_all_at(&encode(&(self.streak, seconds_since_boot())), COUNT_BYTES as u64)
    }
}

pub struct Tally {
    file: Option<File>,
    /// The hash of the folder's path.
    place: Hash,
    streak: u64,
    /// The folder, while it has the operator's mark.
    marked: Option<PathBuf>,
}

impl Tally {
    /// Makes the first stamp. `None` if the machine's memory has no room for it.
    pub fn stamper(&self) -> Option<Stamper> {
        let stamper = Stamper { file: self.file.as_ref()?.try_clone().ok()?, streak: self.streak };
        stamper.stamp().ok().map(|()| stamper)
    }

    /// ⚠ Call this before a sync is reported, since a vote is signed as soon as it is.
    pub fn count(&mut self, Progress(synced): Progress) -> io::Result<()> {
        if let Some(folder) = self.marked.take() {
            fs::remove_file(folder.join(MARK))?;
            File::open(folder)?.sync_all()?;
        }
        self.file
            .iter()
            .try_for_each(|file| file.write_all_at(&encode(&(self.place, self.streak, synced)), 0))
    }
}
