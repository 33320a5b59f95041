//! The layer under [`Keel`](crate::Keel), for Keel's own programs: the command and the gateways.
//!
//! They show certificates, and speak S3's calls, so they work with the client's types and errors. Those may change with
//! any release.

mod creation;
mod databases;
mod jobs;
mod memberships;
mod moves;
mod pace;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::Stream;
use keel_client::{Attributes, Error, FloorStore, Kind, Md5, Pick, Recency, Staged, User};
pub use keel_client::{EndedRight, Erasure, folded_name, is_named_like_a_lease, is_plain_path};
pub use keel_client::{Error as Cause, PrivacyError, Profile};
use keel_proof::content::{CHUNK_BYTES, Content};
use keel_proof::{Directory, Key, Listed, Metadata, ProjectId, SecretKey, Version};
use tokio::io::AsyncRead;

use crate::cache::Cache;
pub use crate::entry::first_in;
use crate::just_listed::JustListed;
pub use crate::likeness::users_labels;
pub use crate::links::Links;
use crate::next_files::NextFiles;
use crate::read_ahead::{Places, Source};
pub use crate::saving::save_staged;
use crate::{Entry, Reader};
pub use databases::{DUCKDB_LOGS, HEADER_BYTES, SQLITE_LOGS, database_of, logs_by_header};
pub use jobs::run_jobs;
pub use memberships::require_all_rings;

/// A decimal number that rises with one writer's saves, so that a reader can order those of one block.
pub const PLACE_LABEL: &str = "keel.place";

/// One user's connections, floors and cache. Clones share all three.
#[derive(Clone)]
pub struct Handle {
    /// The user's profile, at the site from which the user works.
    pub profile: Arc<Profile>,
    /// The user, for updates and for the reads on which those rest.
    pub user: User,
    /// The same user, for reads that are only shown. See [`Settings::is_fresh_once`].
    pub reader: User,
    /// How recent those reads must be.
    pub recency: Recency,
    /// Whether the reader has made its start.
    is_fresh_once: bool,
    shared: Arc<Shared>,
    /// A link's holder has no profile.
    floors: Option<Arc<FloorStore>>,
    next_files: Arc<NextFiles>,
    just_listed: Arc<JustListed>,
    /// Only a [mover](crate::Keel::as_mover) has any.
    pub(crate) folder_leases: Option<crate::project::unlocked::FolderLeases>,
}

/// What all the users of one set of connections share.
struct Shared {
    settings: Settings,
    cache: Cache,
    places: Places,
}

/// How to open a [`Handle`].
#[derive(Clone, Copy)]
pub struct Settings {
    /// How recent a read must be.
    pub recency: Recency,
    /// Whether a fresh read need only have what was saved before the handle was made (rule Q6).
    pub is_fresh_once: bool,
    /// How long a request waits for the cluster. `None` means the client's default.
    pub patience: Option<Duration>,
    /// The most bytes of content that the cache holds.
    pub cache_bytes: u64,
}

impl Handle {
    /// Connections are made when they are first needed. It must be called within a tokio runtime.
    pub fn new(profile: Profile, settings: Settings) -> Result<Self, Error> {
        let user = profile.connect()?;
        user.client().set_catalog_patience(settings.patience);
        let shared = Shared { settings, cache: Cache::new(settings.cache_bytes), places: Places::default() };
        Ok(Self::of(profile, user, Arc::new(shared)))
    }

    /// Another user on the same connections. The two share the cache's room, and none of its bytes.
    pub fn beside(&self, profile: Profile) -> Result<Self, Error> {
        if profile.directory().cluster != self.profile.directory().cluster {
            let why = io::Error::other("it is a profile of another cluster");
            return Err(Error::io(format!("cannot serve {}", profile.folder().display()))(why));
        }
        let user = profile.user_of(self.user.client());
        Ok(Self::of(profile, user, Arc::clone(&self.shared)))
    }

    fn of(profile: Profile, user: User, shared: Arc<Shared>) -> Self {
        let Settings { recency, is_fresh_once, patience, .. } = shared.settings;
        let user = patience.map_or(user.clone(), |patience| user.with_patience(patience)).keeping_a_tree();
        let reader = if is_fresh_once { user.since_now() } else { user.clone() };
        let floors = Some(FloorStore::new(profile.clone(), user.clone()));
        let (next_files, just_listed) = Default::default();
        Self {
            profile: Arc::new(profile),
            user,
            reader,
            recency,
            is_fresh_once,
            shared,
            floors,
            next_files,
            just_listed,
            folder_leases: None,
        }
    }

    /// Another key on the same connections, for one visit. Its floors are only in memory.
    pub(crate) fn as_visitor(&self, key: SecretKey) -> Self {
        let user = self.user.client().user(key).keeping_a_tree();
        let user = self.shared.settings.patience.map_or(user.clone(), |it| user.with_patience(it));
        Self {
            profile: Arc::clone(&self.profile),
            reader: user.since_now(),
            user,
            recency: Recency::Fresh,
            is_fresh_once: true,
            shared: Arc::clone(&self.shared),
            floors: None,
            next_files: Arc::default(),
            just_listed: Arc::default(),
            folder_leases: None,
        }
    }

    /// This user with a session of its own, whose reads never reach the profile. It is for testing the cluster.
    pub fn prober(&self) -> User {
        self.profile.user_of(self.user.client())
    }

    /// Connects to the servers of the user's projects, and keeps those links open from now on.
    pub async fn keep_warm(self) {
        self.user.client().warm(&[]).await;
    }

    /// Fails if the profile cannot be written. A program that runs for long asks at its start.
    pub fn writable(self) -> Result<Self, Error> {
        self.profile.remember(&self.user).map(|()| self)
    }

    /// ⚠ Runs a call between two exchanges with the profile. So it starts from all that the user's other programs have
    /// seen, and they start from its answer. "Not found" and "conflict" are answers too.
    pub async fn remembering<T, E: From<Error>>(
        &self,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.recall()?;
        let answer = call.await;
        self.remember().await?;
        answer
    }

    /// Raises the user's floors to the profile's.
    pub(crate) fn recall(&self) -> Result<(), Error> {
        self.floors.as_ref().map_or(Ok(()), |floors| floors.recall())
    }

    /// Returns once all that the user has seen is in the profile.
    pub(crate) async fn remember(&self) -> Result<(), Error> {
        match &self.floors {
            Some(floors) => floors.remember().await,
            None => Ok(()),
        }
    }

    /// This handle, for a call that makes many reads. Only the first of them in each ring takes a round trip between sites.
    pub(crate) fn for_one_call(&self) -> Self {
        let mut handle = self.clone();
        if !self.is_fresh_once {
            handle.reader = self.reader.since_now();
            handle.is_fresh_once = true;
        }
        handle
    }

    /// The user for the reads on which an update rests. A job's one fresh round may be long past, but a call's is not.
    pub(crate) fn before_update(&self) -> &User {
        if self.shared.settings.is_fresh_once { &self.user } else { &self.reader }
    }

    /// A number that rises whenever any program of this profile has seen a newer state.
    pub(crate) fn seen(&self) -> Result<u64, Error> {
        self.recall().map(|()| self.user.session().floors_revision())
    }

    /// As [`Self::remembering`], for an update. An unknown outcome is no answer, so the profile's failure does not hide it.
    pub(crate) async fn updating<T>(&self, call: impl Future<Output = crate::Result<T>>) -> crate::Result<T> {
        self.recall()?;
        match (call.await, self.remember().await) {
            (Err(unknown), _) if unknown.ticket().is_some() => Err(unknown),
            (answer, remembered) => remembered.map_err(Into::into).and(answer),
        }
    }

    /// Notes a page of a listing, so that its files can be fetched ahead of a user who opens them in order.
    pub fn note_listing(&self, project: ProjectId, items: &[Listed]) {
        self.next_files.listed(project, items);
    }

    /// As [`User::peek`], by this user in any state of the project. Bytes that were fetched ahead are left to a [`Reader`].
    pub async fn peek(
        &self,
        user: &User,
        key: &Key,
        pick: Pick,
        range: Range<u64>,
        recency: Recency,
    ) -> Result<(Option<Version>, Option<Bytes>), Error> {
        let fetch = |key, content, place| {
            let reader = self.open(key, content);
            // If it fails, the read that needs the bytes fetches them.
            tokio::spawn(async move {
                let _place = place;
                _ = reader.read_parts_at(0, usize::MAX).await;
            });
        };
        if pick == Pick::Latest {
            let is_fetched =
                self.cache().is_worth_keeping(4 * CHUNK_BYTES) && self.next_files.opened(key, fetch);
            match self.listed_version(key) {
                Some(version) if is_fetched || version.size() > CHUNK_BYTES => {
                    return Ok((Some(version), None));
                }
                None if is_fetched => return Ok((user.stat(key, pick, recency).await?.value, None)),
                _ => {}
            }
        }
        Ok(user.peek(key, pick, range, recency).await?.value)
    }

    /// `None` unless reads are of the present, and fresh once. A private project's listing shows a version that cannot be
    /// decrypted, where a lookup fails.
    pub(crate) fn just_listed(&self, project: ProjectId) -> Option<&JustListed> {
        let is_job = self.shared.settings.is_fresh_once && self.recency == Recency::Fresh;
        (is_job && self.reader.earlier().is_none() && !project.is_private()).then_some(&self.just_listed)
    }

    /// The latest version, if a [`Listing`](crate::Listing) has just shown it.
    pub(crate) fn listed_version(&self, key: &Key) -> Option<Version> {
        self.just_listed(key.project)?.version(&self.reader, key)
    }

    /// A reader of this content, whose entry has no version. Nothing is sent.
    ///
    /// ⚠ The cache checks no right. Open only what a read by this user has just shown.
    pub fn open(&self, key: Key, content: Content) -> Reader {
        let attributes = Attributes::bare(Kind::File);
        let entry =
            Entry { path: key.path.clone(), attributes, size: content.size, version: None, target: None };
        Reader::new(self.clone(), key, content, entry, None)
    }

    /// A range of this content, which must exist, past the cache. The stream ends at its first error. While nothing is
    /// taken from it, it soon holds only one block.
    pub fn stream(
        &self,
        key: Key,
        content: Content,
        range: Range<u64>,
    ) -> impl Stream<Item = Result<Bytes, Error>> + Send + use<> {
        Source { handle: self.clone(), key, content }.stream(range)
    }

    /// Uploads all of `source` for this key, and returns the labels that tell S3's tools its MD5.
    pub async fn stage(
        &self,
        key: &Key,
        source: impl AsyncRead + Unpin,
    ) -> Result<(Staged, Metadata), Error> {
        let mut md5 = Md5::default();
        let staged = self.user.stage(key, md5.watch(source)).await?;
        Ok((staged, Metadata::from_iter(md5.into_label().await)))
    }

    pub(crate) fn cache(&self) -> &Cache {
        &self.shared.cache
    }

    pub(crate) fn places(&self) -> &Places {
        &self.shared.places
    }
}

/// A directory that has the site of this name, if there is one. The site may have joined since the profile was made.
pub async fn directory_with_site(profile: &Profile, name: &str) -> Result<Arc<Directory>, Error> {
    let user = profile.connect()?;
    if user.client().directory().site_named(name).is_none() {
        user.client().refresh_layout().await?;
        profile.remember(&user)?;
    }
    Ok(user.client().directory())
}
