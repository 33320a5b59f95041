//! The files of a job's last listing, which answer its lookups for a moment (rule Q6). Tools list a folder and then ask
//! about its files one after another, and each such question would be a round trip to a server of the site.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use keel_client::User;
use keel_client::core::Floor;
use keel_proof::{Key, Listed, ProjectId, Version};
use parking_lot::Mutex;

use crate::next_files::MOST_FILES;

/// No promise rests on this. Without it, a job that asks only about listed files would never see a colleague's save.
const LIFE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct JustListed(Mutex<Option<Files>>);

struct Files {
    /// The header whose state the listing shows.
    shown: Floor,
    until: Instant,
    versions: HashMap<Key, Version>,
}

impl JustListed {
    pub fn note(&self, project: ProjectId, items: &[Listed], shown: Floor) {
        let files = items.iter().filter_map(|item| match item {
            Listed::File { path, version } => Some((Key::new(project, path), version.clone())),
            Listed::Folder { .. } => None,
        });
        let versions = files.take(MOST_FILES).collect();
        *self.0.lock() = Some(Files { shown, until: Instant::now() + LIFE, versions });
    }

    /// ⚠ The listed version, only while the user has seen no other state of its ring. A server could then give this very
    /// answer, and it would be taken.
    pub fn version(&self, user: &User, key: &Key) -> Option<Version> {
        let mut files = self.0.lock();
        files.take_if(|files| Instant::now() >= files.until || !user.session().is_at(&files.shown));
        files.as_ref()?.versions.get(key).cloned()
    }
}
