//! A sync of a large folder with little to do. The feed tells what has changed in Keel, and a [survey](super::survey) what
//! has on the disk. Only those names are then listed and judged, as in a round of a watch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keel_client::{Class, Error, Feed, Lister, Pick, Recency};
use keel_proof::{Era, Listed, VersionNumber};

use super::plan::AT_ONCE;
use super::record::{Agreed, Bookmark};
use super::survey::Digests;
use super::watch::view::{View, list_both};
use super::{Pair, Plan};
use crate::local::Still;
use crate::scope::Scope;
use crate::{Entry, Listing, LocalFolder, Outdated, Remote, Stored};

/// Fewer names than these are listed as quickly as the feed is asked.
const LEAST_NAMES: usize = 1000;

/// A changed name takes about as long to look up as this many take to list and to judge.
const LISTED_FOR_A_LOOKUP: usize = 20;
pub(crate) const MOST_CHANGED: usize = 20_000;

/// How often the names are looked up, if more keep being needed.
const TRIES: usize = 4;

/// Follows the side in Keel during a sync, so that a [`Bookmark`] can be left.
pub struct Trail {
    top: Remote,
    feed: Feed,
    eras: Vec<Era>,
    /// The latest version of each name that may not be as the record has it. `None` if it has been deleted.
    seen: BTreeMap<String, Option<VersionNumber>>,
    /// The names for which the record has been read.
    scope: Scope,
}

/// When the shortcut is taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Haste {
    IfQuicker,
    /// The bookmark has just been left by [steps](super::steps), and the folder is too large to list.
    Always,
}

/// What a survey has found.
struct Surveyed {
    changed: BTreeSet<String>,
    files: usize,
    findings: Listing,
}

impl Trail {
    pub fn note_listed(&mut self, files: &[Stored]) {
        let top = &self.top.address;
        self.seen.extend(files.iter().map(|file| (file.address.name_in(top).into(), Some(file.number))));
    }

    /// Notes a version that was listed, unless the feed has told of a later one.
    pub fn note(&mut self, name: String, version: Option<VersionNumber>) {
        self.seen.entry(name).or_insert(version);
    }

    /// Notes a version, whatever the feed has told.
    pub fn insist(&mut self, name: String, version: VersionNumber) {
        self.seen.insert(name, Some(version));
    }

    /// Whether a bookmark could have all its names.
    pub fn is_short(&self) -> bool {
        self.seen.len() < MOST_CHANGED
    }

    /// Each of its names then counts as one that differs.
    pub fn without_a_scope(self) -> Self {
        Self { scope: Scope::default(), ..self }
    }

    /// Reads a round of the feed, and returns the names in it. `None` if there are over `most`, or the cursor is void.
    async fn news(&mut self, most: usize) -> Result<Option<BTreeSet<String>>, Error> {
        let mut names = BTreeSet::new();
        while let Some(page) = self.feed.next().await? {
            for (path, version) in page.versions {
                let name = path[self.top.address.path.len()..].to_owned();
                self.seen.insert(name.clone(), version.content.map(|_| version.number));
                names.insert(name);
            }
            if page.reset.is_some() || names.len() > most {
                return Ok(None);
            }
        }
        Ok(Some(names))
    }
}

impl Pair<'_> {
    /// The side in Keel, if it has a feed that tells all that a fresh listing would, and the other side is local.
    fn followable(&self) -> Option<Remote> {
        let folder = self.top.as_ref().and(self.source.remote().or(self.destination.remote()))?;
        self.session.can_follow(folder).then(|| folder.join(""))
    }

    /// ⚠ Call it before Keel is listed, so that each save is in the listing or in the feed.
    pub(super) async fn begin_trail(&self) -> Result<Option<Trail>> {
        let Some(top) = self.followable() else { return Ok(None) };
        let feed = match Feed::from_now(self.session.user, top.key()).await {
            Ok(feed) => feed,
            Err(error) if error.class() == Class::Unavailable => {
                return Err(error).context(top.address.to_string());
            }
            // The listing meets it too, if it matters.
            Err(_) => return Ok(None),
        };
        let eras = self.session.user.client().eras_below(&top.key())?;
        Ok(Some(Trail { top, feed, eras, seen: BTreeMap::new(), scope: Scope::whole() }))
    }

    /// Call it once a plan has been carried out with no error. `None` if no bookmark was left.
    pub(super) async fn leave_bookmark(&self, mut trail: Trail, has_saved: bool) -> Option<()> {
        if trail.scope.is_whole() && self.record.borrow().names().count() < LEAST_NAMES {
            return None;
        }
        if has_saved {
            self.follow_own_saves(&mut trail).await?;
        }
        let record = self.record.borrow();
        let recorded = |name: &str| self.version_in_keel(record.get(name)?);
        let seen = |name: &str| trail.seen.get(name).copied().flatten();
        let names = trail.seen.keys().chain(record.names());
        let others = names.filter(|name| !trail.scope.has(name) || seen(name) != recorded(name));
        let others = BTreeSet::from_iter(others.take(2 * MOST_CHANGED).cloned());
        if others.len() >= MOST_CHANGED {
            return None;
        }
        record.set_bookmark(&Bookmark { cursor: trail.feed.cursor(), eras: trail.eras, others }).ok()
    }

    /// Call it after a step. It drops the names that are now as recorded. `None` if no bookmark can be left.
    pub(super) async fn shorten(&self, trail: &mut Trail) -> Option<()> {
        if self.destination.remote().is_some() {
            self.follow_own_saves(trail).await?;
        }
        let record = self.record.borrow();
        trail
            .seen
            .retain(|name, seen| record.get(name).is_none_or(|last| self.version_in_keel(last) != *seen));
        trail.is_short().then_some(())
    }

    async fn follow_own_saves(&self, trail: &mut Trail) -> Option<()> {
        trail.feed.begin_round(false);
        trail.news(usize::MAX).await.ok()??;
        self.session.remember().ok()
    }

    fn version_in_keel(&self, last: Agreed) -> Option<VersionNumber> {
        if self.source.remote().is_some() { last.source.version } else { last.destination.version }
    }

    /// `None` if the whole folder must be listed.
    pub(super) async fn plan_by_shortcut(&mut self, haste: Haste) -> Result<Option<Plan>> {
        let bookmark =
            self.record.get_mut().bookmark().filter(|_| haste == Haste::Always || !self.options.checksum);
        let Some((top, Bookmark { cursor, eras, others })) = self.followable().zip(bookmark) else {
            return Ok(None);
        };
        let Ok(feed) = Feed::resume(self.session.user, top.key(), &cursor) else { return Ok(None) };
        let Some(Surveyed { mut changed, files, findings }) = self.survey(&top, haste) else {
            return Ok(None);
        };
        let mut trail = Trail { top, feed, eras, seen: BTreeMap::new(), scope: Scope::default() };
        let most = most_changed(files, haste);
        let news = match trail.news(most).await {
            Ok(Some(news)) => news,
            Err(error) if error.class() == Class::Unavailable => {
                return Err(error).context(trail.top.address.to_string());
            }
            _ => return Ok(None),
        };
        // After a recovery, each file's bytes are in doubt.
        if self.session.user.client().eras_below(&trail.top.key())? != trail.eras {
            return Ok(None);
        }
        let mut excluded = findings.excluded;
        let mut unlisted = BTreeSet::new();
        for name in news.into_iter().chain(others) {
            match self.options.excludes.leave_out(&name, &mut excluded) {
                true => unlisted.insert(name),
                false => changed.insert(name),
            };
        }
        if changed.len() > most {
            return Ok(None);
        }
        changed.iter().chain(&excluded.secrets).for_each(|name| trail.scope.add_with_companions(name));
        let Some((mut source, mut destination)) = self.list_one_moment(&mut trail, haste).await? else {
            return Ok(None);
        };
        // A version that no file has keeps those names among the bookmark's others.
        trail.seen.extend(unlisted.into_iter().map(|name| (name, Some(VersionNumber(u64::MAX)))));
        if self.record.get_mut().read_some(|name| trail.scope.has(name)).is_err() {
            return Ok(None);
        }
        let local = if self.source.remote().is_none() { &mut source } else { &mut destination };
        let Listing { mut unstorable, drafts, asides, .. } = findings;
        let found = BTreeSet::from_iter(local.unstorable.iter().map(|it| it.name.clone()));
        unstorable.retain(|it| !found.contains(&it.name));
        local.unstorable.append(&mut unstorable);
        (local.drafts, local.asides) = (drafts, asides);
        self.unlisted_files =
            files.saturating_sub(local.entries.values().filter(|it| !it.is_folder()).count());
        let mut plan = self.plan_of(source, Some(destination), &trail.scope, &[]).await?;
        plan.excluded.extend(&excluded);
        plan.outward_links = findings.outward_links;
        self.trail = Some(trail);
        Ok(Some(plan))
    }

    /// `None` if much has changed.
    fn survey(&self, in_keel: &Remote, haste: Haste) -> Option<Surveyed> {
        let (record, is_upload) = (self.record.borrow(), self.source.remote().is_none());
        // Only a record that has been read whole can be written anew.
        let digests = Digests::of(&record, is_upload).ok();
        let digests = digests.filter(|it| haste == Haste::Always || it.changes <= 2 * it.names())?;
        let (most, files) = (most_changed(digests.names(), haste), AtomicUsize::new(0));
        let changed = Mutex::new(BTreeSet::from_iter(record.sent.names().cloned()));
        let still = self.still(in_keel)?;
        let look = |name: &str, entry: &Entry, disk| {
            files.fetch_add(usize::from(!entry.is_folder()), Ordering::Relaxed);
            let is_recent = is_upload && still.is_recent(entry);
            if digests.sees_as_recorded(name, entry, disk) && !is_recent {
                return true;
            }
            let mut changed = changed.lock().unwrap_or_else(PoisonError::into_inner);
            changed.insert(name.into());
            changed.len() <= most
        };
        let (excludes, follows_links) = (&self.options.excludes, self.options.follow_links && is_upload);
        let findings =
            Listing::survey(self.top.as_ref()?, &in_keel.address, excludes, follows_links, &look).ok()??;
        let mut changed = changed.into_inner().ok()?;
        if !digests.has_seen_all() {
            let note_gone = |name: &str, _| {
                if changed.len() <= most && digests.misses(name) && !excludes.cover(name) {
                    changed.insert(name.into());
                }
            };
            record.each_change(note_gone).ok()?;
        }
        (changed.len() <= most).then_some(Surveyed { changed, files: files.into_inner(), findings })
    }

    fn still<'a>(&'a self, in_keel: &'a Remote) -> Option<Still<'a>> {
        let (excludes, follows_links) = (&self.options.excludes, self.options.follow_links);
        let folder =
            LocalFolder { path: self.top.as_ref()?, in_keel: &in_keel.address, excludes, follows_links };
        Some(Still::new(self.began, folder))
    }

    /// As [`Self::list_scope`]. A local source is surveyed again until that has shown [one moment](Still).
    async fn list_one_moment(&self, trail: &mut Trail, haste: Haste) -> Result<Option<(Listing, Listing)>> {
        let top = trail.top.clone();
        let Some(mut still) = self.still(&top) else { return Ok(None) };
        let mut earlier_scope = Scope::default();
        loop {
            let listed = self.list_scope(trail).await?;
            if self.source.remote().is_some() || self.options.keep_going {
                return Ok(listed);
            }
            let Some((source, destination)) = listed else { return Ok(None) };
            let moment = match still.take(source) {
                // A listing of the whole folder knows more.
                Err(error) if error.is::<Outdated>() => return Ok(None),
                moment => moment?,
            };
            if let Some(mut source) = moment {
                source.later.extend(source.born_later.extract_if(.., |name| !earlier_scope.has(name)));
                return Ok(Some((source, destination)));
            }
            let Some(surveyed) = self.survey(&trail.top, haste) else {
                return Ok(None);
            };
            earlier_scope = trail.scope.clone();
            // Only a sync that deletes needs to know when a name went.
            let sought = surveyed.changed.iter().filter(|it| self.options.delete && !trail.scope.has(it));
            still.newly_sought = sought.cloned().collect();
            let names = surveyed.changed.iter().chain(&surveyed.findings.excluded.secrets);
            names.chain(&still.swept).for_each(|name| trail.scope.add_with_companions(name));
        }
    }

    /// Lists the trail's scope on both sides, and widens it as far as that needs.
    async fn list_scope(&self, trail: &mut Trail) -> Result<Option<(Listing, Listing)>> {
        let is_download = self.source.remote().is_some();
        for _ in 0..TRIES {
            let looked_up = trail.scope.clone();
            let files =
                self.look_up(&trail.top, &looked_up).await.with_context(|| trail.top.address.to_string())?;
            // ⚠ A marker may have been found that is later than the feed, and so than its output's notice.
            if is_download && looked_up != Scope::default() {
                trail.feed.begin_round(true);
                let Ok(Some(news)) = trail.news(MOST_CHANGED).await else { return Ok(None) };
                if !news.is_empty() {
                    news.iter().for_each(|name| trail.scope.add_with_companions(name));
                    continue;
                }
            }
            let numbers = Vec::from_iter(
                looked_up.select(&files).into_iter().map(|(name, it)| (name.clone(), Some(it.number))),
            );
            let (mut in_keel, mut local) = (View::Looked(trail.top.clone(), files), View::Local(None));
            let views = if is_download { [&mut in_keel, &mut local] } else { [&mut local, &mut in_keel] };
            let listed = list_both(self, views, &mut trail.scope);
            let (Ok((source, Some(destination))), false) = (listed, trail.scope.is_whole()) else {
                return Ok(None);
            };
            if trail.scope == looked_up {
                trail.seen.retain(|name, _| !looked_up.has(name));
                trail.seen.extend(numbers);
                self.session.remember()?;
                return Ok(Some((source, destination)));
            }
        }
        Ok(None)
    }

    /// The files that [`View::Looked`] needs. They are no older than the feed.
    async fn look_up(&self, top: &Remote, scope: &Scope) -> Result<BTreeMap<String, Stored>, Error> {
        let user = self.session.user;
        let stored = |path: String, version| Stored::of(top.address.with_path(path), top.project, version);
        let below = async |folder: String, wanted: usize| {
            let mut lister = Lister::new(user, top.join(&folder).key(), "", Recency::NEVER_BACKWARD);
            let mut files = Vec::new();
            while files.len() < wanted
                && let Some(items) = lister.next_of(wanted).await?
            {
                files.extend(items.into_iter().filter_map(|item| match item {
                    Listed::File { path, version } => stored(path, version),
                    Listed::Folder { .. } => None,
                }));
            }
            Ok::<_, Error>(files)
        };
        let at = async |stem: String| {
            let key = top.join(&stem).key();
            // No file has so long a path.
            if key.path.len() > keel_proof::limits::PATH_BYTES {
                return Ok(Vec::new());
            }
            let wanted = if scope.has_tree(&stem) { usize::MAX } else { 1 };
            let file = user.stat(&key, Pick::Latest, Recency::NEVER_BACKWARD).await?.value;
            let has_room = key.path.len() < keel_proof::limits::PATH_BYTES;
            let mut files = if has_room { below(format!("{stem}/"), wanted).await? } else { Vec::new() };
            files.extend(file.and_then(|version| stored(key.path, version)));
            Ok::<_, Error>(files)
        };
        let mut files = below(String::new(), 1).await?;
        files.extend(stream::iter(scope.stems()).map(at).buffer_unordered(AT_ONCE).try_concat().await?);
        Ok(files.into_iter().map(|file| (file.address.name_in(&top.address).into(), file)).collect())
    }
}

fn most_changed(names: usize, haste: Haste) -> usize {
    match haste {
        Haste::IfQuicker => MOST_CHANGED.min(names / LISTED_FOR_A_LOOKUP),
        Haste::Always => MOST_CHANGED,
    }
}
