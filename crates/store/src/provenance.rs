//! Evidence of whether the vote log is the one that this server last wrote (rules R1 and R2). Nothing in the log can tell,
//! since a restore brings back all of its bytes. So a *tally* in the machine's memory counts the records that have been
//! synced. It outlives the process, but not a reboot.

use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use keel_machine::Provenance;
use keel_proof::{Hash, PublicKey, encode};
use rustix::fs::{Mode, OFlags};

use crate::log::Progress;

const TMPFS_MAGIC: i128 = 0x0102_1994;

/// `memory` is where to keep the tally. Without a usable one, the server merely has no streak. The streak goes on if the log
/// has all the records that the tally has counted.
pub fn examine(
    folder: &Path,
    memory: Option<&Path>,
    identity: PublicKey,
    recovered: Progress,
) -> io::Result<(Provenance, Option<Tally>)> {
    let ours = folder.join("lock").metadata()?;
    let file = memory.and_then(|memory| open_tally(&memory.join(format!("keel-{identity}")), &ours));
    let place = Hash::of_bytes(folder.canonicalize()?.as_os_str().as_encoded_bytes());
    let kept = file.as_ref().and_then(|file| read_tally(file, place));
    let is_short = kept.is_some_and(|(_, synced)| synced > recovered.0);
    let streak = kept.filter(|_| !is_short).map_or_else(|| RandomState::new().hash_one(()), |(it, _)| it);
    // ⚠ The count of a short log stands until this run's first sync, which has the erasure of its keys.
    let tally = file.map(|file| Tally { file, place, streak });
    let tally = tally.filter(|tally| is_short || tally.count(recovered).is_ok());
    Ok((Provenance { is_short, streak: tally.as_ref().map(|tally| tally.streak) }, tally))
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
    let mut bytes = [0; 48];
    file.read_exact_at(&mut bytes, 0).ok()?;
    let (counted_in, kept): (Hash, _) = borsh::from_slice(&bytes).ok()?;
    (counted_in == place).then_some(kept)
}

pub struct Tally {
    file: File,
    /// The hash of the folder's path.
    place: Hash,
    streak: u64,
}

impl Tally {
    /// ⚠ Call this before a sync is reported, since a vote is signed as soon as it is.
    pub fn count(&self, Progress(synced): Progress) -> io::Result<()> {
        self.file.write_all_at(&encode(&(self.place, self.streak, synced)), 0)
    }
}
