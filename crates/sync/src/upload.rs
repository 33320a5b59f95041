//! Saves one file, link or folder marker in Keel.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use keel::Saved;
use keel::raw::{Links, save_staged};
use keel_client::{Attributes, Error, Kind, Md5, Pick, Recency, Staged, Timestamp, User};
use keel_proof::limits::PATH_BYTES;
use keel_proof::provided::Guard;
use keel_proof::{Condition, Key, Metadata, ProjectId, Refusal, RequestId, VersionNumber};
use tokio::io::AsyncRead;

use crate::database::{Reading, is_empty_log, is_index, is_part_on_disk};
use crate::entry::{is_at_rest, write_back};
use crate::growing::{Changed, look_again, stage_start};
use crate::turns::{Need, Turn, has_gone};
use crate::{Conflict, Copied, Done, Entry, LocalEntry, Outdated, Remote, State, Stored, on_disk};

pub enum Source {
    /// An entry that was found in a folder. A link is saved as a link.
    Local(LocalEntry),
    /// As `Local`, but a file may grow while it is read. It is saved up to the size that it had at first.
    Growing(LocalEntry),
    /// A path that the user named, so a link is followed. A pipe or a device has no size.
    Typed {
        path: PathBuf,
        size: Option<u64>,
    },
    /// A stream, such as standard input, which is opened when its turn comes.
    Stream(fn() -> Box<dyn AsyncRead + Unpin>),
    Keel(Stored),
}

/// What a source held when it was read.
struct Held {
    staged: Staged,
    state: State,
    /// The listed file as it was just before, unless its bytes were pinned.
    entry: Option<LocalEntry>,
}

impl Source {
    /// `None` for a folder without a marker, which has nothing to save.
    pub fn of_entry(entry: Entry) -> Option<Self> {
        match entry {
            Entry::Local(local) => Some(Self::Local(local)),
            Entry::Keel(file) => Some(Self::Keel(file)),
            Entry::Implied => None,
        }
    }

    /// Whether it is a local database, or is named like the log of one.
    pub fn is_part_of_database(&self) -> bool {
        matches!(self, Self::Local(file) | Self::Growing(file) if is_part_on_disk(file))
    }

    pub fn size(&self) -> u64 {
        match self {
            Self::Local(local) | Self::Growing(local) => local.size(),
            Self::Typed { size, .. } => size.unwrap_or(u64::MAX),
            Self::Stream(_) => u64::MAX,
            Self::Keel(file) => file.content.size,
        }
    }

    /// Reads and stages the whole source, and returns what it held. Nothing is saved yet.
    async fn stage(&self, user: &User, key: &Key, md5: &mut Md5) -> Result<Held> {
        let mut staged = self.stage_as_it_is(user, key, md5).await;
        if let (Err(error), Self::Local(listed) | Self::Growing(listed)) = (&staged, self)
            && (has_gone(error) || error.is::<Changed>())
            && let Some(empty) = as_empty(listed, has_gone(error))
        {
            *md5 = Md5::default();
            staged = Box::pin(Self::Local(empty).stage_as_it_is(user, key, md5)).await;
        }
        let Self::Local(listed @ LocalEntry { is_of_a_moment: true, pinned: None, .. }) = self else {
            return staged;
        };
        match staged {
            Err(error) if has_gone(&error) => Err(Outdated.into()),
            Err(error) if error.is::<Changed>() && !listed.may_be_sent_newer() => Err(Outdated.into()),
            staged => staged,
        }
    }

    async fn stage_as_it_is(&self, user: &User, key: &Key, md5: &mut Md5) -> Result<Held> {
        if let Self::Local(listed) | Self::Growing(listed) = self
            && listed.attributes.kind == Kind::File
        {
            listed.require_no_key(user).await?;
        }
        let (staged, attributes) = match self {
            Self::Local(listed) | Self::Growing(listed) => {
                let is_watched = matches!(self, Self::Growing(_));
                let (staged, read) =
                    if listed.pinned.is_some() || is_watched && listed.attributes.kind == Kind::File {
                        stage_start(user, key, listed, md5).await?
                    } else {
                        stage_local(user, key, listed, is_watched || listed.is_of_a_moment, md5).await?
                    };
                let LocalEntry { attributes, stamp, is_settled, .. } = read;
                let entry = LocalEntry { attributes, stamp, is_settled, pinned: None, ..listed.clone() };
                let state = entry.state(staged.content);
                return Ok(Held { staged, state, entry: listed.pinned.is_none().then_some(entry) });
            }
            Self::Typed { path, .. } => {
                let before = attributes_of(path);
                let staged = match before.modified {
                    Some(_) => stage_whole(user, key, path.clone(), md5).await?.0,
                    None => user.stage_file(key, path, md5).await?,
                };
                ensure!(attributes_of(path) == before, Changed);
                (staged, before)
            }
            Self::Stream(open) => (user.stage(key, md5.watch(open())).await?, Attributes::bare(Kind::File)),
            Self::Keel(file) => {
                if file.attributes().kind == Kind::Link && file.key.project == key.project {
                    let links = Links::new(user, Key::new(key.project, ""), Recency::Fresh);
                    Box::pin(links.require_spares_its_file(&file.key.path, &key.path)).await?;
                }
                let staged = user.stage_copy(&file.key, file.content, key).await?;
                return Ok(Held { staged, state: file.state(), entry: None });
            }
        };
        let state = State::new(attributes, staged.content);
        Ok(Held { staged, state, entry: None })
    }

    /// A copy within Keel keeps its source's labels, and so its source's MD5.
    async fn metadata(&self, user: &User, attributes: Attributes, md5: Md5) -> Metadata {
        match self {
            Self::Keel(file) => file.metadata_of_copy(user),
            _ => attributes.to_labels().into_iter().chain(md5.into_label().await).collect(),
        }
    }
}

/// Saves `source` as the next version of `to`. A file's `labels` are added to those that the source gives it.
pub async fn upload(
    user: &User,
    source: &Source,
    to: &Remote,
    condition: Condition,
    labels: &Metadata,
) -> Result<Copied> {
    let ready = Ready::of(user, source, to, labels, Attributes::bare(Kind::File)).await?;
    let saved = ready.save(user, condition, &Turn::at_once(), |_| async { Ok(()) }).await?;
    Ok(ready.copied(saved))
}

/// What a conflict tells of a name's latest version.
#[derive(Clone, Copy)]
pub(crate) struct Latest {
    pub number: VersionNumber,
    pub is_live: bool,
}

/// A source that has been read and staged.
#[derive(Clone)]
pub(crate) struct Ready {
    to: Remote,
    staged: Staged,
    metadata: Metadata,
    source: State,
    attributes: Attributes,
    /// If it is a database that was read without a log, the endings of those that it might have had.
    absent_logs: Vec<&'static str>,
    /// What must be true of the database's other files when it is saved.
    pub guards: Vec<Guard>,
}

impl Ready {
    /// Reads a source that was listed with no log. What `spared` has takes the place of its own attributes.
    pub async fn of(
        user: &User,
        source: &Source,
        to: &Remote,
        labels: &Metadata,
        spared: Attributes,
    ) -> Result<Self> {
        Self::despite_touches(user, source, to, labels, spared, &[]).await
    }

    /// As [`Self::of`]. See [`Reading::despite_touches`].
    pub async fn despite_touches(
        user: &User,
        source: &Source,
        to: &Remote,
        labels: &Metadata,
        spared: Attributes,
        touched: &[&'static str],
    ) -> Result<Self> {
        let (mut ready, entry) = Self::read(user, source, to, labels, spared).await?;
        if let Some(entry) = entry {
            let mut reading = Reading::new(entry.clone(), Vec::new()).despite_touches(touched);
            reading.add(&entry, &ready);
            ready.absent_logs = Box::pin(reading.require_one_state_if_database(user)).await?;
        }
        Ok(ready)
    }

    /// As [`Self::of`], for a part of a database. The caller checks the [`Reading`] of the whole.
    pub async fn of_part(
        user: &User,
        source: &Source,
        to: &Remote,
        labels: &Metadata,
        spared: Attributes,
    ) -> Result<Self> {
        Ok(Self::read(user, source, to, labels, spared).await?.0)
    }

    async fn read(
        user: &User,
        source: &Source,
        to: &Remote,
        labels: &Metadata,
        spared: Attributes,
    ) -> Result<(Self, Option<LocalEntry>)> {
        let mut md5 = Md5::default();
        let Held { staged, state, entry } = source.stage(user, &to.key(), &mut md5).await?;
        let attributes = Attributes {
            kind: state.attributes.kind,
            mode: spared.mode.or(state.attributes.mode),
            modified: spared.modified.or(state.attributes.modified),
        };
        let mut metadata = source.metadata(user, state.attributes, md5).await;
        metadata.extend(spared.to_labels());
        if state.attributes.kind == Kind::File {
            metadata.extend(labels.clone());
        }
        let to = to.clone();
        Ok((
            Self {
                to,
                staged,
                metadata,
                source: state,
                attributes,
                absent_logs: Vec::new(),
                guards: Vec::new(),
            },
            entry,
        ))
    }

    /// Has its save fail unless each of these paths meets its condition. ⚠ Another writer may otherwise change a part of the
    /// database that this one leaves alone. A path in another ring cannot be guarded.
    pub fn guard(&mut self, user: &User, paths: impl IntoIterator<Item = (String, Condition)>) {
        let key = self.to.key();
        let is_near = |path: &str| {
            path.len() <= PATH_BYTES && user.client().can_follow(&Key::new(key.project, path), &key)
        };
        let near = paths.into_iter().filter(|(path, _)| is_near(path));
        self.guards.extend(near.map(|(path, condition)| Guard::Path(path, condition)));
    }

    /// For what [`Self::of`] has read, and whose destination has been found to have no log.
    pub fn guarded_against_logs(mut self, user: &User) -> Self {
        let logs =
            self.absent_logs.iter().map(|it| (format!("{}{it}", self.to.address.path), Condition::Absent));
        self.guard(user, Vec::from_iter(logs));
        self
    }

    pub async fn empty(user: &User, to: &Remote) -> Result<Self> {
        let nothing = Source::Stream(|| Box::new(tokio::io::empty()));
        Self::of(user, &nothing, to, &Metadata::new(), Attributes::bare(Kind::File)).await
    }

    /// Uploads all that would not travel with the request, and holds it no longer.
    pub async fn stored(self, user: &User) -> Result<Self, Error> {
        let staged = user.store(&self.to.key(), self.staged).await?;
        Ok(Self { staged: staged.without_stored_bytes(), ..self })
    }

    pub fn size(&self) -> u64 {
        self.staged.content.size
    }

    pub fn project(&self) -> ProjectId {
        self.to.project
    }

    pub fn content(&self) -> keel_proof::content::Content {
        self.staged.content
    }

    /// Sends a save whose condition cannot hold, which is how whoever may only add looks at a name. It also brings the ring
    /// any of these bytes that it has lost.
    pub async fn probe(&self, user: &User) -> Result<Latest> {
        let never = Condition::Version(VersionNumber(u64::MAX));
        let update = user.prepare_staged(&self.to.key(), self.staged.clone(), never, Metadata::new()).await?;
        match user.submit(&update).await.map_err(Error::without_ticket)?.saved() {
            Err(Error::Conflict { latest, live }) => Ok(Latest { number: latest, is_live: live }),
            Err(error) => Err(error.into()),
            Ok(_) => anyhow::bail!("the ring made a save whose condition did not hold"),
        }
    }

    /// Saves it in its turn, and calls `note` before each request is sent. `None` is a folder that needs no marker.
    pub async fn save<Noted: Future<Output = Result<(), Error>>>(
        &self,
        user: &User,
        condition: Condition,
        turn: &Turn,
        note: impl Fn(RequestId) -> Noted,
    ) -> Result<Option<Saved>> {
        let key = self.to.key();
        if self.attributes.kind == Kind::Folder && key.path.is_empty() {
            return Ok(None);
        }
        // The pass replaces a marker after its bundle.
        let is_bundled_marker = self.attributes.kind == Kind::Folder && turn.stager().is_some();
        let condition =
            if is_bundled_marker && condition == Condition::Always { Condition::Absent } else { condition };
        let staged = || self.staged.clone().provided(self.guards.clone());
        let send = |condition, labels| turn.save(user, &key, staged(), condition, labels, &note);
        let saved = save_staged(user, &key, self.size(), self.metadata.clone(), condition, send).await;
        match saved {
            Err(error) if matches!(error.as_raw(), Error::Refused(Refusal::Guard)) => {
                // The ring checks the guards first, so it has not said whether the database is there.
                if turn.need == Need::UnlessThere {
                    Box::pin(require_absent(user, &key)).await?;
                }
                Err(Conflict::DatabaseChanged.into())
            }
            saved => Ok(saved?),
        }
    }

    /// Stages it in a publication, which ends unless this is still the `latest` version.
    pub async fn stage(&self, user: &User, stager: &User, latest: VersionNumber, turn: &Turn) -> Result<()> {
        let key = &self.to.key();
        let send = |_, labels| async move {
            let update = stager.prepare_staged(key, self.staged.clone(), Condition::Always, labels).await?;
            stager.submit(&update).await
        };
        let mut labels = self.metadata.clone();
        turn.label(&mut labels);
        save_staged(user, key, self.staged.content.size, labels, Condition::Version(latest), send).await?;
        Ok(())
    }

    pub fn copied(&self, saved: Option<Saved>) -> Copied {
        let version = saved.as_ref().map(|saved| saved.version);
        let destination = State {
            attributes: self.attributes,
            content: self.staged.content,
            stamp: None,
            version,
            stored_in: version.unwrap_or_default().era(),
        };
        let done = match saved {
            Some(saved) => Done::Saved(self.to.address.clone(), saved),
            None => Done::Exists(self.to.address.clone()),
        };
        Copied { done, source: self.source, destination }
    }
}

/// It passes if the user cannot look.
async fn require_absent(user: &User, key: &Key) -> Result<(), Error> {
    let latest = user.before_update().stat(key, Pick::Latest, Recency::Fresh).await;
    match latest.ok().and_then(|latest| latest.value).filter(|version| version.content.is_some()) {
        Some(version) => Err(Error::Conflict { latest: version.number, live: true }),
        None => Ok(()),
    }
}

/// A database's reader makes an empty log and an index, and removes them again. Neither holds any of the database's state, so
/// one that could not be read for that reason goes empty, as it was made.
fn as_empty(listed: &LocalEntry, had_gone: bool) -> Option<LocalEntry> {
    let is_empty_now = || LocalEntry::at(&listed.path).is_ok_and(|now| now.is_none_or(|it| it.size() == 0));
    let holds_nothing = is_empty_log(listed) && (had_gone || is_empty_now()) || is_index(listed);
    holds_nothing.then(|| LocalEntry { pinned: Some([].into()), is_settled: false, ..listed.clone() })
}

/// Stages a local entry. The listing may be hours old, so the file is examined again before it is read. It is
/// examined once more afterwards, to confirm that the bytes match the attributes, and were not read through a link
/// that took the file's place.
async fn stage_local(
    user: &User,
    key: &Key,
    listed: &LocalEntry,
    keeps_order: bool,
    md5: &mut Md5,
) -> Result<(Staged, LocalEntry)> {
    let look = || look_again(listed);
    let (entry, staged) = match listed.attributes.kind {
        Kind::Folder => (listed.clone(), user.stage(key, tokio::io::empty()).await?),
        kind => {
            let mut before = look().await?;
            // ⚠ A later state may tell of files that the listing lacks.
            let is_as_listed = before.stamp.is_like(listed.stamp);
            ensure!(is_as_listed || !keeps_order || listed.may_be_sent_newer(), Changed);
            let staged = match kind {
                Kind::Link => user.stage(key, md5.watch(&before.read_link()?[..])).await?,
                _ => {
                    let (staged, was_at_rest) = stage_whole(user, key, before.path.to_path(), md5).await?;
                    before.is_settled &= was_at_rest;
                    staged
                }
            };
            ensure!(look().await?.stamp == before.stamp, Changed);
            (before, staged)
        }
    };
    Ok((staged, entry))
}

/// Stages a regular file, and returns whether it was [at rest](is_at_rest). One that was not is read a second time, and
/// must be the same.
async fn stage_whole(user: &User, key: &Key, path: PathBuf, md5: &mut Md5) -> Result<(Staged, bool)> {
    let was_at_rest = is_at_rest(path.clone()).await?;
    write_back(path.clone()).await?;
    let staged = user.stage_file(key, &path, md5).await?;
    if !was_at_rest {
        let (user, project) = (user.clone(), key.project);
        let again = on_disk(move || Ok(user.contents_of(project, fs::File::open(path)?)?)).await?;
        ensure!(again.contains(&staged.content), Changed);
    }
    Ok((staged, was_at_rest))
}

/// The attributes of a regular file. A pipe or a device has none.
fn attributes_of(path: &Path) -> Attributes {
    match fs::metadata(path) {
        Ok(file) if file.is_file() => {
            let modified = Timestamp { seconds: file.mtime(), nanos: file.mtime_nsec() as u32 };
            Attributes::new(Kind::File, file.mode(), modified)
        }
        _ => Attributes::bare(Kind::File),
    }
}
