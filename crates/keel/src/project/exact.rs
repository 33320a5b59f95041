//! Calls for a program that keeps its own record of the versions that it has seen, as a mount does.
//!
//! They name a version or its content, so they need no fresh read to find it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
pub use keel_client::{Error as Cause, MOUNT_LABEL};
use keel_client::{Feed, Kind, Lister, Pick, Recency, Staged, Survivors, User, guards_fit, origin_of};
use keel_proof::content::CHUNK_BYTES;
pub use keel_proof::content::{CONTENT_BYTES, Content};
pub use keel_proof::lease;
use keel_proof::lease::{Holder, LeaseChange, LeaseKind};
pub use keel_proof::provided::Guard;
use keel_proof::{Condition, Hash, Key, Metadata, Move, Op, Right, Version, VersionNumber};
pub use keel_proof::{Refusal, RequestKey, Ruleset};
use parking_lot::Mutex;
use tokio::io::AsyncRead;

use crate::{Entry, Error, Project, Reader, Result};

/// How many parts of a file are uploaded at a time, and how many requests of a move are sent at a time.
const AT_ONCE: usize = 16;
/// How far back a copy looks for its source, which may have been overwritten meanwhile.
const RECENT_VERSIONS: u32 = 64;

/// See the [module](self).
pub struct Exact {
    project: Project,
    /// The first path of each ring in the last round, so that the next asks them all at once.
    rings: Mutex<BTreeSet<String>>,
    feed: Mutex<Option<Feed>>,
    survivors: Survivors,
}

/// The result of [`Exact::round`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Round {
    /// If two rounds have the same mark, no file in the folder changed between them.
    pub mark: [u8; 32],
    /// The bytes that count against the quota in the folder's rings.
    pub used_bytes: u64,
    /// The project's quota.
    pub quota: Option<u64>,
    /// Whether the project keeps no old versions, even for a snapshot, so that a move frees as much as it takes.
    pub drops_old_versions: bool,
    /// Whether it keeps none for more than a day.
    pub forgets_soon: bool,
    /// Whether any of the folder's rings has been through a recovery.
    pub is_recovered: bool,
    /// Whether the folder has more than one ring.
    pub spans_rings: bool,
    /// The time by the clock of the folder's last ring, in seconds since 1970.
    pub seconds: i64,
}

/// A save or a delete that [`Exact::changes`] has found.
#[derive(Clone, Debug)]
pub struct News {
    /// The path that has changed.
    pub path: String,
    /// Its latest version.
    pub number: VersionNumber,
    /// Whether that is not a delete.
    pub is_live: bool,
}

/// Content that is ready for [`Exact::commit`].
#[derive(Clone)]
pub struct Upload {
    staged: Staged,
    labels: Metadata,
}

/// An update's part in a run that applies in one order, though all of it is sent at once.
pub struct Turn<OnSent> {
    /// Unless this request has applied, the update fails with [`Refusal::Early`]. See [`Exact::can_follow`].
    pub after: Option<RequestKey>,
    /// Is given the update's own request once that has left, so that the next can.
    pub on_sent: OnSent,
}

/// A part of a file for [`Exact::splice`].
pub enum Part<Source> {
    /// A range of the earlier content.
    Kept(Range<u64>),
    /// New bytes, of which there must be more than 1 MiB.
    New(Source),
}

/// One file, link or folder's marker for [`Exact::rename`].
#[derive(Clone, Debug)]
pub struct Renaming {
    /// The present path.
    pub from: String,
    /// The version that must be the latest there.
    pub version: VersionNumber,
    /// That version's content.
    pub content: Content,
    /// That version's kind.
    pub kind: Kind,
    /// The new path.
    pub to: String,
    /// The version that must be the latest there, or `None` if there must be no file.
    pub replaces: Option<VersionNumber>,
}

impl Exact {
    /// These calls, for one project.
    pub fn new(mut project: Project) -> Self {
        // A program has been told long ago that its file is written, so a refusal could only strand that.
        project.keel.user = project.keel.user.with_any_names();
        Self { project, rings: Mutex::default(), feed: Mutex::default(), survivors: Survivors::default() }
    }

    /// The same calls, whose moves and guards do not count this holder's leases against the user.
    pub fn as_holder(mut self, holder: Holder) -> Self {
        self.project.keel.user = self.project.keel.user.as_holder(holder);
        self
    }

    /// Takes, renews or ends a lease. Every later read of its ring has all the saves that came before that.
    pub async fn change_lease(&self, change: LeaseChange) -> Result<()> {
        let keel = &self.project.keel;
        keel.updating(async { Ok(keel.user.change_lease(self.project.record.id, change).await?) }).await
    }

    /// The strongest lease of this path that is not this user's by that holder, as the nearest server has it.
    pub async fn others_lease(&self, path: &str, own: Option<Holder>) -> Result<Option<LeaseKind>> {
        let user = &self.project.keel.user;
        let leases = user.leases(&self.project.key(path)?, Recency::NEVER_BACKWARD).await?;
        let other = leases.into_iter().find(|it| it.author != user.key() || Some(it.holder) != own);
        Ok(other.map(|lease| lease.kind))
    }

    /// Whether a save of this path can have the guard that no other holder's lease covers it.
    pub fn can_save_unleased(&self, path: &str) -> bool {
        let rules =
            self.project.keel.user.client().least_rules_below(&Key::new(self.project.record.id, path));
        rules.is_ok_and(|rules| rules >= Ruleset::V4)
    }

    /// Whether one ring holds all of this folder, as far as is known here.
    pub fn is_in_one_ring(&self, folder: &str) -> bool {
        let last = format!("{folder}{}", String::from(char::MAX).repeat(keel_proof::limits::PATH_BYTES / 4));
        self.share_a_ring(folder, &last)
    }

    /// The cluster's level, as far as this client knows.
    pub fn level(&self) -> Ruleset {
        self.project.keel.user.client().directory().level()
    }

    /// Differs for any other cluster, project or user, even if the project has the same name.
    pub fn identity(&self) -> [u8; 32] {
        let user = &self.project.keel.user;
        Hash::of("keel/identity/1", &(user.client().directory().cluster, self.project.record.id, user.key()))
            .0
    }

    /// What is directly in a folder, or `None` if that is more than `most` entries, of which no more are read. A folder
    /// that does not exist is empty.
    pub async fn list(&self, folder: &str, most: usize) -> Result<Option<Vec<Entry>>> {
        let (keel, prefix) = (&self.project.keel, Key::new(self.project.record.id, folder));
        let list = async {
            let (mut lister, mut entries) = (Lister::new(&keel.reader, prefix, "", keel.recency), Vec::new());
            lister.delimiter = Some("/");
            while let Some(items) = lister.next_of((most - entries.len()).saturating_add(2)).await? {
                entries.extend(items.into_iter().filter_map(Entry::of_listed).filter(|it| it.path != folder));
                if entries.len() > most {
                    return Ok(None);
                }
            }
            Ok(Some(entries))
        };
        keel.remembering(list).await
    }

    /// Whether the user has the right to write in the whole project, as no guest has.
    pub async fn may_write_anywhere(&self) -> Result<bool> {
        let right = self.project.keel.user.right(self.project.record.id, Recency::NEVER_BACKWARD).await?;
        Ok(right.ok_or(Cause::Denied)? >= Right::Write)
    }

    /// Whether the user has the right to write in this folder, or in one below it.
    pub async fn may_write(&self, folder: &str) -> Result<bool> {
        let (user, id) = (&self.project.keel.user, self.project.record.id);
        if self.may_write_anywhere().await? {
            return Ok(true);
        }
        let grants = user.own_grants(&Key::new(id, folder), Recency::NEVER_BACKWARD).await?;
        let mut to_write = grants.iter().filter(|grant| grant.right == Right::Write);
        Ok(to_write.any(|grant| grant.covers(folder) || grant.folder.starts_with(folder)))
    }

    /// The indexes of those entries whose bytes a recovery has lost. Only a writer with a quorum finds any.
    pub async fn lost_among(&self, entries: &[Entry]) -> Vec<usize> {
        let (keel, mut doubted) = (&self.project.keel, Vec::new());
        for (index, entry) in entries.iter().enumerate() {
            let key = Key::new(self.project.record.id, &entry.path);
            let version = entry.version.as_ref().filter(|version| keel.user.doubts(&key, version));
            doubted.extend(version.map(|version| (index, key, version.clone())));
        }
        Box::pin(self.survivors.lost_among(&keel.user, keel.recency, doubted)).await
    }

    /// Whether this user chose the version's bytes, and did not just copy, move or restore them.
    pub fn is_own(&self, version: &Version) -> bool {
        origin_of(version) == Some(self.project.keel.user.key())
    }

    /// Makes a fresh read of each ring that holds a part of this folder. Every later read then has all the saves that
    /// ended before this call. With [`Freshness::Within`](crate::Freshness::Within), it is only that fresh.
    pub async fn round(&self, folder: &str) -> Result<Round> {
        let (keel, id) = (&self.project.keel, self.project.record.id);
        let ask = |path: String| async move {
            let ledger = keel.user.ledger_at(&Key::new(id, &path), keel.recency).await?;
            Ok::<_, Error>((path, ledger))
        };
        let round = async {
            let mut known = self.rings.lock().clone();
            known.insert(folder.into());
            let mut answers = try_join_all(known.into_iter().map(ask)).await?;
            let (mut next, mut rings, mut round) =
                (Some(folder.to_owned()), BTreeSet::new(), Round::default());
            while let Some(path) = next {
                let (path, ledger) = match answers.iter().position(|(asked, _)| *asked == path) {
                    Some(index) => answers.swap_remove(index),
                    None => ask(path).await?,
                };
                let header = &ledger.certificate.header;
                let state =
                    (round.mark, header.ring, header.epoch, header.era, header.updates, &ledger.value);
                round.mark = Hash::of("keel/round/1", &state).0;
                round.used_bytes = round.used_bytes.saturating_add(ledger.bytes());
                round.seconds = crate::Timestamp::from(header.time).seconds;
                round.quota = ledger.limit();
                let keeps_none = ledger.settings.keep_versions == Some(0);
                round.drops_old_versions = keeps_none && ledger.snapshots.count == 0;
                round.forgets_soon = keeps_none || matches!(ledger.settings.keep_seconds, Some(..=86_400));
                round.is_recovered |= header.era != Default::default();
                let end = &header.range.end;
                next = (end.project == id && end.path.starts_with(folder)).then(|| end.path.clone());
                rings.insert(path);
            }
            round.spans_rings = rings.len() > 1;
            *self.rings.lock() = rings;
            Ok(round)
        };
        keel.remembering(round).await
    }

    /// A number that rises whenever any program of this profile has seen a newer state. Nothing is sent. Every later read
    /// is at least as new as that state.
    pub fn seen(&self) -> Result<u64> {
        Ok(self.project.keel.seen()?)
    }

    /// The paths in this folder that were saved or deleted since the last call, up to the newest state that has been read.
    /// `None` means that any may have been: at the first call, past `most` paths, and after a recovery or an error.
    pub async fn changes(&self, folder: &str, most: usize) -> Option<Vec<News>> {
        // A feed begins with a fresh read, which a site that is cut off cannot make.
        if self.project.is_read_only() || self.project.keel.recency != Recency::Fresh {
            return None;
        }
        let (earlier, mut paths) = (self.feed.lock().take(), Vec::new());
        if let Some(mut feed) = earlier {
            feed.begin_round(false);
            while paths.len() <= most {
                match feed.next().await {
                    Ok(Some(page)) if page.reset.is_none() => {
                        paths.extend(page.versions.into_iter().map(|(path, version)| News {
                            path,
                            number: version.number,
                            is_live: version.content.is_some(),
                        }))
                    }
                    Ok(None) => {
                        *self.feed.lock() = Some(feed);
                        return Some(paths);
                    }
                    _ => break,
                }
            }
        }
        let feed = Feed::from_now(&self.project.keel.user, Key::new(self.project.record.id, folder)).await;
        *self.feed.lock() = feed.ok();
        None
    }

    /// The number of a path's latest version as the nearest server has it, and whether that is not a delete. It is 0 if
    /// there never was such a file.
    pub async fn latest(&self, path: &str) -> Result<(VersionNumber, bool)> {
        let (user, key) = (&self.project.keel.user, self.project.key(path)?);
        let latest = user.stat_stored(&key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value;
        Ok(latest.map_or((VersionNumber(0), false), |version| (version.number, version.content.is_some())))
    }

    /// That version itself, which may be a delete.
    pub async fn latest_version(&self, path: &str) -> Result<Option<Version>> {
        let (user, key) = (&self.project.keel.user, self.project.key(path)?);
        Ok(user.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value)
    }

    /// A reader of content that this path has or had. Nothing is sent. Its entry has no version.
    pub fn reader(&self, path: &str, content: Content) -> Reader {
        self.project.keel.open(Key::new(self.project.record.id, path), content)
    }

    /// Uploads all of `source` for this path.
    pub async fn upload(&self, path: &str, source: impl AsyncRead + Unpin) -> Result<Upload> {
        let (staged, labels) = self.project.keel.stage(&self.project.key(path)?, source).await?;
        Ok(Upload { staged, labels })
    }

    /// Prepares the content of `from` to be saved at `to`. It keeps the labels that it has lately had at `from`.
    pub async fn reuse(&self, from: &str, content: Content, to: &str) -> Result<Upload> {
        let (user, from, to) = (&self.project.keel.user, self.project.key(from)?, self.project.key(to)?);
        let recent = async {
            Ok(match from == to {
                true => Vec::from_iter(user.stat(&to, Pick::Latest, Recency::NEVER_BACKWARD).await?.value),
                false => user.history(&from, None, RECENT_VERSIONS, Recency::NEVER_BACKWARD).await?.value,
            })
        };
        let (staged, recent) = tokio::try_join!(user.stage_copy(&from, content, &to), recent)?;
        let same = recent.into_iter().find(|version| version.content == Some(content));
        let origin = same.as_ref().and_then(origin_of);
        let mut labels = same.map(|version| version.metadata).unwrap_or_default();
        user.label_copy(origin, content.size, &mut labels);
        Ok(Upload { staged, labels })
    }

    /// Prepares a file to be saved at its new path with all its labels, in any ring.
    pub async fn copy(&self, file: &Renaming) -> Result<Upload> {
        let (user, from, to) =
            (&self.project.keel.user, self.project.key(&file.from)?, self.project.key(&file.to)?);
        let version = self.latest_version(&file.from).await?;
        let (latest, live) =
            version.as_ref().map_or((VersionNumber(0), false), |it| (it.number, it.content.is_some()));
        let version =
            version.filter(|it| it.number == file.version).ok_or(Cause::Conflict { latest, live })?;
        let (origin, mut labels) = (origin_of(&version), version.metadata);
        user.label_copy(origin, file.content.size, &mut labels);
        Ok(Upload { staged: user.stage_copy(&from, file.content, &to).await?, labels })
    }

    /// Joins ranges of the content of `from` with new bytes, and uploads only those.
    pub async fn splice(
        &self,
        from: &str,
        content: Content,
        parts: Vec<Part<impl AsyncRead + Unpin>>,
        to: &str,
    ) -> Result<Upload> {
        let (user, from, to) = (&self.project.keel.user, &self.project.key(from)?, self.project.key(to)?);
        let stage = |part| async move {
            match part {
                Part::Kept(range) => Ok((content, range)),
                Part::New(source) => match user.stage(from, source).await?.content {
                    // Smaller content is sent only with a save of its own.
                    new if new.size > CHUNK_BYTES => Ok((new, 0..new.size)),
                    _ => Err(Error::invalid("a new part must have more than 1 MiB")),
                },
            }
        };
        let staging = Vec::from_iter(parts.into_iter().map(stage));
        let ranges: Vec<_> = stream::iter(staging).buffered(AT_ONCE).try_collect().await?;
        Ok(Upload { staged: user.stage_changed(from, &ranges, &to).await?, labels: Metadata::new() })
    }

    /// Saves an upload with these further labels, if `replaces` is the path's latest version.
    pub async fn commit(
        &self,
        path: &str,
        upload: Upload,
        replaces: VersionNumber,
        more_labels: Metadata,
    ) -> Result<(VersionNumber, Content)> {
        self.commit_in_turn(path, upload, replaces, more_labels, Turn { after: None, on_sent: drop }).await
    }

    /// Uploads what a commit would first have to, so that the next in its run cannot overtake it.
    pub async fn store(&self, path: &str, Upload { staged, labels }: Upload) -> Result<Upload> {
        Ok(Upload { staged: self.project.keel.user.store(&self.project.key(path)?, staged).await?, labels })
    }

    /// Whether an update of `later` can name one of `earlier` in its [`Turn`]. If not, it must wait for that one's answer.
    pub fn can_follow(&self, earlier: &str, later: &str) -> bool {
        let [earlier, later] = [earlier, later].map(|path| Key::new(self.project.record.id, path));
        self.project.keel.user.client().can_follow(&earlier, &later)
    }

    /// As [`Self::commit`], for an upload that is [stored](Self::store).
    pub async fn commit_in_turn(
        &self,
        path: &str,
        Upload { staged, mut labels }: Upload,
        replaces: VersionNumber,
        more_labels: Metadata,
        Turn { after, on_sent }: Turn<impl FnOnce(RequestKey)>,
    ) -> Result<(VersionNumber, Content)> {
        let (user, key, content) = (&self.project.keel.user, self.project.key(path)?, staged.content);
        labels.extend(more_labels);
        let save = async {
            let update =
                user.prepare_staged(&key, staged.after(after), Condition::Version(replaces), labels).await?;
            let outcome = user.submit_ahead(&update, || on_sent(update.request_key())).await?;
            Ok((outcome.saved()?, content))
        };
        self.project.keel.updating(save).await
    }

    /// Deletes a file, if this is its latest version and the guards hold.
    pub async fn remove_in_turn(
        &self,
        path: &str,
        version: VersionNumber,
        guards: Vec<Guard>,
        Turn { after, on_sent }: Turn<impl FnOnce(RequestKey)>,
    ) -> Result<()> {
        let (user, key) = (&self.project.keel.user, self.project.key(path)?);
        let remove = async {
            let update = user.prepare(
                key,
                Op::Delete { condition: Condition::Version(version) }.after(after).provided(guards),
            )?;
            user.submit_ahead(&update, || on_sent(update.request_key())).await?.saved()?;
            Ok(())
        };
        self.project.keel.updating(remove).await
    }

    /// Whether one ring holds both paths, as far as is known here.
    pub fn share_a_ring(&self, one: &str, other: &str) -> bool {
        let [one, other] = [one, other].map(|path| Key::new(self.project.record.id, path));
        self.project.keel.share_a_ring(&one, &other)
    }

    /// How many of these files, from the first on, one request of [`Self::rename`] moves.
    pub fn moved_together(&self, files: &[Renaming]) -> Result<usize> {
        let as_move = |index: &usize| files[*index].to_move(VersionNumber(0));
        let steps = self.project.keel.steps(self.project.record.id, 0..files.len(), as_move)?;
        let first = steps.into_iter().find(|step| step.contains(&0)).unwrap_or_default();
        Ok((0..).take_while(|index| first.contains(index)).count())
    }

    /// Moves files, and returns each one's new version. Each request moves up to 256 of one ring, or none of them. So
    /// after an error some may have moved, unless there was only one. None moves unless the first does. Each has the guards.
    pub async fn rename(&self, files: &[Renaming], guards: &[Guard]) -> Result<Vec<VersionNumber>> {
        let (keel, as_move) = (&self.project.keel, |index: &usize| files[*index].to_move(VersionNumber(0)));
        let mut steps = keel.steps(self.project.record.id, 0..files.len(), as_move)?;
        steps.sort_by_key(|step| !step.contains(&0));
        let request = |step: &Vec<usize>| {
            let files = step.iter().map(|index| &files[*index]).collect();
            keel.updating(self.rename_together(&keel.user, files, guards.into(), None))
        };
        let mut requests = Vec::from_iter(steps.iter().map(request)).into_iter();
        let Some(first) = requests.next() else { return Ok(Vec::new()) };
        let mut results = vec![Ok(first.await?)];
        results.extend(stream::iter(requests).buffered(AT_ONCE).collect::<Vec<_>>().await);
        let versions = results.into_iter().collect::<Result<Vec<_>>>()?.concat();
        Ok(BTreeMap::from_iter(steps.concat().into_iter().zip(versions)).into_values().collect())
    }

    /// Whether an update of this path can have these guards, as far as is known here.
    pub fn can_guard(&self, path: &str, guards: &[Guard]) -> bool {
        guards_fit(guards) && guards.iter().all(|guard| self.share_a_ring(path, guard.path()))
    }

    /// Moves files that [fit in one request](Self::moved_together). It is a conflict unless the guards hold, and no file
    /// gets a folder's name. `after` is as in a [`Turn`].
    pub async fn rename_provided(
        &self,
        files: &[Renaming],
        guards: Vec<Guard>,
        after: Option<RequestKey>,
    ) -> Result<Vec<VersionNumber>> {
        let user = self.project.keel.user.clone().keeping_a_tree();
        self.project.keel.updating(self.rename_together(&user, files.iter().collect(), guards, after)).await
    }

    async fn rename_together(
        &self,
        user: &User,
        files: Vec<&Renaming>,
        guards: Vec<Guard>,
        after: Option<RequestKey>,
    ) -> Result<Vec<VersionNumber>> {
        let moves = try_join_all(files.into_iter().map(|file| self.prepare_move(file))).await?;
        let replaced = Vec::from_iter(moves.iter().map(|(next, _)| next.replaces));
        let outcome = user.move_provided(self.project.record.id, moves, guards, after).await?;
        outcome.saved()?;
        let era = outcome.certificate.header.era;
        Ok(Vec::from_iter(
            replaced.iter().map(|old| old.next_in(era).expect("the ring has made that version")),
        ))
    }

    async fn prepare_move(&self, file: &Renaming) -> Result<(Move, Kind)> {
        let replaces = match file.replaces {
            Some(version) => version,
            None => match self.latest(&file.to).await? {
                (latest, false) => latest,
                (latest, live) => return Err(Cause::Conflict { latest, live }.into()),
            },
        };
        Ok((file.to_move(replaces), file.kind))
    }
}

impl Upload {
    /// The same upload, whose commit has these guards.
    pub fn provided(self, guards: Vec<Guard>) -> Self {
        Self { staged: self.staged.provided(guards), ..self }
    }

    /// The content that its save will have.
    pub fn content(&self) -> Content {
        self.staged.content
    }
}

impl Renaming {
    fn to_move(&self, replaces: VersionNumber) -> Move {
        let Self { from, version, content, to, .. } = self.clone();
        Move { from, version, content, to, replaces, path_tag: None }
    }
}
