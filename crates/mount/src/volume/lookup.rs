//! Reading names from Keel, when what is known of them is too old.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel::Kind;
use rustix::io::Errno;

use super::names::PATH_BYTES;
use super::{Recency, Stat, State, Volume, WINDOW};
use crate::Result;
use crate::freshness::Stamp;
use crate::remote::Item;
use crate::tree::{Folder, Inode, Node, Slot, Standing, wall_time};

/// About what a listing takes for each name. A lookup lists the whole folder once single lookups there have taken as long
/// as that would. So it never spends more than about twice what the better choice would have.
const LISTING_TIME_A_NAME: Duration = Duration::from_micros(20);
/// A folder with no more names than this is listed at its first lookup.
const FEW_NAMES: usize = 256;

/// Up to this many names of a listing are brought up to date one by one, all at once.
const FEW_LOOKUPS: usize = 32;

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
    /// What has this name, and for how long the caller may go on taking it so.
    pub async fn lookup(&self, parent: Inode, name: &str) -> Result<Option<(Stat, Duration)>> {
        let began = self.remote.now();
        let is_fresh = self.settings.recency == Recency::Fresh;
        // A fresh lookup of each folder on the way would cost a round for each.
        let is_folder = || self.state.lock().child_of_kind(parent, name, true).is_ok();
        if !is_fresh || is_folder() {
            self.know(parent, name, self.usual_need()).await?;
        }
        if is_fresh && !is_folder() {
            self.know(parent, name, began).await?;
        }
        let mut state = self.state.lock();
        let Some(inode) = state.tree.child(parent, name)? else { return Ok(None) };
        let now = self.remote.now();
        let as_of = state.known_until(parent, name, self.freshness.proved())?.unwrap_or_default().min(now);
        let stat = state.hand_out(inode)?;
        Ok(Some((stat, self.lifetime(stat.attributes.kind, now - as_of))))
    }

    /// For how long a name may be cached, if it is known as of this long ago.
    pub fn lifetime(&self, kind: Kind, age: Duration) -> Duration {
        match self.settings.recency {
            Recency::Fixed => Duration::from_secs(3600),
            Recency::Fresh if kind != Kind::Folder => Duration::ZERO,
            _ => WINDOW.saturating_sub(age),
        }
    }

    /// What is in a folder, with `.` and `..`.
    pub async fn list(&self, inode: Inode) -> Result<Vec<Listed>> {
        let usual = self.usual_need();
        self.know_all(inode, if self.settings.recency == Recency::Fresh { self.remote.now() } else { usual })
            .await?;
        let tree = &self.state.lock().tree;
        let all = [(".", inode), ("..", tree.node(inode)?.parent)]
            .into_iter()
            .chain(tree.folder(inode)?.1.children());
        all.map(|(name, inode)| {
            Ok(Listed { name: name.into(), inode, kind: tree.node(inode)?.attributes.kind })
        })
        .collect()
    }

    /// The time before which every save must be seen by a call that begins now.
    pub(super) fn usual_need(&self) -> Duration {
        let now = self.remote.now();
        self.freshness.note_use(now);
        if self.settings.recency == Recency::Fixed { Duration::ZERO } else { now.saturating_sub(WINDOW) }
    }

    /// Makes the tree have every save of this name that ended before `need`.
    pub(super) async fn know(&self, parent: Inode, name: &str, need: Duration) -> Result<()> {
        loop {
            let thawed = self.thawed.notified();
            let (is_frozen, lookup_time, listing_time) = {
                let state = self.state.lock();
                let (path, folder) = state.tree.folder(parent)?;
                if path.len() + name.len() > PATH_BYTES {
                    return Err(Errno::NAMETOOLONG.into());
                }
                let is_frozen = !state.frozen.is_empty() && state.is_frozen(&format!("{path}{name}"));
                if !is_frozen && state.known_until(parent, name, self.freshness.proved())? >= Some(need) {
                    return Ok(());
                }
                (is_frozen, folder.lookup_time, folder.listing_time)
            };
            if is_frozen {
                thawed.await;
            } else if self.freshness.proved().as_of < need {
                self.freshness.reach(need).await?;
            } else if lookup_time >= listing_time {
                let paid_for = 2 * lookup_time.as_micros() / LISTING_TIME_A_NAME.as_micros();
                self.read_folder(parent, need, FEW_NAMES.max(paid_for as usize)).await?;
            } else {
                self.read_name(parent, name).await?;
            }
        }
    }

    /// The same, for every name in a folder.
    pub(super) async fn know_all(&self, inode: Inode, need: Duration) -> Result<()> {
        if self.unknown_names(inode, need.min(self.freshness.proved().as_of))?.len() > FEW_LOOKUPS {
            self.state.lock().tree.folder_mut(inode)?.others.stamp = None;
        }
        self.read_folder(inode, need, usize::MAX).await?;
        // A listing says nothing of the names that changed while it was read, or since.
        let lookups = stream::iter(self.unknown_names(inode, need)?);
        let lookups = lookups.map(|name| async move { self.know(inode, &name, need).await });
        lookups.buffer_unordered(FEW_LOOKUPS).try_collect().await
    }

    fn unknown_names(&self, inode: Inode, need: Duration) -> Result<Vec<String>> {
        let (state, proved) = (self.state.lock(), self.freshness.proved());
        let (path, folder) = state.tree.folder(inode)?;
        let is_known = |name: &&String| {
            state.known_until(inode, name, proved).is_ok_and(|until| until >= Some(need))
                && (state.frozen.is_empty() || !state.is_frozen(&format!("{path}{name}")))
        };
        Ok(Vec::from_iter(folder.slots.keys().filter(|name| !is_known(name)).cloned()))
    }

    async fn read_name(&self, parent: Inode, name: &str) -> Result<()> {
        let (reading, began) = (self.begin_reading(parent)?, self.remote.now());
        let item = self.remote.find(&format!("{}{name}", reading.folder)).await?;
        let mut state = self.state.lock();
        state.tree.folder_mut(parent)?.lookup_time += self.remote.now() - began;
        let item = item.filter(|item| !state.pending.removals().has(&item.path));
        state.learn(parent, name, item, &reading)
    }

    /// Lists a folder, unless its last listing will do, or it has more than `most` names.
    async fn read_folder(&self, inode: Inode, need: Duration, most: usize) -> Result<()> {
        let listing = self.state.lock().tree.folder(inode)?.1.listing.clone();
        loop {
            let thawed = self.thawed.notified();
            let turn = listing.lock().await;
            let is_frozen = {
                let state = self.state.lock();
                let (path, folder) = state.tree.folder(inode)?;
                let until = folder.others.stamp.map(|stamp| stamp.holds_until(self.freshness.proved()));
                let is_needless = match most {
                    usize::MAX => until >= Some(need),
                    // Whoever had the turn has just listed it, or tried to.
                    _ => folder.lookup_time < folder.listing_time,
                };
                if is_needless || state.pending.is_held(path) {
                    return Ok(());
                }
                state.is_frozen(path)
            };
            if is_frozen || self.freshness.proved().as_of < need {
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
            state.learn_all(inode, items, &reading)?;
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
    /// The time before which the tree has every save of this name. A pending change counts as later than them all.
    fn known_until(&self, parent: Inode, name: &str, proved: Stamp) -> Result<Option<Duration>> {
        let stamp = self.tree.folder(parent)?.1.slot(name).stamp;
        let is_local = self.is_decided_here(parent, name)?;
        Ok(if is_local { Some(Duration::MAX) } else { stamp.map(|stamp| stamp.holds_until(proved)) })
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
                None => ["", "/"].iter().any(|end| pending.removals().has(&format!("{path}{name}{end}"))),
            })
    }

    fn learn_all(&mut self, inode: Inode, items: Vec<Item>, reading: &Reading) -> Result<()> {
        let (path, folder) = self.tree.folder(inode)?;
        if folder.others.changed > reading.tick || path != reading.folder {
            return Ok(());
        }
        let mut found = BTreeMap::from_iter(folder.slots.keys().map(|name| (name.clone(), None)));
        for item in items.into_iter().filter(|item| !self.pending.removals().has(&item.path)) {
            let name = &item.path[path.len()..];
            let name = name.strip_suffix('/').unwrap_or(name);
            if !matches!(name, "" | "." | "..") && !name.contains('\0') {
                // Of a file and a folder with one name, the file comes first.
                found.entry(name.into()).or_default().get_or_insert(item);
            }
        }
        found.into_iter().try_for_each(|(name, item)| self.learn(inode, &name, item, reading))?;
        let (changed, folder) = (self.tree.tick(), self.tree.folder_mut(inode)?);
        let stamp = reading.stamp_in(folder);
        folder.slots.retain(|_, slot| slot.inode.is_some() || slot.stamp != stamp);
        (folder.others, folder.new_names) = (Slot { inode: None, stamp, changed }, 0);
        Ok(())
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
        let agrees = match (slot.inode.map(|inode| self.tree.node_mut(inode)).transpose()?, &item) {
            (Some(node), Some(item)) if node.folder.is_some() && node.path == item.path => {
                let is_newer =
                    number(item.stored) > number(node.stored) || (item.stored.is_none() && !is_overtaken);
                if node.token.is_none() && is_newer && number(item.stored) != number(node.stored) {
                    node.take_marker(item.stored);
                }
                true
            }
            (Some(node), Some(item)) => node.path == item.path && number(node.stored) == number(item.stored),
            (node, item) => node.is_none() && item.is_none(),
        };
        // A slot that an update has left without a stamp may be older than what that update saw.
        let is_in_doubt = slot.stamp.is_none() && item.as_ref().is_none_or(|item| !item.path.ends_with('/'));
        if (is_overtaken && (!agrees || is_in_doubt)) || (is_local && !agrees) {
            return Ok(());
        }
        if !agrees {
            match item {
                Some(Item { path, stored }) => _ = self.tree.add(parent, Node::of_stored(path, stored))?,
                None => self.tree.detach(parent, name, Standing::Superseded)?,
            }
            if slot.stamp.is_some() {
                self.tree.node_mut(parent)?.changed = wall_time();
            }
        }
        let stamp = reading.stamp_in(self.tree.folder(parent)?.1);
        self.tree.folder_mut(parent)?.slot_mut(name).stamp =
            if agrees { slot.stamp.max(stamp) } else { stamp };
        Ok(())
    }
}
