//! Decides what a sync may do with one name.
//!
//! Any change at the source is carried over, even one back to older bytes. A change at the destination is a conflict.
//! So a sync that is not forced replaces or deletes only bytes that a sync has seen on both sides.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_client::{Attributes, Kind, Pick, Recency, User};
use keel_proof::content::Content;
use keel_proof::{Era, Key, VersionNumber};
use tokio::sync::OnceCell;

use super::Options;
use super::record::{Agreed, Record, fetch_of};
use crate::local::Disks;
use crate::stored::{keeps_long_enough, known_versions};
use crate::{Conflict, Entry, Lack, Remote, State, Stored};

/// The permission bits that a running or killed download may have added to a folder.
const OWNER_ALL: u32 = 0o700;

/// How many of a file's versions are read at once, in search of one.
const HISTORY_PAGE: u32 = 64;

/// How far this machine's clock may be ahead of a ring that takes its requests.
const CLOCKS_APART: Duration = Duration::from_secs(600);

pub enum Action {
    /// The two sides agree.
    Keep(Box<Agreed>),
    /// Both sides have these bytes, but the destination lacks the source's permissions or time.
    SetAttributes(Content),
    /// With the content that is replaced, if that is what the last sync left.
    Copy(Option<Content>),
}

pub struct Judge<'a> {
    pub user: &'a User,
    pub options: &'a Options,
    pub record: &'a Record,
    /// The sides that are in Keel. If the other side is local, the record names that project's content.
    pub source: Option<&'a Remote>,
    pub destination: Option<&'a Remote>,
    /// Whether a name that has gone from the destination may have been deleted on purpose. A local file that is missing
    /// holds no work, and is fetched again.
    pub respects_deletes: bool,
    /// The spellings under which the record may know some names.
    pub respelt: BTreeMap<String, String>,
    /// Where the source is, if it is local.
    pub disks: Disks,
    pub is_watched: bool,
    pub keeps_history: OnceCell<bool>,
}

impl Judge<'_> {
    /// Decides on a name that the source has. An error is a [`Conflict`], or a failure to compare.
    pub async fn update(&self, name: &str, source: &mut Entry, old: Option<&mut Entry>) -> Result<Action> {
        let last = self.last_done(name, old.as_deref()).await?;
        let Some(old) = old else {
            if let Some((folder, last)) = self.destination.filter(|_| self.respects_deletes).zip(last) {
                ensure!(
                    self.options.force || !self.was_deleted(folder, name, &last.destination).await?,
                    Conflict::Deleted
                );
            }
            return Ok(Action::Copy(None));
        };
        let shared = match last {
            Some(last)
                if source.looks_like(&last.source)
                    && old.looks_like(&last.destination)
                    && self.is_still_kept(source, &last.source).await?
                    && self.is_still_kept(old, &last.destination).await? =>
            {
                Some(if source.stored().is_some() { last.source.content } else { last.destination.content })
            }
            _ => {
                tokio::try_join!(source.look_for_writer(), old.look_for_writer())?;
                source.shared_content(old, self.user).await?
            }
        };
        if let Some(mut agreed) = shared.and_then(|content| agreement(source, old, content, last)) {
            let Some(era) = self.era_with_bytes(old, last).await? else { return Ok(Action::Copy(None)) };
            agreed.destination.stored_in = era;
            return Ok(Action::Keep(agreed.into()));
        }
        let is_only_a_folders_time = old.is_folder() && !source.attributes().mode_differs(old.attributes());
        if let Some((file, last)) =
            source.stored().zip(last).filter(|_| !self.options.force && !is_only_a_folders_time)
        {
            ensure!(
                self.goes_on_from(&file.key, file.number, &last.source).await?
                    || self.was_only_later(name, &last.source).await?,
                Conflict::Dropped
            );
        }
        // Two containers may share a profile, and have different folders at one path.
        let may_be_anothers = !old.is_folder() && !self.options.yes && self.was_elsewhere(name);
        self.protect(may_be_anothers, Conflict::OtherDisk)?;
        let undoes_chmod = last.is_some_and(|last| has_other_mode(old, &last.destination));
        self.protect(undoes_chmod && source.attributes().mode_differs(old.attributes()), Conflict::Changed)?;
        if let Some((source, old)) = source.stored().zip(old.stored()) {
            self.protect_labels(source, old, last).await?;
        }
        if let Some(content) = shared {
            self.protect(last.is_none() && has_newer_mode(old, source), Conflict::Unseen)?;
            let era = self.era_with_bytes(old, last).await?;
            return Ok(era.map_or(Action::Copy(None), |_| Action::SetAttributes(content)));
        }
        if self.only_extends(source, old, last).await? {
            return Ok(Action::Copy(None));
        }
        self.protect(last.is_none(), Conflict::Unseen)?;
        let left = self.content_if_as_left(name, old, last).await?;
        let was_dropped = last.is_some_and(|last| is_from_before(old, &last.destination));
        self.protect(left.is_none() && !was_dropped, Conflict::Changed)?;
        self.require_history(old).await?;
        Ok(Action::Copy(left))
    }

    /// The source's attributes, but for those of a local file that are as the last sync left them. A download may have
    /// been unable to set those, so they stand for what Keel had then.
    pub fn attributes_to_send(&self, name: &str, source: &Entry, action: &Action) -> Attributes {
        let mut wanted = source.attributes();
        let (Entry::Local(_), Some(last)) = (source, self.last(name)) else { return wanted };
        let Agreed { source: State { attributes: here, .. }, destination: State { attributes: there, .. } } =
            last;
        if wanted.kind == there.kind && wanted.mode == here.mode {
            wanted.mode = there.mode.or(wanted.mode);
        }
        if matches!(action, Action::SetAttributes(_)) && wanted.modified == here.modified {
            wanted.modified = there.modified.or(wanted.modified);
        }
        wanted
    }

    /// Whether the source is local, and the last sync found this name in another mount.
    pub fn was_elsewhere(&self, name: &str) -> bool {
        self.source.is_none() && self.record.disk(name).is_some_and(|disk| !self.disks.is_at(name, disk))
    }

    /// Refuses to replace a label that someone has set at the destination.
    async fn protect_labels(&self, source: &Stored, old: &Stored, last: Option<Agreed>) -> Result<()> {
        let (wanted, found) = (source.labels(), old.labels());
        if wanted == found {
            return Ok(());
        }
        let loses_any = found.iter().any(|(name, value)| wanted.get(name) != Some(value));
        // Earlier releases recorded two versions as agreed whatever their labels were.
        let now = (Some(source.number), Some(old.number));
        let last = last.filter(|last| (last.source.version, last.destination.version) != now);
        let Some(number) = last.and_then(|last| last.destination.version) else {
            return self.protect(loses_any, Conflict::Unseen);
        };
        self.protect_labels_since(number, old, loses_any).await
    }

    /// Refuses if the labels are not those of the version that the last sync `left`. Once that has expired, refuses if
    /// the change `loses_any`.
    async fn protect_labels_since(&self, left: VersionNumber, old: &Stored, loses_any: bool) -> Result<()> {
        if left >= old.number {
            return Ok(());
        }
        let left = old.earlier(self.user, left).await?;
        self.protect(left.map_or(loses_any, |left| left.labels() != old.labels()), Conflict::Changed)
    }

    /// Whether a watched file begins with all of a version in Keel that is longer than the recorded one. That is a save
    /// of the growing file that a power cut has made the sync forget, and to replace it loses no byte.
    async fn only_extends(&self, source: &Entry, old: &Entry, last: Option<Agreed>) -> Result<bool> {
        let (Entry::Local(local), Entry::Keel(file)) = (source, old) else { return Ok(false) };
        let recorded = last.map(|last| last.destination.content.size);
        Ok(self.is_watched
            && [source, old].iter().all(|entry| entry.attributes().kind == Kind::File)
            && Some(old.size()) > recorded
            && old.size() < source.size()
            && self.user.begins_file(&file.key, file.content, &local.path.to_path()).await?)
    }

    /// Whether a name that only the destination has may be deleted. Returns its content, if that is what the last sync
    /// left.
    pub async fn check_delete(&self, name: &str, stray: &Entry) -> Result<Option<Content>> {
        let last = self.last_done(name, Some(stray)).await?;
        self.protect(last.is_none(), Conflict::Added)?;
        let left = self.content_if_as_left(name, stray, last).await?;
        let has_other_mode = last.is_some_and(|last| has_other_mode(stray, &last.destination));
        self.protect(left.is_none() || has_other_mode, Conflict::Changed)?;
        if let Some((file, number)) =
            stray.stored().zip(self.source.and(last).and_then(|last| last.destination.version))
        {
            self.protect_labels_since(number, file, !file.labels().is_empty()).await?;
        }
        // ⚠ A delete is a version, and the latest never expires. So a file with no such version was never deleted.
        if let Some((folder, last)) =
            self.source.zip(last).filter(|_| !self.options.force && !stray.is_folder())
        {
            let key = folder.join(name).key();
            let latest = self.latest_number(&key).await?;
            ensure!(
                (folder.address.is_earlier() || latest > last.source.version)
                    && self.goes_on_from(&key, latest.unwrap_or_default(), &last.source).await?,
                Conflict::Dropped
            );
        }
        self.require_history(stray).await?;
        Ok(left)
    }

    /// Whether the destination's project keeps a replaced version for long enough, or the user has given that up.
    pub async fn may_replace_in_keel(&self) -> Result<bool> {
        let Some(folder) = self.destination.filter(|_| !self.options.discard) else { return Ok(true) };
        let read = async || {
            let settings =
                self.user.ledger_at(&folder.join("").key(), Recency::NEVER_BACKWARD).await?.value.settings;
            anyhow::Ok(keeps_long_enough(&settings, 1, Duration::ZERO))
        };
        self.keeps_history.get_or_try_init(read).await.copied()
    }

    /// ⚠ Refuses to replace or delete bytes in Keel that would not stay in the history. Force does not override this.
    async fn require_history(&self, old: &Entry) -> Result<()> {
        ensure!(old.size() == 0 || self.may_replace_in_keel().await?, Conflict::NoHistory);
        Ok(())
    }

    /// What the record would say, had it got the answer to each request that a sync has sent for this name.
    async fn last_done(&self, name: &str, at_destination: Option<&Entry>) -> Result<Option<Agreed>> {
        let last = self.last(name);
        if let Some(local @ Entry::Local(_)) = at_destination {
            return Ok(Box::pin(self.last_fetched(name, local, last)).await?.or(last));
        }
        let Some((to, sent)) = self.destination.zip(self.record.sent.since(name)) else { return Ok(last) };
        let saved = |destination: State| Agreed {
            source: State::new(destination.attributes, destination.content),
            destination,
        };
        if let Some(file) =
            at_destination.and_then(Entry::stored).filter(|it| self.record.sent.has(name, it.request))
        {
            return Ok(Some(saved(file.state())));
        }
        let (to, recorded) =
            (to.join(name), last.and_then(|last| last.destination.version).unwrap_or_default());
        let (mut latest, mut before, mut found) = (None, None, 0);
        loop {
            let mut page =
                self.user.history(&to.key(), before, HISTORY_PAGE, Recency::NEVER_BACKWARD).await?.value;
            page.retain(|version| version.number > recorded);
            let Some((first, end)) = page.first().zip(page.last()) else { break };
            (latest, before, found) =
                (latest.or(Some((first.number, first.time))), Some(end.number), found + page.len() as u64);
            if let Some(own) = page.into_iter().find(|version| self.record.sent.has(name, version.request)) {
                return Ok(Stored::of(to.address, to.project, own).map(|file| saved(file.state())));
            }
        }
        // A version that has expired may be the sync's own, and then the latest is someone's later work.
        if latest.is_some_and(|(number, time)| {
            number.count() > recorded.count() + found && time + CLOCKS_APART >= sent
        }) && !name.ends_with('/')
        {
            // No file is like this state.
            let unknown = State::new(Attributes::bare(Kind::Folder), Content::of_chunk(&[]));
            return Ok(Some(saved(unknown)));
        }
        Ok(last)
    }

    /// The version that a killed download has put at this name, if its bytes are still there.
    async fn last_fetched(&self, name: &str, local: &Entry, last: Option<Agreed>) -> Result<Option<Agreed>> {
        let Some(from) = self.record.sent.since(name).and(self.source).map(|top| top.join(name)) else {
            return Ok(None);
        };
        let (recorded, mut before) = (last.and_then(|last| last.source.version), None);
        loop {
            let mut page = known_versions(self.user, &from.key(), before, HISTORY_PAGE).await?;
            page.retain(|it| Some(it.number) > recorded);
            let Some(oldest) = page.last() else { return Ok(None) };
            before = Some(oldest.number);
            page.retain(|it| self.record.sent.has(name, fetch_of(it.request)));
            for file in page.into_iter().filter_map(|it| Stored::of(from.address.clone(), from.project, it)) {
                let source = file.state();
                // With other permissions, the file may have had these bytes before.
                if !source.attributes.mode_differs(local.attributes())
                    && local.shared_content(&Entry::Keel(file), self.user).await?.is_some()
                {
                    return Ok(Some(Agreed {
                        source,
                        destination: State::new(source.attributes, source.content),
                    }));
                }
            }
        }
    }

    fn last(&self, name: &str) -> Option<Agreed> {
        let mut last = self.record.get(name).or_else(|| self.record.get(self.respelt.get(name)?))?;
        if self.options.checksum {
            (last.source.stamp, last.destination.stamp) = (None, None);
        }
        Some(last)
    }

    /// Whether a name that a listing of `folder` lacks has a version that is later than the recorded one. That is its
    /// delete, unless it has been saved again since the listing.
    async fn was_deleted(&self, folder: &Remote, name: &str, recorded: &State) -> Result<bool> {
        Ok(self.latest_number(&folder.join(name).key()).await? > recorded.version)
    }

    async fn latest_number(&self, key: &Key) -> Result<Option<VersionNumber>> {
        Ok(self.user.stat_stored(key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value.map(|it| it.number))
    }

    /// Whether this version is the recorded one, or is known to have followed it.
    ///
    /// ⚠ Every number of a later era is higher, whatever the recovery has dropped. So after one that may have lost
    /// saves, only a version of the recorded era shows that the ring kept the recorded one.
    async fn goes_on_from(&self, key: &Key, mut number: VersionNumber, recorded: &State) -> Result<bool> {
        let Some(recorded) = recorded.version else { return Ok(true) };
        if self.user.has_kept_all_of(key, recorded.era()).await? {
            return Ok(recorded <= number);
        }
        let is_open =
            |number: VersionNumber| number.era() > recorded.era() && number.count() > recorded.count();
        while is_open(number) {
            let page = known_versions(self.user, key, Some(number), HISTORY_PAGE).await?;
            let Some(earlier) = page.iter().find(|it| !is_open(it.number)).or(page.last()) else { break };
            number = earlier.number;
        }
        Ok(number.era() == recorded.era() && number >= recorded)
    }

    /// Whether the source lacks the recorded version because it is an earlier state, and not because of a recovery.
    async fn was_only_later(&self, name: &str, recorded: &State) -> Result<bool> {
        let Some(folder) = self.source.filter(|folder| folder.address.is_earlier()) else { return Ok(false) };
        let key = folder.join(name).key();
        self.goes_on_from(&key, self.latest_number(&key).await?.unwrap_or_default(), recorded).await
    }

    /// A later version of a private file may name the recorded content, and have the servers keep other bytes.
    async fn is_still_kept(&self, entry: &Entry, recorded: &State) -> Result<bool> {
        match entry.stored() {
            Some(file) if Some(file.number) != recorded.version => file.is_kept(self.user).await,
            _ => Ok(true),
        }
    }

    /// Rule T6: the ring's era, unless the destination is a version that has lost its bytes. The record spares the
    /// question until the next recovery.
    async fn era_with_bytes(&self, old: &Entry, last: Option<Agreed>) -> Result<Option<Era>> {
        let Some(file) = old.stored() else { return Ok(Some(Era::default())) };
        let era = self.user.client().era_at(&file.key)?;
        let is_known = last.is_some_and(|last| known_era(&file.state(), &last.destination) >= era);
        Ok((is_known || !file.is_lost(self.user).await?).then_some(era))
    }

    /// The content that the last sync left at the destination, if that is still there.
    async fn content_if_as_left(
        &self,
        name: &str,
        entry: &Entry,
        last: Option<Agreed>,
    ) -> Result<Option<Content>> {
        let (Some(last), Some(folder)) = (last, self.source.or(self.destination)) else { return Ok(None) };
        let holds = entry.still_holds(&last.destination, self.user, &folder.join(name).key()).await?;
        Ok(holds.then_some(last.destination.content))
    }

    fn protect(&self, holds_work: bool, why: Conflict) -> Result<()> {
        if holds_work && !self.options.force { Err(why.into()) } else { Ok(()) }
    }
}

/// Whether Keel's latest version is from before the recorded one, which a recovery has therefore dropped.
fn is_from_before(entry: &Entry, recorded: &State) -> bool {
    entry.stored().is_some_and(|file| Some(file.number) < recorded.version)
}

/// The last era in which a version's bytes are known to have been stored, by the version itself or by the record.
fn known_era(now: &State, recorded: &State) -> Era {
    if now.version == recorded.version { now.stored_in.max(recorded.stored_in) } else { now.stored_in }
}

/// What to record for two entries with the same bytes. `None` if the destination needs the source's attributes.
fn agreement(source: &Entry, old: &Entry, content: Content, last: Option<Agreed>) -> Option<Agreed> {
    let mut now = Agreed { source: source.state(content), destination: old.state(content) };
    now.source.stored_in = known_era(&now.source, &last.unwrap_or(now).source);
    let (wanted, found) = (source.attributes(), old.attributes());
    // The last copy may have left a difference, if the destination's file system keeps no permissions.
    if last.is_some_and(|last| (last.source.attributes, last.destination.attributes) == (wanted, found))
        && !has_other_labels(source, old)
    {
        return Some(now);
    }
    // An attribute that the source lacks is not recorded as agreed, so a sync in the other direction still copies
    // it.
    now.destination.attributes = Attributes {
        mode: wanted.mode.and(found.mode),
        modified: wanted.modified.and(found.modified),
        ..found
    };
    source.lack_in(old).is_none().then_some(now)
}

fn has_other_labels(source: &Entry, old: &Entry) -> bool {
    source.lack_in(old) == Some(Lack::Labels)
}

/// Whether someone has changed the permissions. A recovery that brings back an earlier version is no such change.
fn has_other_mode(entry: &Entry, earlier: &State) -> bool {
    let ignored = if earlier.attributes.kind == Kind::Folder { OWNER_ALL } else { 0 };
    let modes = entry.attributes().mode.zip(earlier.attributes.mode);
    modes.is_some_and(|(now, then)| now | ignored != then | ignored) && !is_from_before(entry, earlier)
}

/// Whether a file has other permissions than the source, and was changed after it. With no record of a sync, that is
/// all that shows a `chmod` at the destination.
fn has_newer_mode(old: &Entry, source: &Entry) -> bool {
    old.attributes().kind == Kind::File
        && old.attributes().mode_differs(source.attributes())
        && old.changed() > source.changed()
}
