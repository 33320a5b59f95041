//! Keeps the floors of a long-lived user, such as a gateway's, in step with the user's profile on disk.
//!
//! Commands, other gateways and this gateway's next run all share the profile, and none of them may show the user
//! anything older than another has shown. So call [`FloorStore::recall`] before each request, and
//! [`FloorStore::remember`] before each answer.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use keel_proof::RingId;
use parking_lot::Mutex;

use crate::core::Floor;
use crate::{Error, Profile, User};

pub struct FloorStore {
    profile: Profile,
    user: User,
    /// The profile's `memory` file as last read, with its inode number. The file is only ever replaced whole, so a
    /// new number means new contents. Holding the file open keeps its number from being reused.
    recalled: Mutex<Option<(File, u64)>>,
    remembered: Mutex<Seen>,
    /// Held during a write. The next write covers all the answers that waited meanwhile.
    writing: tokio::sync::Mutex<()>,
}

/// How much the user had seen at some moment.
#[derive(Default)]
struct Seen {
    floors: BTreeMap<RingId, Floor>,
    trust_revision: u64,
}

impl FloorStore {
    /// Fails if the profile cannot be read or written.
    pub fn new(profile: Profile, user: User) -> Result<Arc<Self>, Error> {
        profile.remember(&user)?;
        let (recalled, remembered, writing) = Default::default();
        Ok(Arc::new(Self { profile, user, recalled, remembered, writing }))
    }

    /// Raises the user's floors to the profile's, and merges in what the profile knows of private projects.
    pub fn recall(&self) -> Result<(), Error> {
        let (path, mut recalled) = (self.profile.memory_path(), self.recalled.lock());
        let number = recalled.as_ref().map(|(_, number)| *number);
        let open_if_new = || {
            if Some(fs::metadata(&path)?.ino()) == number {
                return Ok(None);
            }
            let file = File::open(&path)?;
            let inode = file.metadata()?.ino();
            io::Result::Ok(Some((file, inode)))
        };
        match open_if_new() {
            Ok(None) => Ok(()),
            Ok(newer) => self.profile.recall(&self.user).map(|()| *recalled = newer),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(Error::io(format!("cannot read {}", path.display()))(error)),
        }
    }

    /// Returns once all that the user has seen so far is on disk.
    pub async fn remember(self: &Arc<Self>) -> Result<(), Error> {
        let seen = self.seen();
        if self.has_remembered(&seen) {
            return Ok(());
        }
        let _turn = self.writing.lock().await;
        if self.has_remembered(&seen) {
            return Ok(());
        }
        let floor_store = Arc::clone(self);
        let write = move || {
            let seen = floor_store.seen();
            floor_store.profile.remember(&floor_store.user).map(|()| *floor_store.remembered.lock() = seen)
        };
        let written = tokio::task::spawn_blocking(write).await;
        written.map_err(io::Error::other).map_err(Error::io("cannot write to the profile"))?
    }

    fn seen(&self) -> Seen {
        Seen { floors: self.user.session().floors(), trust_revision: self.user.trust_revision() }
    }

    fn has_remembered(&self, seen: &Seen) -> bool {
        let remembered = self.remembered.lock();
        let covers = |kept: &Floor, floor: &Floor| {
            kept.epoch >= floor.epoch
                && kept.height >= floor.height
                && (kept.lineage, kept.forked) == (floor.lineage, floor.forked)
        };
        remembered.trust_revision >= seen.trust_revision
            && seen
                .floors
                .iter()
                .all(|(ring, floor)| remembered.floors.get(ring).is_some_and(|kept| covers(kept, floor)))
    }
}
