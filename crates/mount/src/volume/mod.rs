//! The file system: what Keel has, with the pending changes laid over it.
//!
//! Callers must do as the kernel does: change the names of one folder one at a time, pass only inodes that they hold, and
//! run each call to its end.

mod alike;
mod attempt;
mod claims;
mod early;
mod files;
mod folder_times;
mod freeze;
mod kept_names;
mod leases;
mod links;
mod locks;
mod lookup;
mod moves;
mod names;
mod namesakes;
mod outcome;
mod prefetch;
mod recovery;
mod rename;
mod sending;
mod sync;
mod turns;
mod unread;
mod unsent;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use early::EarlyUpload;
pub use files::Description;
use keel::exact::Round;
use keel::{Attributes, Kind, Timestamp, VersionNumber};
pub use lookup::Listed;
pub use names::{NAME_BYTES, New};
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::{Notify, RwLock};
use tokio_util::task::AbortOnDropHandle;

use crate::basis::Bases;
use crate::freshness::{Freshness, Stamp};
use crate::journal::{Change, Failures, Log, Move, Notice, Spool};
use crate::lock_table::Lock;
use crate::pending::Pending;
use crate::remote::{Holder, Remote};
use crate::tree::{Inode, Node, ROOT, Standing, Tree};
use crate::{Error, Result};

/// How long after another's save the mount may still show what was before. The promise is a second.
const WINDOW: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    WithinASecond,
    /// Each lookup and each listing has all that was saved before it.
    Fresh,
    /// Nothing ever changes, as in a snapshot.
    Fixed,
}

pub struct Settings {
    /// The path of the mounted folder.
    pub top: String,
    pub recency: Recency,
    pub trusts_links: bool,
    /// A guest may not. Her link would be refused only later, and hold up all her later changes.
    pub may_save_links: bool,
    pub is_writable: bool,
    /// `None` if the user may not write, and so can save no lease.
    pub holder: Option<Holder>,
    /// The cluster's, when the mount began.
    pub level: keel::exact::Ruleset,
    pub tell: Box<dyn Fn(Notice) + Send + Sync>,
}

pub struct Volume {
    remote: Arc<dyn Remote>,
    freshness: Arc<Freshness>,
    settings: Settings,
    state: Mutex<State>,
    spool: Mutex<Spool>,
    journal: PathBuf,
    /// Held while a move that was cut short is taken up.
    finishing: tokio::sync::Mutex<()>,
    /// Held while segments are deleted, so that their room is free when any sweep returns.
    sweeping: Mutex<()>,
    /// See [`Attempt::run`](crate::journal::Attempt::run).
    run: u64,
    /// The rename of a folder excludes every other change of names.
    naming: RwLock<()>,
    /// Wakes the task that sends changes.
    work: Notify,
    thawed: Notify,
    unlocked: Notify,
    new_lease: Notify,
    /// Each early upload holds a clone.
    early_uploads: Arc<()>,
    /// Has the kernel pass on the pages of a file that programs have changed through mappings. It blocks until then.
    pub write_back: OnceLock<Arc<dyn Fn(Inode) + Send + Sync>>,
}

struct State {
    tree: Tree,
    pending: Pending,
    /// The paths, with no final slash, whose fate Keel is deciding for a caller who waits. Nothing at or below one is
    /// looked up or sent meanwhile.
    frozen: Vec<String>,
    load: sending::Load,
    prefetch: prefetch::Prefetch,
    failures: Failures,
    bases: Bases,
    walks: links::Walks,
    /// The versions of files that a notice has said to hide a folder.
    hiding: BTreeSet<(String, VersionNumber)>,
    /// The moves that were cut short.
    moves: Vec<Arc<Move>>,
    /// The old and the new path of each rename that has failed with `EXDEV`. Its program may copy, and then remove.
    crossings: BTreeMap<String, String>,
    /// The files that were made exclusively in Keel and still have their names, since any of them may be a lock.
    lock_files: BTreeSet<String>,
    locked: locks::Locked,
    unlocked: leases::Unlocked,
    awaited_locks: Vec<(Inode, Lock)>,
    leases: leases::Leases,
    claims: claims::Claims,
    /// The latest marker of the mounted folder that the feed has shown.
    top_marker: Option<VersionNumber>,
    /// When that marker was last read.
    top_read: Stamp,
    /// The time of the newest of the others' changes that the tree has taken in since the last call began.
    latest_learned: Option<i64>,
    /// When a call last began after one that may have been newer than the last round.
    news_shown_at: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Stat {
    pub inode: Inode,
    pub attributes: Attributes,
    pub size: u64,
    pub changed: Timestamp,
    pub accessed: Option<Timestamp>,
    pub is_unlinked: bool,
}

/// A volume's own tasks, which end when this is dropped.
pub type Tasks = Vec<AbortOnDropHandle<()>>;

impl Volume {
    /// Takes up the changes in this journal. The volume has all that was saved before the call.
    pub async fn start(
        remote: Arc<dyn Remote>,
        journal: &Path,
        settings: Settings,
    ) -> Result<(Arc<Self>, Tasks)> {
        let freshness = Freshness::start(remote.clone()).await?;
        let top_read = freshness.proved();
        let marker = if settings.top.is_empty() { None } else { remote.find(&settings.top).await? };
        let tree = Tree::new(Node::of_stored(settings.top.clone(), marker.and_then(|item| item.stored)));
        let spool = Spool::open(journal)?;
        let mut recovered = Log::recover(journal, &spool)?;
        recovered.stop_at_loss(|path| outcome::copy_of(path, &settings.top, fastrand::u32(..)));
        let log = Log::open(journal, &recovered, settings.level)?;
        let cut_short = recovered.cut_short.into_iter().map(|path| Notice::CutShort { path });
        cut_short.chain(recovered.given_up).for_each(|notice| (settings.tell)(notice));
        let pending = Pending::new(log, recovered.changes.into_iter().zip(recovered.closes), remote.now());
        let (frozen, load, prefetch, locked, leases, top_marker) = Default::default();
        let state = Mutex::new(State {
            tree,
            pending,
            frozen,
            load,
            prefetch,
            failures: Failures::open(journal)?,
            moves: Vec::from_iter(Move::all(journal)?.into_iter().map(Arc::new)),
            bases: Default::default(),
            walks: Default::default(),
            crossings: Default::default(),
            hiding: Default::default(),
            lock_files: Default::default(),
            locked,
            unlocked: Default::default(),
            awaited_locks: Vec::new(),
            leases,
            claims: Default::default(),
            top_marker,
            top_read,
            latest_learned: None,
            news_shown_at: Duration::ZERO,
        });
        let (spool, run, (sweeping, naming, work, thawed, unlocked, new_lease, early_uploads)) =
            (Mutex::new(spool), fastrand::u64(..), Default::default());
        let volume = Arc::new(Self {
            remote,
            freshness,
            settings,
            state,
            spool,
            journal: journal.into(),
            finishing: Default::default(),
            sweeping,
            run,
            naming,
            work,
            thawed,
            unlocked,
            new_lease,
            early_uploads,
            write_back: OnceLock::new(),
        });
        let weak = Arc::downgrade(&volume);
        _ = volume.freshness.on_changes.set(Box::new(move |news, before| {
            if let Some(volume) = weak.upgrade() {
                let mut state = volume.state.lock();
                for news in news {
                    if news.path == volume.settings.top {
                        state.top_marker = news.is_live.then_some(news.number);
                    }
                    state.move_times(news);
                    state.tree.note_news(&news.path, before);
                }
            }
        }));
        // One that Keel refuses stays pending.
        if let Err(error @ Error::Unavailable(_)) = volume.finish_moves("").await {
            return Err(error);
        }
        volume.recover().await?;
        let mut tasks = vec![
            tokio::spawn(volume.clone().send_changes()),
            tokio::spawn(volume.clone().keep_leases()),
            tokio::spawn(volume.clone().keep_moving()),
        ];
        if volume.settings.recency != Recency::Fixed {
            tasks.push(tokio::spawn(volume.freshness.clone().keep_ahead()));
        }
        Ok((volume, Vec::from_iter(tasks.into_iter().map(AbortOnDropHandle::new))))
    }

    pub fn stat(&self, inode: Inode) -> Result<Stat> {
        self.state.lock().stat(inode)
    }

    pub fn path(&self, inode: Inode) -> Result<String> {
        Ok(self.state.lock().tree.node(inode)?.path.clone())
    }

    pub fn is_fixed(&self) -> bool {
        self.settings.recency == Recency::Fixed
    }

    pub fn is_writable(&self) -> bool {
        self.settings.is_writable
    }

    pub fn has_writers(&self) -> bool {
        self.state.lock().tree.has_writers()
    }

    pub fn usage(&self) -> Round {
        self.freshness.last_round()
    }

    /// Gives up references that lookups and new names have returned.
    pub fn forget(&self, inode: Inode, count: u64) {
        let tree = &mut self.state.lock().tree;
        let Ok(node) = tree.node_mut(inode) else { return };
        node.references = node.references.saturating_sub(count);
        if inode != ROOT && node.references == 0 && node.is_named() && node.folder.is_some() {
            tree.evict_below(inode);
        }
        tree.drop_if_unused(inode);
    }
}

impl State {
    /// The change that holds a node's bytes, unless they are just those of its version.
    fn change_of<'a>(&'a self, node: &'a Node) -> Option<&'a Change> {
        match &node.standing {
            Standing::Unlinked(change) => Some(change),
            _ => Some(&self.pending.get(node.token?)?.change),
        }
    }

    fn stat(&self, inode: Inode) -> Result<Stat> {
        let node = self.tree.node(inode)?;
        let saved_size = node.stored.map_or(0, |stored| stored.content.size);
        let size = self.change_of(node).map_or(saved_size, |change| change.contents.size());
        let is_unlinked = matches!(node.standing, Standing::Unlinked(_));
        Ok(Stat {
            inode,
            attributes: node.attributes,
            size,
            changed: node.changed,
            accessed: node.accessed,
            is_unlinked,
        })
    }

    /// Returns a node to the caller, who holds it until [`Volume::forget`].
    fn hand_out(&mut self, inode: Inode) -> Result<Stat> {
        self.tree.node_mut(inode)?.references += 1;
        self.stat(inode)
    }

    fn is_frozen(&self, path: &str) -> bool {
        let is_below =
            |top: &String| path.strip_prefix(top).is_some_and(|it| it.is_empty() || it.starts_with('/'));
        self.frozen.iter().any(is_below)
    }

    /// A child that must exist, and be a folder or not.
    fn child_of_kind(&self, parent: Inode, name: &str, is_folder: bool) -> Result<Inode> {
        let inode = self.tree.child(parent, name)?.ok_or(Errno::NOENT)?;
        match (self.tree.node(inode)?.attributes.kind == Kind::Folder, is_folder) {
            (true, false) => Err(Error::Posix(Errno::ISDIR)),
            (false, true) => Err(Error::Posix(Errno::NOTDIR)),
            _ => Ok(inode),
        }
    }
}
