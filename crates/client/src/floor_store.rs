//! Keeps the floors of a long-lived user, such as a gateway's, in step with the user's profile on disk.
//!
//! Commands, other gateways and this gateway's next run all share the profile, and none of them may show the user
//! anything older than another has shown. So call [`FloorStore::recall`] before each request, and
//! [`FloorStore::remember`] before each answer.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Error, Profile, User};

pub struct FloorStore {
    profile: Profile,
    user: User,
    /// The profile's files of floors and trust, as they were listed before they were last read.
    recalled: Mutex<Vec<PathBuf>>,
    remembered: Mutex<Seen>,
    /// Held during a write. The next write covers all the answers that waited meanwhile.
    writing: tokio::sync::Mutex<()>,
}

/// How much the user had seen at some moment.
#[derive(Default)]
struct Seen {
    floors_revision: u64,
    trust_revision: u64,
}

impl FloorStore {
    pub fn new(profile: Profile, user: User) -> Arc<Self> {
        user.keep_notes_in(profile.folder());
        let (recalled, remembered, writing) = Default::default();
        Arc::new(Self { profile, user, recalled, remembered, writing })
    }

    /// Raises the user's floors to the profile's, and merges in what the profile knows of private projects.
    pub fn recall(&self) -> Result<(), Error> {
        let (files, mut recalled) = (self.profile.files_to_recall()?, self.recalled.lock());
        if files == *recalled { Ok(()) } else { self.profile.recall(&self.user).map(|()| *recalled = files) }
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
        Seen {
            floors_revision: self.user.session().floors_revision(),
            trust_revision: self.user.trust_revision(),
        }
    }

    fn has_remembered(&self, seen: &Seen) -> bool {
        let remembered = self.remembered.lock();
        remembered.trust_revision >= seen.trust_revision && remembered.floors_revision >= seen.floors_revision
    }
}
