//! The calls on one project's files.

mod clashes;
pub mod exact;
mod expiry;
mod following;
mod looking;
mod saving;
mod settings;
pub(crate) mod shared_names;
pub(crate) mod sharing;
mod snapshots;
pub(crate) mod unlocked;
pub(crate) mod uploads;

use std::sync::Arc;

use bytes::Bytes;
use keel_client::{Attributes, Error as Cause, Kind, LeftBehind, Lister, Pick, Recency, Ticket, WHOLE};
use keel_client::{is_plain_path, split_name};
use keel_proof::citation::Citation;
use keel_proof::limits::{CLOCK_TOLERANCE, PAGE_ITEMS, PATH_BYTES, REQUEST_LIFETIME};
use keel_proof::{Condition, Document, Key, Move, ProjectId, RequestKey, SaveProof, Version, VersionNumber};

use crate::entry::folder_prefix;
use crate::raw::{Handle, Links, first_in};
use crate::{Address, Entry, Error, Listing, Reader, Result, Saved, Writer};

/// A tree of files. Paths are relative to its top, with `/` between folders. Clones are cheap.
#[derive(Clone)]
pub struct Project {
    pub(crate) keel: Handle,
    record: Arc<Record>,
    follows_links: bool,
}

struct Record {
    id: ProjectId,
    /// The name by which it was opened, with any `@`.
    name: String,
}

impl Project {
    pub(crate) fn new(keel: Handle, id: ProjectId, name: &str) -> Self {
        Self { keel, record: Arc::new(Record { id, name: name.into() }), follows_links: false }
    }

    /// What tells this project from any other that has had its name.
    pub fn id(&self) -> ProjectId {
        self.record.id
    }

    /// The name by which it was opened, with any `@`.
    pub fn name(&self) -> &str {
        &self.record.name
    }

    /// The name of the project as it is now, with no `@`.
    pub fn present_name(&self) -> &str {
        split_name(self.name()).0
    }

    /// The address of this path.
    pub fn address(&self, path: &str) -> Address {
        Address { project: self.name().into(), path: path.into() }
    }

    /// Whether the files are encrypted before they leave this machine.
    pub fn is_private(&self) -> bool {
        self.record.id.is_private()
    }

    /// Whether this is a snapshot or an earlier time. Its files then never change.
    pub fn is_read_only(&self) -> bool {
        self.keel.user.earlier().is_some()
    }

    /// The same project, whose reads are fresh even where its [`Freshness`](crate::Freshness) allows an age. It is for the
    /// reads on which a change will rest.
    pub fn fresh(&self) -> Self {
        let mut project = self.clone();
        project.keel.recency = Recency::Fresh;
        project
    }

    /// The same project, whose reads take the nearest server's word. It is for a guess that the ring will check.
    pub fn nearby(&self) -> Self {
        let mut project = self.clone();
        project.keel.recency = Recency::NEVER_BACKWARD;
        project
    }

    /// The file, link or folder at this path. If a file and a folder have one name, a final slash picks the folder.
    pub async fn stat(&self, path: &str) -> Result<Entry> {
        let project = Self { keel: self.keel.for_one_call(), record: Arc::clone(&self.record), ..*self };
        project.find_entry(path).await
    }

    async fn find_entry(&self, path: &str) -> Result<Entry> {
        let ((user, recency), prefix) = ((&self.keel.reader, self.keel.recency), folder_prefix(path));
        let find = async {
            if path != prefix
                && let Some(version) = self.latest(&self.key(path)?).await?
                && let Some(entry) = Entry::of_version(path.into(), version)
            {
                if self.follows_links && entry.attributes.kind == Kind::Link {
                    return Ok(Box::pin(self.links_after(path).with_target(entry)).await?);
                }
                return Ok(entry);
            }
            let first = first_in(user, Key::new(self.record.id, &prefix), recency).await;
            if let Err(Cause::NotKept(unknown)) = &first
                && !unknown.is_empty()
                && self.is_listed(&prefix).await?
            {
                return Ok(Entry::folder(prefix));
            }
            match first? {
                Some(marker) if marker.path == prefix => Ok(marker),
                None if !path.is_empty() => Err(self.missing(path).await),
                _ => Ok(Entry::folder(prefix)),
            }
        };
        self.keel.remembering(find).await
    }

    /// Whether a folder is the top, or in the listing of its parent. Any file that is known to have been in it shows that.
    async fn is_listed(&self, folder: &str) -> std::result::Result<bool, Cause> {
        let Some(name) = folder.strip_suffix('/') else { return Ok(true) };
        let parent = Key::new(self.record.id, name.trim_end_matches(|it| it != '/'));
        let mut lister = Lister::new(&self.keel.reader, parent, folder, self.keel.recency);
        lister.delimiter = Some("/");
        while let Some(items) = Box::pin(lister.next_of(1)).await? {
            if let Some(first) = items.into_iter().find_map(Entry::of_listed) {
                return Ok(first.path == folder);
            }
        }
        Ok(false)
    }

    /// What is directly in this folder. The project's top has the empty path.
    pub fn list(&self, folder: &str) -> Listing {
        Listing::new(
            self.keel.clone(),
            Key::new(self.record.id, folder_prefix(folder)),
            Some("/"),
            self.links_of_a_listing(),
        )
    }

    /// Every file and link in this folder and below it, and each folder that was saved in its own right.
    pub fn walk(&self, folder: &str) -> Listing {
        Listing::new(
            self.keel.clone(),
            Key::new(self.record.id, folder_prefix(folder)),
            None,
            self.links_of_a_listing(),
        )
    }

    /// The versions of a file that are kept, newest first. A delete is a version with no content.
    pub async fn history(&self, path: &str) -> Result<Vec<Version>> {
        let ((user, mut recency), key) = ((&self.keel.reader, self.keel.recency), self.key(path)?);
        let read = async {
            let mut versions = Vec::<Version>::new();
            loop {
                let before = versions.last().map(|version| version.number);
                match user.history(&key, before, PAGE_ITEMS, recency).await?.value {
                    page if !page.is_empty() => versions.extend(page),
                    _ if versions.is_empty() => return Err(self.no_file(path)),
                    _ => return Ok(versions),
                }
                recency = Recency::NEVER_BACKWARD;
            }
        };
        self.keel.remembering(read).await
    }

    /// Opens the latest version of a file. A link's bytes are the path of its target, but for [`Self::following_links`].
    pub async fn open(&self, path: &str) -> Result<Reader> {
        self.open_pick(path, Pick::Latest).await
    }

    /// Opens one version of a file.
    pub async fn open_version(&self, path: &str, version: VersionNumber) -> Result<Reader> {
        self.open_pick(path, Pick::Version(version)).await
    }

    /// All the bytes of a file's latest version.
    pub async fn read(&self, path: &str) -> Result<Bytes> {
        self.open(path).await?.read_at(0, usize::MAX).await
    }

    /// Begins a new version of a file. Nothing changes until [`Writer::commit`], which checks the condition.
    pub fn create(&self, path: &str, condition: Condition) -> Result<Writer> {
        Ok(Writer::new(self.keel.clone(), self.key_to_save(path)?, condition))
    }

    /// Saves these bytes as a file's next version, if the condition holds.
    pub async fn write(&self, path: &str, bytes: impl Into<Bytes>, condition: Condition) -> Result<Saved> {
        self.create(path, condition)?.commit_whole(bytes.into()).await
    }

    /// Saves a copy of an open file or link, with its labels, if the condition holds. Within a ring, no bytes move.
    /// A copy from a private project into a plain one is [denied](crate::ErrorKind::Denied), but for [`Self::in_the_clear`].
    pub async fn copy(&self, source: &Reader, to: &str, condition: Condition) -> Result<Saved> {
        let writer = self.create(to, condition)?;
        let from = &source.source.key;
        if source.entry().attributes.kind == Kind::Link && from.project == self.id() {
            self.require_spares_its_file(&from.path, to).await?;
        }
        writer.commit_copy(source).await
    }

    /// Makes the folder `to`, with the permissions and labels of `source`'s folder `from`, and none of its files. It
    /// does nothing if `from` has none of its own, or if `to` has some already. Returns whether it made one.
    pub async fn copy_folder(&self, source: &Self, from: &str, to: &str) -> Result<bool> {
        let Some(marker) = source.stat(&folder_prefix(from)).await?.version else { return Ok(false) };
        let (user, from, to) =
            (&self.keel.user, source.key(&folder_prefix(from))?, self.key_to_save(&folder_prefix(to))?);
        let Some(content) = marker.content else { return Ok(false) };
        let copy = async {
            let mut labels = marker.metadata.clone();
            user.label_copy(keel_client::origin_of(&marker), content.size, &mut labels);
            let staged = user.stage_copy(&from, content, &to).await?;
            Saved::of(user.submit(&user.prepare_staged(&to, staged, Condition::Absent, labels).await?).await?)
        };
        match self.keel.updating(copy).await {
            Err(error) if error.latest().is_some() => Ok(false),
            saved => saved.map(|_| true),
        }
    }

    /// The same project, into which [`Self::copy`] takes a private project's files even if this one is plain. The operator
    /// of any server can then read them.
    pub fn in_the_clear(&self) -> Self {
        let mut project = self.clone();
        project.keel.user = self.keel.user.in_the_clear();
        project
    }

    /// Deletes a file, a link or a folder's marker, if the condition holds. Its history stays.
    pub async fn remove(&self, path: &str, condition: Condition) -> Result<Saved> {
        self.keel.updating(self.delete(path, condition)).await
    }

    /// Moves a file or a link in one step, if the condition holds at `to`. Its history stays with the old path. If
    /// someone changes either path meanwhile, that is a conflict, and nothing moves.
    pub async fn rename(&self, from: &str, to: &str, condition: Condition) -> Result<Saved> {
        let (user, source, target) = (&self.keel.user, self.key(from)?, self.key_to_save(to)?);
        if from.ends_with('/') || to.ends_with('/') {
            return Err(Error::invalid("only a file or a link can be renamed in one step, and not a folder"));
        }
        let reader = self.keel.before_update();
        let rename = async {
            let (moved, replaced) = tokio::try_join!(
                reader.stat(&source, Pick::Latest, Recency::Fresh),
                reader.stat_stored(&target, Pick::Latest, Recency::Fresh),
            )?;
            let moved = moved.value.and_then(|version| Some((version.content?, version)));
            let (content, moved) = moved.ok_or_else(|| self.no_file(from))?;
            let (version, kind) = (moved.number, Attributes::of_version(from, &moved).kind);
            let latest = replaced.as_ref().map_or(VersionNumber(0), |version| version.number);
            let live = replaced.as_ref().is_some_and(|version| version.content.is_some());
            let holds = match condition {
                Condition::Always => true,
                Condition::Absent => !live,
                Condition::Version(expected) => latest == expected,
            };
            if !holds {
                return Err(Cause::Conflict { latest, live }.into());
            }
            if kind == Kind::Link && live {
                self.require_spares_its_file(from, to).await?;
            }
            let guards = self.folder_guards(from).await?;
            let (from, to) = (from.into(), to.into());
            let moves = vec![(Move { from, version, content, to, replaces: latest, path_tag: None }, kind)];
            Saved::of(user.move_provided(self.record.id, moves, guards, None).await?)
        };
        self.keel.updating(rename).await
    }

    /// The proof that a version was saved, as the text of a file that `keel certificate check` reads with no network.
    pub async fn certificate(&self, path: &str, version: VersionNumber) -> Result<String> {
        Ok(self.keel.remembering(self.save_proof(path, version)).await?.to_text())
    }

    /// That proof, for a version that a call has shown. It shows nothing new, so it does not wait for the profile.
    pub async fn proof_of(&self, path: &str, version: &Version) -> Result<SaveProof> {
        self.save_proof(path, version.number).await
    }

    async fn save_proof(&self, path: &str, version: VersionNumber) -> Result<SaveProof> {
        Ok(self.keel.user.save_proof(self.present_name(), &self.key(path)?, version).await?)
    }

    /// The proof of all that is in a folder of a snapshot, which anyone can check against a copy of that folder. A snapshot
    /// never changes, so this too shows nothing new.
    pub async fn citation(&self, folder: &str) -> Result<Citation> {
        Ok(self.keel.reader.citation(self.present_name(), &Key::new(self.id(), folder)).await?)
    }

    /// What became of an update of this path whose outcome was [unknown](crate::ErrorKind::OutcomeUnknown). `None`
    /// proves that it has expired, and will never apply.
    pub async fn outcome(&self, path: &str, ticket: Ticket) -> Result<Option<Saved>> {
        let key = self.key(path)?;
        let ask = async {
            match self.keel.user.recall(&key, ticket).await {
                Err(Cause::Expired) => Ok(None),
                Err(unknown @ Cause::Unknown { .. }) => {
                    self.made_by(&key, ticket.request).await?.map(Some).ok_or(unknown.into())
                }
                outcome => Saved::of(outcome?).map(Some),
            }
        };
        self.keel.updating(ask).await
    }

    /// Searches a file's history for the version that this request made. The ring forgets outcomes after some minutes, but
    /// a version names its request for as long as it is kept.
    async fn made_by(&self, key: &Key, request: RequestKey) -> Result<Option<Saved>> {
        let earliest = request.expires - REQUEST_LIFETIME - CLOCK_TOLERANCE;
        let mut before = None;
        loop {
            let page = self.keel.user.history(key, before, PAGE_ITEMS, Recency::NEVER_BACKWARD).await?;
            if let Some(version) = page.value.iter().find(|version| version.request == request.id) {
                return Ok(Some(Saved {
                    version: version.number,
                    certificate: page.certificate.into_inner(),
                }));
            }
            match page.last() {
                Some(oldest) if oldest.time >= earliest => before = Some(oldest.number),
                _ => return Ok(None),
            }
        }
    }

    async fn latest(&self, key: &Key) -> Result<Option<Version>> {
        match self.keel.listed_version(key) {
            None => Ok(self.keel.reader.stat(key, Pick::Latest, self.keel.recency).await?.value),
            listed => Ok(listed),
        }
    }

    /// A small file's bytes come in the same round trip as its version.
    async fn open_pick(&self, path: &str, pick: Pick) -> Result<Reader> {
        let ((user, recency), key) = ((&self.keel.reader, self.keel.recency), self.key(path)?);
        let (version, bytes) =
            self.keel.remembering(self.keel.peek(user, &key, pick, WHOLE, recency)).await?;
        let content = version.as_ref().and_then(|version| version.content);
        let entry = version.and_then(|version| Entry::of_version(path.into(), version));
        match content.zip(entry) {
            Some((_, entry)) if entry.attributes.kind == Kind::Folder => {
                Err(Error::invalid("that is a folder"))
            }
            Some((_, entry)) if self.follows_links && entry.attributes.kind == Kind::Link => match pick {
                Pick::Latest => self.open_behind(path).await,
                Pick::Version(_) => Err(Links::refuse_version(path).into()),
            },
            Some((content, entry)) => Ok(Reader::new(self.keel.clone(), key, content, entry, bytes)),
            None => Err(self.missing(path).await),
        }
    }

    /// This project, for a change at or below this path and the reads on which that rests.
    pub(crate) fn to_change(&self, path: &str) -> Result<Self> {
        if self.is_read_only() {
            return Err(Error::from(Cause::ReadOnly).about(self.address(path)));
        }
        Ok(Self { keel: self.keel.for_one_call(), record: Arc::clone(&self.record), follows_links: false })
    }

    /// See [`keel_client::User::keeping_pairs`].
    pub(crate) fn keeping_pairs<'a>(&self, paths: impl Iterator<Item = &'a str> + Clone) -> Self {
        let mut project = self.clone();
        project.keel.user = project.keel.user.keeping_pairs(paths);
        project
    }

    /// Whether it has lost its name, and was opened as `NAME~ID`.
    fn is_left_behind(&self) -> bool {
        LeftBehind::parse(self.name()).is_some()
    }

    pub(crate) fn require_takes_files(&self) -> Result<()> {
        if self.is_read_only() {
            Err(Cause::ReadOnly.into())
        } else if self.is_left_behind() {
            Err(Error::invalid("a project that was left behind takes no new files; save them in another"))
        } else {
            Ok(())
        }
    }

    pub(crate) fn key(&self, path: &str) -> Result<Key> {
        if !(1..=PATH_BYTES).contains(&path.len()) {
            return Err(Error::invalid("a file's path must have 1 to 1024 bytes"));
        }
        Ok(Key::new(self.record.id, path))
    }

    /// Keel resolves no path, and a download leaves out a file whose path a disk would read in another way.
    fn key_to_save(&self, path: &str) -> Result<Key> {
        self.require_takes_files()?;
        if !is_plain_path(path) {
            return Err(Error::invalid(
                "a new file's path may not begin with a slash, or have //, . or .. in it",
            ));
        }
        self.key(path)
    }

    fn no_file(&self, path: &str) -> Error {
        Error::not_found(format!(
            "there is no file or version {path:?} in the project {:?}",
            self.present_name()
        ))
    }
}
