//! A project, seen as a bucket.
//!
//! An object is a file, and its headers are its version's metadata. The ring itself enforces versioning, multipart
//! uploads and exactly-once retries. So all of S3's state is certified, and is the same at every gateway.

mod attempt;
mod conditions;
mod erase;
mod folders;
mod history;
mod labels;
mod listing;
mod lost;
mod reading;
mod shared_ids;
mod stack;
mod uploads;
mod write;

use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keel::raw::{Handle, Links};
use keel::{Entry, Target};
use keel_client::{Attributes, Kind, Recency, User, name_at};
use keel_http::Budget;
use keel_proof::{Key, Metadata, ProjectId, Time, Version};

use crate::failure::{Result, fail};
use crate::serving::Serving;
pub use attempt::Attempt;
pub use conditions::{Conditions, Verdict};
pub use labels::{Labels, STANDARD_HEADERS};
pub use listing::{Listing, path_of};
pub use lost::LOST_ETAG;
pub use stack::{Object, VersionId};
pub use uploads::{Part, Plan};
pub use write::{Change, ROUNDS, Written, contended};

/// One user of the gateway.
#[derive(Clone)]
pub struct Account {
    keel: Handle,
    pub budget: Budget,
    readers: reading::Readers,
    survivors: keel_client::Survivors,
    /// The time of `keel s3 --at`.
    pub at: Option<Time>,
    /// See [`crate::Serving::keeps_links`].
    keeps_links: bool,
    /// The one folder that a public gateway serves through this account.
    pub only: Option<Key>,
    /// The user who reads the earlier state that a request names. Each request has its own clone of the account, and names
    /// at most one such state: its bucket, or the source of its copy.
    earlier: OnceLock<User>,
    /// The port that the gateway listens on.
    port: u16,
    open_calls: shared_ids::OpenCalls,
    /// The request's call, if it is one of those.
    call: Option<Arc<shared_ids::OpenCall>>,
}

#[derive(Clone, Copy)]
pub struct Bucket<'a> {
    pub keel: &'a Handle,
    pub user: &'a User,
    pub project: ProjectId,
    pub name: &'a str,
    /// The recency of the request's first read. That read raises the user's floor, so later reads need not limit
    /// the age.
    pub recency: Recency,
    call: Option<&'a shared_ids::OpenCall>,
    /// The folder that no link may leave. `None` if links are plain objects.
    links_top: Option<&'a str>,
    /// ⚠ Only where nothing can be deleted. A tool would take a link for a copy of its file, and delete the file.
    pub follows_links: bool,
}

impl Deref for Account {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.keel
    }
}

impl Account {
    pub fn new(keel: Handle, budget: Budget, serving: &Serving, port: u16) -> Self {
        Self {
            keel,
            budget,
            readers: Default::default(),
            survivors: Default::default(),
            at: serving.at,
            keeps_links: serving.keeps_links,
            only: None,
            earlier: OnceLock::new(),
            port,
            open_calls: Default::default(),
            call: None,
        }
    }

    pub fn confined_to(&self, folder: Key) -> Self {
        Self { only: Some(folder), ..self.clone() }
    }

    /// The start of every path that may be shown.
    pub fn folder(&self) -> &str {
        self.only.as_ref().map_or("", |folder| &folder.path)
    }

    fn links_top(&self) -> Option<&str> {
        if self.keeps_links { None } else { Some(self.folder()) }
    }

    /// The bucket of a request that only reads.
    pub async fn bucket<'a>(&'a self, name: &'a str) -> Result<Bucket<'a>> {
        self.bucket_of(&self.reader, name, self.recency).await
    }

    pub async fn bucket_to_read<'a>(&'a self, name: &'a str, recency: Recency) -> Result<Bucket<'a>> {
        self.bucket_of(&self.user, name, recency).await
    }

    async fn bucket_of<'a>(&'a self, user: &'a User, name: &'a str, recency: Recency) -> Result<Bucket<'a>> {
        let (reader, project) = user.open_project(&self.in_keel(name), recency).await?;
        if self.only.as_ref().is_some_and(|folder| folder.project != project.id) {
            fail!(NoSuchBucket, "another project has taken the name of the public one");
        }
        let user = if reader.earlier().is_some() { self.earlier.get_or_init(|| reader) } else { user };
        Ok(Bucket {
            keel: &self.keel,
            user,
            project: project.id,
            name,
            recency,
            call: None,
            links_top: self.links_top(),
            follows_links: self.only.is_some() || user.earlier().is_some(),
        })
    }

    /// Keel's name for a bucket. Most tools allow no `@` in one, so `.AT.` stands for it. No project's name has capitals.
    pub fn in_keel(&self, bucket: &str) -> String {
        let name = bucket.replacen(".AT.", "@", 1);
        self.at.filter(|_| !name.contains('@')).map(|time| name_at(&name, time)).unwrap_or(name)
    }

    /// The bucket of a request that writes. A write never rests on a stale read, whatever `--max-stale` allows.
    pub async fn fresh_bucket<'a>(&'a self, name: &'a str) -> Result<Bucket<'a>> {
        let project = self.user.project(&self.in_keel(name), Recency::Fresh).await?.id;
        self.reader.begin_fresh_round(project);
        Ok(Bucket {
            keel: &self.keel,
            user: &self.user,
            project,
            name,
            recency: Recency::Fresh,
            call: self.call.as_deref(),
            links_top: self.links_top(),
            follows_links: false,
        })
    }
}

impl Bucket<'_> {
    pub fn key(&self, path: &str) -> Key {
        Key::new(self.project, path)
    }

    /// `None` if links are plain objects.
    pub fn links(&self) -> Option<Links> {
        self.links_top.map(|top| Links::new(self.user, self.key(top), self.recency))
    }
}

/// The date of a link to this file. `since` is the newest on its way. It is never the file's own, or a tool would take
/// the link for a copy.
pub fn date_of_link(file: &Version, since: Time) -> Time {
    since.max(file.original_time() + Duration::from_secs(1))
}

/// The size and date of a link that is not followed. A tool that moves its file onto it must find it different and older.
pub fn unlike_its_file(size: u64, target: Option<&Target>) -> (u64, Time) {
    let Some(Target { entry: Entry { version: Some(file), attributes, .. }, .. }) = target else {
        return (size, Time(0));
    };
    let mut time = file.original_time();
    if let Some(modified) = attributes.modified {
        time = time.min(Time(0) + Duration::from_secs(modified.seconds.try_into().unwrap_or(0)));
    }
    let size = if size == file.size() { size + 1 } else { size };
    (size, time - Duration::from_secs(1))
}

/// Whether an object is a link. What S3 saved is returned as it was saved, as in a backup of links.
pub fn is_link(path: &str, size: u64, metadata: &Metadata) -> bool {
    Attributes::of_labels(path, size, metadata).kind == Kind::Link && !labels::is_from_s3(metadata)
}
