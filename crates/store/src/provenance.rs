//! Evidence of whether the vote log is the one that this server last wrote (rule R1). Nothing in the log can tell, since a
//! restore brings back all of its bytes. So the evidence is in two things that a restore does not bring back:
//!
//! - The time at which the file system made the empty file `born`. A copy of that file has another.
//! - A *tally* in the machine's memory, of how many records have been synced. It outlives the process, but not a reboot.

use std::fs::{File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use keel_machine::Provenance;
use keel_proof::{PublicKey, encode};
use rustix::fs::{Mode, OFlags};

use crate::log::Progress;

const TMPFS_MAGIC: i128 = 0x0102_1994;

/// `memory` is where to keep the tally. Without a usable one, the server merely has no streak.
pub fn examine(
    folder: &Path,
    memory: Option<&Path>,
    identity: PublicKey,
    recovered: Progress,
) -> io::Result<(Provenance, Option<Tally>)> {
    let path = folder.join("born");
    let is_newborn = !path.exists();
    if is_newborn {
        File::create(&path)?;
    }
    let born = path.metadata()?.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let ours = folder.join("lock").metadata()?;
    let tally =
        memory.and_then(|memory| Tally::open(&memory.join(format!("keel-{identity}")), &ours, recovered));
    let streak = tally.as_ref().map(|tally| tally.streak);
    Ok((Provenance { born: born.map(|time| time.as_nanos() as u64), is_newborn, streak }, tally))
}

pub struct Tally {
    file: File,
    streak: u64,
}

impl Tally {
    /// The streak goes on if the log has all the records that the tally has counted.
    fn open(path: &Path, ours: &Metadata, Progress(recovered): Progress) -> Option<Self> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR).ok()?);
        // Any user of the machine may have put a file there. And one on a disk could be rolled back with the log.
        let found = file.metadata().ok()?;
        let is_ours = found.is_file() && found.uid() == ours.uid() && found.nlink() == 1;
        if !is_ours || i128::from(rustix::fs::fstatfs(&file).ok()?.f_type) != TMPFS_MAGIC {
            return None;
        }
        let mut bytes = [0; 16];
        let kept = file.read_exact_at(&mut bytes, 0).and_then(|()| borsh::from_slice::<(u64, u64)>(&bytes));
        let streak = match kept {
            Ok((streak, synced)) if synced <= recovered => streak,
            _ => RandomState::new().hash_one(()),
        };
        let tally = Self { file, streak };
        tally.count(Progress(recovered)).ok().map(|()| tally)
    }

    /// ⚠ Call this before a sync is reported, since a vote is signed as soon as it is.
    pub fn count(&self, Progress(synced): Progress) -> io::Result<()> {
        self.file.write_all_at(&encode(&(self.streak, synced)), 0)
    }
}
