//! Reading names from Keel, when what is known of them is too old.
//!
//! Each call first notes what it needs: every save that ended a second ago, and all that the user has seen. So nothing
//! that it shows is older than what any earlier call has shown, under any name.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel::Kind;
use rustix::io::Errno;

use super::names::PATH_BYTES;
use super::{Recency, Stat, State, Volume, WINDOW};
use crate::freshness::{Need, Stamp};
use crate::remote::Item;
use crate::tree::{Folder, Inode, Node, Slot, Standing, is_a_name, name_of};
use crate::{Error, Result};

/// About what a listing takes for each name. A lookup lists the whole folder once single lookups there have taken as long
/// as that would. So it never spends more than about twice what the better choice would have.
const LISTING_TIME_A_NAME: Duration = Duration::from_micros(20);
/// A folder with no more names than this is listed at its first lookup.
const FEW_NAMES: usize = 256;

/// Up to this many names of a listing are brought up to date one by one, all at once.
const FEW_LOOKUPS: usize = 32;

/// A version that is this much older than the last round was saved before that began, however the rings' clocks differ.
const JUST_SAVED_SECONDS: i64 = 10;

pub struct Listed {
    pub name: String,
    pub inode: Inode,
    pub kind: Kind,
}

/// The start of a read of a folder.
#[derive(Clone)]
struct Reading {
    folder: String,
    tick: u64,
    stamp: Stamp,
}

impl Reading {
    /// A read may lack a change that the feed showed while it was under way, and will not show again.
    fn stamp_in(&self, folder: &Folder) -> Option<Stamp> {
        Some(if folder.last_news > self.tick { self.stamp.ended(None) } else { self.stamp })
    }
}

impl Volume {
    /// What has this name. ⚠ The user may see a newer state through any other program, so see [`super::kept_names`].
    pub async fn lookup(&self, parent: Inode, name: &str) -> Result<Option<Stat>> {
        self.lookup_for(parent, name, self.need_to_show()?).await
    }

    pub(super) async fn lookup_for(&self, parent: Inode, name: &str, need: Need) -> Result<Option<Stat>> {
        let hand_out =
            |state: &mut State| state.tree.child(parent, name)?.map(|it| state.hand_out(it)).transpose();
        self.when_known(parent, name, need, hand_out).await
    }

    /// What is in a folder, with `.` and `..`.
    pub async fn list(&self, inode: Inode) -> Result<Vec<Listed>> {
        let need = self.need_to_show()?;
        let (names, shown) = (self.know_all(inode, need).await?, self.freshness.proved());
        let tree = &mut self.state.lock().tree;
        tree.folder_mut(inode).into_iter().for_each(|folder| folder.shown = Some(shown));
        let dots = [(".", inode), ("..", tree.node(inode)?.parent)];
        let dots = dots.map(|(name, inode)| Listed { name: name.into(), inode, kind: Kind::Folder });
        Ok(Vec::from_iter(dots.into_iter().chain(names)))
    }

    /// What a call that begins now must have.
    pub(super) fn usual_need(&self) -> Result<Need> {
        if self.settings.recency == Recency::Fixed {
            return Ok(Need::default());
        }
        let now = self.remote.now();
        self.freshness.note_use(now);
        Ok(Need {
            as_of: now.saturating_sub(WINDOW).max(self.freshness.required_round()),
            seen: self.remote.seen()?,
        })
    }

    /// The same, with every save that has ended.
    pub(super) fn fresh_need(&self) -> Result<Need> {
        Ok(Need { as_of: self.remote.now(), ..self.usual_need()? })
    }

    pub(super) fn need_to_show(&self) -> Result<Need> {
        if self.settings.recency == Recency::Fresh {
            return self.fresh_need();
        }
        let (mut need, round) = (self.usual_need()?, self.usage());
        if round.spans_rings && self.settings.recency != Recency::Fixed {
            // What was saved before a change that has just been shown may be in another ring.
            let mut state = self.state.lock();
            if std::mem::take(&mut state.latest_learned) > Some(round.seconds - JUST_SAVED_SECONDS) {
                state.news_shown_at = self.remote.now();
            }
            need.as_of = need.as_of.max(state.news_shown_at);
        }
        Ok(need)
    }

    /// Makes what the tree has of this name meet a need.
    pub(super) async fn know(&self, parent: Inode, name: &str, need: Need) -> Result<()> {
        self.when_known(parent, name, need, |_| Ok(())).await
    }

    async fn when_known<T>(
        &self,
        parent: Inode,
        name: &str,
        need: Need,
        look: impl FnOnce(&mut State) -> Result<T>,
    ) -> Result<T> {
        loop {
            let thawed = self.thawed.notified();
            let (is_frozen, lookup_time, listing_time) = {
                let mut state = self.state.lock();
                let (path, folder) = state.tree.folder(parent)?;
                if path.len() + name.len() > PATH_BYTES {
                    return Err(Errno::NAMETOOLONG.into());
                }
                let is_frozen = !state.frozen.is_empty() && state.is_frozen(&format!("{path}{name}"));
                if !is_frozen && state.is_known(parent, name, need, self.freshness.proved())? {
                    return look(&mut state);
                }
                (is_frozen, folder.lookup_time, folder.listing_time)
            };
            if is_frozen {
                thawed.await;
            } else if !self.freshness.has_reached(need) {
                self.freshness.reach(need).await?;
            } else if lookup_time >= listing_time {
                let paid_for = 2 * lookup_time.as_micros() / LISTING_TIME_A_NAME.as_micros();
                match self.read_folder(parent, need, FEW_NAMES.max(paid_for as usize)).await {
                    // One version that is no longer kept fails a whole listing.
                    Err(Error::Refused(..)) => self.read_name(parent, name).await?,
                    listed => listed?,
                }
            } else {
                self.read_name(parent, name).await?;
            }
        }
    }

    /// The names in a folder: those of one state of Keel that meets this need, with the changes that were made here.
    pub(super) async fn know_all(&self, inode: Inode, need: Need) -> Result<Vec<Listed>> {
        let is_held = |state: &State| state.tree.folder(inode).map(|(path, _)| state.pending.is_held(path));
        if !is_held(&self.state.lock())? {
            self.freshness.reach(need).await?;
        }
        if self.unknown_names(&self.state.lock(), inode, need)?.len() > FEW_LOOKUPS {
            self.state.lock().tree.folder_mut(inode)?.others.stamp = None;
        }
        let mut may_be_old = true;
        loop {
            self.read_folder(inode, need, usize::MAX).await?;
            let (began, listed, unknown) = {
                let began = self.begin_reading(inode)?;
                let state = self.state.lock();
                (began, state.names_if_unmixed(inode)?, self.unknown_names(&state, inode, need)?)
            };
            let Some(listed) = listed else { continue };
            if unknown.is_empty() {
                return Ok(listed);
            }
            // A listing says nothing of the names that changed while it was read, or since. It still holds if each of
            // those is there, or missing, as it was.
            let was = |name: &str| {
                listed.binary_search_by(|it| it.name.as_str().cmp(name)).ok().map(|it| listed[it].kind)
            };
            let checks = stream::iter(unknown).map(|name| async move {
                let is_as_listed = |state: &mut State| {
                    let node = state.tree.child(inode, &name)?.map(|it| state.tree.node(it)).transpose()?;
                    Ok(node.map(|node| node.attributes.kind) == was(&name))
                };
                self.when_known(inode, &name, need, is_as_listed).await
            });
            let checks: Vec<bool> = checks.buffer_unordered(FEW_LOOKUPS).try_collect().await?;
            // Checks at several states can each agree with a listing that none of those states has.
            if std::mem::take(&mut may_be_old) && self.has_changed_since(inode, &began, need).await? {
                self.state.lock().tree.folder_mut(inode)?.others.stamp = None;
                continue;
            }
            let still_holds = checks.into_iter().all(|it| it).then_some(listed);
            if let Some(names) = self.state.lock().names_if_unmixed(inode)?.or(still_holds) {
                return Ok(names);
            }
        }
    }

    async fn has_changed_since(&self, folder: Inode, began: &Reading, need: Need) -> Result<bool> {
        self.freshness.reach(Need { seen: self.remote.seen()?, ..need }).await?;
        let last_news = self.state.lock().tree.folder(folder)?.1.last_news;
        Ok(last_news > began.tick || began.stamp.is_untracked(self.freshness.proved()))
    }

    fn unknown_names(&self, state: &State, inode: Inode, need: Need) -> Result<Vec<String>> {
        let ((path, folder), proved) = (state.tree.folder(inode)?, self.freshness.proved());
        let is_known = |name: &&String| {
            state.is_known(inode, name, need, proved) == Ok(true)
                && (state.frozen.is_empty() || !state.is_frozen(&format!("{path}{name}")))
        };
        Ok(Vec::from_iter(folder.slots.keys().filter(|name| !is_known(name)).cloned()))
    }

    async fn read_name(&self, parent: Inode, name: &str) -> Result<()> {
        let reads = self.state.lock().tree.folder(parent)?.1.reads.clone();
        let _turn = reads.read().await;
        let (reading, began) = (self.begin_reading(parent)?, self.remote.now());
        let item = self.remote.find(&format!("{}{name}", reading.folder)).await?;
        let mut state = self.state.lock();
        state.tree.folder_mut(parent)?.lookup_time += self.remote.now() - began;
        let item = item.filter(|item| !state.pending.removals().has(&item.path));
        state.learn(parent, name, item, &reading)
    }

    /// Lists a folder, unless its last listing will do, or it has more than `most` names.
    async fn read_folder(&self, inode: Inode, need: Need, most: usize) -> Result<()> {
        let reads = self.state.lock().tree.folder(inode)?.1.reads.clone();
        loop {
            let thawed = self.thawed.notified();
            let turn = reads.write().await;
            let is_frozen = {
                let state = self.state.lock();
                let (path, folder) = state.tree.folder(inode)?;
                let is_recent = folder.others.stamp.is_some_and(|it| it.meets(need, self.freshness.proved()));
                let is_needless = match most {
                    usize::MAX => is_recent && !folder.is_mixed,
                    // Whoever had the turn has just listed it, or tried to.
                    _ => folder.lookup_time < folder.listing_time,
                };
                if is_needless || state.pending.is_held(path) {
                    return Ok(());
                }
                state.is_frozen(path)
            };
            if is_frozen || !self.freshness.has_reached(need) {
                drop(turn);
                if is_frozen {
                    thawed.await
                } else {
                    self.freshness.reach(need).await?
                }
                continue;
            }
            let (reading, began) = (self.begin_reading(inode)?, self.remote.now());
            let items = self.remote.list(&reading.folder, most).await?;
            let mut state = self.state.lock();
            let folder = state.tree.folder_mut(inode)?;
            let Some(items) = items else {
                folder.listing_time = folder.lookup_time + LISTING_TIME_A_NAME * most.min(1 << 30) as u32;
                return Ok(());
            };
            let took = (self.remote.now() - began).max(LISTING_TIME_A_NAME * (1 + items.len() as u32));
            (folder.listing_time, folder.lookup_time) = (took, Duration::ZERO);
            if state.learn_all(inode, items, &reading)? {
                return Ok(());
            }
        }
    }

    fn begin_reading(&self, inode: Inode) -> Result<Reading> {
        let tree = &mut self.state.lock().tree;
        Ok(Reading {
            folder: tree.folder(inode)?.0.into(),
            tick: tree.tick(),
            stamp: self.freshness.proved(),
        })
    }
}

impl State {
    fn names_if_unmixed(&self, inode: Inode) -> Result<Option<Vec<Listed>>> {
        let (path, folder) = self.tree.folder(inode)?;
        let listed = |(name, inode): (&str, _)| {
            Ok(Listed { name: name.into(), inode, kind: self.tree.node(inode)?.attributes.kind })
        };
        (!folder.is_mixed || self.pending.is_held(path))
            .then(|| folder.children().map(listed).collect())
            .transpose()
    }

    /// Whether what the tree has of this name meets a need. A pending change counts as later than every save.
    pub(super) fn is_known(&self, parent: Inode, name: &str, need: Need, proved: Stamp) -> Result<bool> {
        let stamp = self.tree.folder(parent)?.1.slot(name).stamp;
        Ok(stamp.is_some_and(|stamp| stamp.meets(need, proved)) || self.is_decided_here(parent, name)?)
    }

    fn is_decided_here(&self, parent: Inode, name: &str) -> Result<bool> {
        let ((path, folder), pending) = (self.tree.folder(parent)?, &self.pending);
        Ok(pending.is_held(path)
            || match folder.slot(name).inode.map(|inode| self.tree.node(inode)).transpose()? {
                Some(node) if node.folder.is_some() => {
                    pending.saves().below(&node.path).next().is_some()
                        || self.frozen.iter().any(|path| path.starts_with(&node.path))
                }
                Some(node) => node.token.is_some(),
                None => {
                    folder.slot(name).is_removed
                        && ["", "/"].iter().any(|end| pending.removals().has(&format!("{path}{name}{end}")))
                }
            })
    }

    /// Returns false if the listing is of no use, since the folder was moved or forgotten while it was read.
    fn learn_all(&mut self, inode: Inode, items: Vec<Item>, reading: &Reading) -> Result<bool> {
        let (path, folder) = self.tree.folder(inode)?;
        if folder.others.changed > reading.tick || path != reading.folder {
            return Ok(false);
        }
        let hides_paths = items.iter().any(|item| !is_a_name(name_of(&item.path)));
        let mut found = BTreeMap::from_iter(folder.slots.keys().map(|name| (name.clone(), None)));
        for item in items.into_iter().filter(|item| !self.pending.removals().has(&item.path)) {
            let name = &item.path[path.len()..];
            let name = name.strip_suffix('/').unwrap_or(name);
            if is_a_name(name) {
                // Of a file and a folder with one name, the file comes first.
                found.entry(name.into()).or_default().get_or_insert(item);
            }
        }
        found.into_iter().try_for_each(|(name, item)| self.learn(inode, &name, item, reading))?;
        let (changed, folder) = (self.tree.tick(), self.tree.folder_mut(inode)?);
        let stamp = reading.stamp_in(folder);
        folder.slots.retain(|_, slot| slot.inode.is_some() || slot.stamp != stamp);
        (folder.others, folder.new_names) = (Slot { stamp, changed, ..Slot::default() }, 0);
        folder.is_mixed = false;
        folder.may_hide_paths |= hides_paths;
        Ok(true)
    }

    /// Takes in what a read found under a name.
    fn learn(&mut self, parent: Inode, name: &str, item: Option<Item>, reading: &Reading) -> Result<()> {
        let slot = *self.tree.folder_mut(parent)?.slot_mut(name);
        let path = self.tree.folder(parent)?.0;
        if path != reading.folder || (!self.frozen.is_empty() && self.is_frozen(&format!("{path}{name}"))) {
            return Ok(());
        }
        let (is_overtaken, is_local) = (slot.changed > reading.tick, self.is_decided_here(parent, name)?);
        let number = |stored: Option<crate::remote::Stored>| stored.map(|stored| stored.number);
        let mut has_new_marker = false;
        let is_locked = slot.inode.is_some_and(|inode| self.locked.contains_key(&inode));
        let agrees = match (slot.inode.map(|inode| self.tree.node_mut(inode)).transpose()?, &item) {
            (Some(node), Some(item)) if node.folder.is_some() && node.path == item.path => {
                // A recovery may take a marker back to an earlier version.
                let is_newer = !is_overtaken || number(item.stored) > number(node.stored);
                has_new_marker =
                    node.token.is_none() && is_newer && number(item.stored) != number(node.stored);
                if has_new_marker {
                    node.take_marker(item.stored);
                }
                true
            }
            (Some(node), Some(item)) => {
                // Another's `touch` or `chmod` does not take a file from those who lock it.
                has_new_marker = is_locked
                    && !is_local
                    && !is_overtaken
                    && item.stored.is_some_and(|theirs| node.is_only_described_by(&item.path, theirs));
                if has_new_marker {
                    node.take_marker(item.stored);
                }
                let is_newly_lost = node.stored.map(|it| it.is_lost) < item.stored.map(|it| it.is_lost);
                node.path == item.path && number(node.stored) == number(item.stored) && !is_newly_lost
            }
            (node, item) => node.is_none() && item.is_none(),
        };
        if has_new_marker {
            self.tree.folder_mut(parent)?.slot_mut(name).changed = self.tree.tick();
        }
        // A slot that an update has left without a stamp may be older than what that update saw.
        let is_in_doubt = slot.stamp.is_none() && item.as_ref().is_none_or(|item| !item.path.ends_with('/'));
        if (is_overtaken && (!agrees || is_in_doubt)) || (is_local && !agrees) {
            return Ok(());
        }
        if !agrees {
            // Nothing tells when a name went, or when a folder came that has no marker.
            let time = match item.as_ref().and_then(|item| item.stored) {
                Some(stored) => Some(stored.time.seconds),
                None if slot.stamp.is_some() => Some(i64::MAX),
                None => None,
            };
            self.latest_learned = self.latest_learned.max(time);
            let kind_before =
                slot.inode.map(|it| self.tree.node(it).map(|it| it.attributes.kind)).transpose()?;
            let as_of = reading.stamp.as_of();
            let is_news =
                slot.stamp.is_some_and(|it| it.ended(Some(reading.stamp)).as_of() + WINDOW >= as_of);
            let mut is_news_until = if is_news { as_of + 2 * WINDOW } else { Duration::ZERO };
            // Under a lock, the same bytes are no news.
            if let Some((inode, item)) = slot.inode.zip(item.as_ref())
                && let (old, Some(theirs)) = (self.tree.node(inode)?, item.stored)
                && old.is_only_described_by(&item.path, theirs)
                && self.lock_over(&item.path).is_some()
                && !self.may_be_made_anew(&item.path, theirs)
            {
                is_news_until = old.is_news_until;
            }
            let node = item.map(|it| Node { is_news_until, ..Node::of_stored(it.path, it.stored) });
            self.tree.folder_mut(parent)?.is_mixed |=
                kind_before != node.as_ref().map(|it| it.attributes.kind);
            match node {
                Some(node) => _ = self.tree.add(parent, node)?,
                None => self.tree.detach(parent, name, Standing::Superseded)?,
            }
            // Otherwise the feed has moved the folder's time, or the name was never shown.
            let is_unannounced = slot.stamp.is_some_and(|stamp| stamp != stamp.ended(None))
                || self.tree.folder(parent)?.1.shown.is_some_and(|shown| shown.is_untracked(reading.stamp));
            if is_unannounced {
                self.touch(parent)?;
            }
        }
        let stamp = reading.stamp_in(self.tree.folder(parent)?.1);
        let both = slot.stamp.zip(stamp).filter(|_| agrees).map(|(earlier, stamp)| earlier.and(stamp));
        self.tree.folder_mut(parent)?.slot_mut(name).stamp = both.or(stamp);
        Ok(())
    }
}
