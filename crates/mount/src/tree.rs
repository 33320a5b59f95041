//! The files and folders that the mount knows, by inode and by name.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use keel::exact::Content;
use keel::{Attributes, Kind, Timestamp};
use rustix::io::Errno;

use crate::Result;
use crate::freshness::Stamp;
use crate::journal::{Change, Token};
use crate::remote::{Reader, Stored};

/// No number is used twice.
pub type Inode = u64;
pub const ROOT: Inode = 1;

/// How many names that others have made a folder keeps track of, before it gives up its listing.
const MOST_NEW_NAMES: usize = if cfg!(test) { 4 } else { 1024 };

pub struct Tree {
    nodes: HashMap<Inode, Node>,
    next_inode: Inode,
    /// Orders changes of names against the starts of reads. See [`Slot::changed`].
    clock: u64,
}

pub struct Node {
    /// The path in the project. A folder's ends in a slash, unless it is empty.
    pub path: String,
    /// The path that it had before a conflict.
    pub lost_path: Option<String>,
    pub parent: Inode,
    pub standing: Standing,
    /// With a mode and a time.
    pub attributes: Attributes,
    pub changed: Timestamp,
    /// The time of access, if a program has set it. It is not saved.
    pub accessed: Option<Timestamp>,
    pub stored: Option<Stored>,
    /// Its change that Keel does not have yet.
    pub token: Option<Token>,
    /// How often the kernel has been given the inode, and has not forgotten it.
    pub references: u64,
    /// Until then, a file that has not been opened does not count as shown: a rename looks its target up unasked.
    pub is_news_until: Duration,
    /// Until then, the kernel may come to this folder by a name that it has kept.
    pub is_kept_until: Duration,
    pub opens: u32,
    pub writers: u32,
    /// Whether a program has asked for a lock on it.
    pub is_for_locking: bool,
    /// Whether it has had a lease while it was new and not yet saved.
    pub was_leased_unsaved: bool,
    /// Whether a program has opened it to append.
    pub has_had_an_appender: bool,
    /// Whether a lock has ever brought it up to date.
    pub has_had_other_bytes: bool,
    /// The version that a lock has given it, until the kernel has dropped what it had of the earlier one.
    pub unknown_to_kernel: Option<keel::VersionNumber>,
    /// Whether a program has set its mode since it was last saved.
    pub has_new_mode: bool,
    pub reader: Option<(Content, Arc<dyn Reader>)>,
    /// When its bytes were last fetched, in the prefetcher's count, and whether nobody has read them since.
    pub fetched_at: u64,
    pub is_fetched_ahead: bool,
    pub folder: Option<Box<Folder>>,
}

pub enum Standing {
    Named,
    /// Someone else has replaced or removed it. Those who have it open still read it.
    Superseded,
    /// Its change met a conflict, and goes on under another name.
    Displaced,
    /// It was removed here while it was open. What is written to it goes nowhere else.
    Unlinked(Box<Change>),
}

#[derive(Default)]
pub struct Folder {
    pub slots: BTreeMap<String, Slot>,
    /// What is known of every name that has no slot: the last whole listing did not have it.
    pub others: Slot,
    /// The tree's clock when the feed last showed a change in or below the folder, and how many new names it has shown
    /// since the last listing.
    pub last_news: u64,
    pub new_names: usize,
    /// What a listing is thought to take, and what single lookups have taken since the last.
    pub listing_time: Duration,
    pub lookup_time: Duration,
    pub files_read: u64,
    /// Whether a read of one name has added or taken it since the last listing, so that the names are of two states.
    pub is_mixed: bool,
    /// Whether it has had a path whose next part is not [a name](is_a_name).
    pub may_hide_paths: bool,
    /// The feed's stamp when a program last listed it.
    pub shown: Option<Stamp>,
    /// A listing excludes every other read of the folder, so none is newer than it.
    pub reads: Arc<tokio::sync::RwLock<()>>,
}

/// What is known of one name.
#[derive(Clone, Copy, Default)]
pub struct Slot {
    pub inode: Option<Inode>,
    pub stamp: Option<Stamp>,
    /// The tree's clock when this last changed. A read that began earlier may be older, so it changes nothing.
    pub changed: u64,
    /// Whether the last that had the name was removed here.
    pub is_removed: bool,
}

impl Node {
    pub fn new(path: String, attributes: Attributes, changed: Timestamp, stored: Option<Stored>) -> Self {
        let Attributes { kind, mode, modified } = attributes;
        let mode = mode.unwrap_or(if kind == Kind::Folder { 0o755 } else { 0o644 });
        Self {
            path,
            lost_path: None,
            parent: ROOT,
            standing: Standing::Named,
            attributes: Attributes::new(kind, mode, modified.unwrap_or(changed)),
            changed,
            accessed: None,
            stored,
            token: None,
            references: 0,
            is_news_until: Duration::ZERO,
            is_kept_until: Duration::ZERO,
            opens: 0,
            writers: 0,
            is_for_locking: false,
            was_leased_unsaved: false,
            has_had_an_appender: false,
            has_had_other_bytes: false,
            unknown_to_kernel: None,
            has_new_mode: false,
            reader: None,
            fetched_at: 0,
            is_fetched_ahead: false,
            folder: (kind == Kind::Folder).then(Box::default),
        }
    }

    /// A version in Keel, or a folder that has no marker.
    pub fn of_stored(path: String, stored: Option<Stored>) -> Self {
        let attributes = stored.map_or(Attributes::bare(Kind::Folder), |stored| stored.attributes);
        Self::new(path, attributes, stored.map_or_else(wall_time, |stored| stored.time), stored)
    }

    /// Gives a folder the mode and the times of this marker.
    pub fn take_marker(&mut self, marker: Option<Stored>) {
        let Self { attributes, changed, stored, .. } = Self::of_stored(String::new(), marker);
        (self.attributes, self.changed, self.stored) = (attributes, changed, stored);
    }

    /// Whether this is a later version of its file, with the same bytes.
    pub fn is_only_described_by(&self, path: &str, theirs: Stored) -> bool {
        let is_alike = |own: Stored| own.number < theirs.number && own.content == theirs.content;
        let is_a_file = self.attributes.kind == Kind::File && theirs.attributes.kind == Kind::File;
        self.path == path && is_a_file && !theirs.is_lost && self.stored.is_some_and(is_alike)
    }

    pub fn is_named(&self) -> bool {
        matches!(self.standing, Standing::Named)
    }

    /// A change that starts from what Keel has.
    pub fn new_change(&self) -> Change {
        Change::new(self.path.clone(), self.attributes, self.stored.map(|it| (it.number, it.content)))
    }
}

impl Folder {
    pub fn slot(&self, name: &str) -> Slot {
        self.slots.get(name).copied().unwrap_or(self.others)
    }

    pub fn slot_mut(&mut self, name: &str) -> &mut Slot {
        self.slots.entry(name.into()).or_insert(self.others)
    }

    pub fn children(&self) -> impl DoubleEndedIterator<Item = (&str, Inode)> {
        self.slots.iter().filter_map(|(name, slot)| Some((name.as_str(), slot.inode?)))
    }
}

impl Tree {
    pub fn new(root: Node) -> Self {
        Self { nodes: HashMap::from([(ROOT, root)]), next_inode: ROOT + 1, clock: 0 }
    }

    pub fn has_writers(&self) -> bool {
        self.nodes.values().any(|node| node.writers > 0)
    }

    pub fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    pub fn node(&self, inode: Inode) -> Result<&Node> {
        Ok(self.nodes.get(&inode).ok_or(Errno::STALE)?)
    }

    pub fn node_mut(&mut self, inode: Inode) -> Result<&mut Node> {
        Ok(self.nodes.get_mut(&inode).ok_or(Errno::STALE)?)
    }

    /// A folder that has not been removed, with its path.
    pub fn folder(&self, inode: Inode) -> Result<(&str, &Folder)> {
        let node = Some(self.node(inode)?).filter(|node| node.is_named()).ok_or(Errno::NOENT)?;
        Ok((&node.path, node.folder.as_ref().ok_or(Errno::NOTDIR)?))
    }

    pub fn folder_mut(&mut self, inode: Inode) -> Result<&mut Folder> {
        let node = Some(self.node_mut(inode)?).filter(|node| node.is_named()).ok_or(Errno::NOENT)?;
        Ok(node.folder.as_mut().ok_or(Errno::NOTDIR)?)
    }

    pub fn child(&self, parent: Inode, name: &str) -> Result<Option<Inode>> {
        Ok(self.folder(parent)?.1.slot(name).inode)
    }

    /// Gives a new node its name, which its path ends in.
    pub fn add(&mut self, parent: Inode, node: Node) -> Result<Inode> {
        self.folder(parent)?;
        let inode = self.next_inode;
        self.next_inode += 1;
        self.nodes.insert(inode, node);
        self.attach(parent, inode).map(|()| inode)
    }

    /// Puts a node in a folder, under the name that its path ends in. It supersedes any that had the name.
    pub fn attach(&mut self, parent: Inode, inode: Inode) -> Result<()> {
        let node = self.node_mut(inode)?;
        node.parent = parent;
        let name = name_of(&node.path).to_owned();
        self.detach(parent, &name, Standing::Superseded)?;
        self.folder_mut(parent)?.slot_mut(&name).inode = Some(inode);
        Ok(())
    }

    /// The folder that holds this path. Those on the way that are missing are added, without markers.
    pub fn make_way(&mut self, path: &str) -> Result<Inode> {
        let (top, mut parent) = (self.nodes[&ROOT].path.len(), ROOT);
        for folder in folders_of(path).filter(|folder| folder.len() > top && *folder != path) {
            parent = match self.child(parent, name_of(folder))? {
                Some(inode) => inode,
                None => self.add(parent, Node::of_stored(folder.into(), None))?,
            };
        }
        self.folder(parent).map(|_| parent)
    }

    /// Takes a name away, and returns the node that had it.
    pub fn take(&mut self, parent: Inode, name: &str) -> Result<Option<Inode>> {
        let now = self.tick();
        let slot = self.folder_mut(parent)?.slot_mut(name);
        (slot.changed, slot.stamp, slot.is_removed) = (now, None, false);
        Ok(slot.inode.take())
    }

    /// Takes a name away for good. The node stays as long as the kernel knows it.
    pub fn detach(&mut self, parent: Inode, name: &str, standing: Standing) -> Result<()> {
        let Some(top) = self.take(parent, name)? else { return Ok(()) };
        let mut standing = Some(standing);
        for inode in self.subtree(top) {
            self.node_mut(inode)?.standing = standing.take().unwrap_or(Standing::Superseded);
            self.drop_if_unused(inode);
        }
        Ok(())
    }

    /// A node and all below it, each folder before what is in it.
    pub fn subtree(&self, top: Inode) -> Vec<Inode> {
        let (mut inodes, mut next) = (vec![top], 0);
        while let Some(inode) = inodes.get(next) {
            if let Some(folder) = self.nodes.get(inode).and_then(|node| node.folder.as_ref()) {
                inodes.extend(folder.children().map(|(_, child)| child));
            }
            next += 1;
        }
        inodes
    }

    pub fn drop_if_unused(&mut self, inode: Inode) {
        if self.nodes.get(&inode).is_some_and(|node| !node.is_named() && is_unused(node)) {
            self.nodes.remove(&inode);
        }
    }

    /// Forgets what is in a folder, if nothing there is in use. So the kernel's cache of names bounds this one.
    pub fn evict_below(&mut self, top: Inode) {
        let (inodes, now) = (self.subtree(top), self.tick());
        if inodes.iter().all(|inode| self.nodes.get(inode).is_some_and(is_unused))
            && let Ok(folder) = self.folder_mut(top)
        {
            (folder.slots, folder.others) = (BTreeMap::new(), Slot { changed: now, ..Slot::default() });
            inodes[1..].iter().for_each(|inode| _ = self.nodes.remove(inode));
        }
    }

    /// Makes all that is known below a folder be read again.
    pub fn doubt_below(&mut self, top: Inode) {
        let now = self.tick();
        for inode in self.subtree(top) {
            if let Ok(folder) = self.folder_mut(inode) {
                for slot in folder.slots.values_mut().chain([&mut folder.others]) {
                    (slot.stamp, slot.changed) = (None, now);
                }
            }
        }
    }

    /// Notes that the feed has shown a change at this path, some time after the round of this stamp. The folders on the way
    /// may have come or gone with it.
    pub fn note_news(&mut self, path: &str, before: Stamp) {
        let (now, top) = (self.tick(), self.nodes[&ROOT].path.len());
        let mut parent = Some(ROOT);
        for name in path[top..].split_terminator('/') {
            let Some(Ok(folder)) = parent.map(|parent| self.folder_mut(parent)) else { break };
            if !is_a_name(name) {
                folder.may_hide_paths = true;
                break;
            }
            let is_new = !folder.slots.contains_key(name);
            (folder.last_news, folder.new_names) = (now, folder.new_names + usize::from(is_new));
            let slot = if is_new && folder.new_names > MOST_NEW_NAMES {
                &mut folder.others
            } else {
                folder.slot_mut(name)
            };
            (slot.stamp, parent) = (slot.stamp.map(|stamp| stamp.ended(Some(before))), slot.inode);
        }
    }

    /// Notes that an update of this path has ended, so that no read that began earlier undoes it, nor takes away a folder
    /// on the way there. Without a stamp, the name must be read again.
    pub fn note_update(&mut self, path: &str, stamp: Option<Stamp>) {
        let (now, top) = (self.tick(), self.nodes[&ROOT].path.len());
        let (mut parent, mut names) = (Some(ROOT), path[top..].split_terminator('/').peekable());
        while let Some(name) = names.next()
            && let Some(Ok(folder)) = parent.map(|parent| self.folder_mut(parent))
        {
            let slot = folder.slot_mut(name);
            (slot.changed, parent) = (now, slot.inode);
            if names.peek().is_none() || (stamp.is_none() && parent.is_none()) {
                slot.stamp = stamp;
            }
        }
    }
}

fn is_unused(node: &Node) -> bool {
    node.references == 0 && node.opens == 0 && node.token.is_none()
}

/// Whether a disk can hold this part of a path. S3 can save others.
pub fn is_a_name(part: &str) -> bool {
    !matches!(part, "" | "." | "..") && !part.contains('\0')
}

/// The last part of a path, without a slash.
pub fn name_of(path: &str) -> &str {
    path.strip_suffix('/').unwrap_or(path).rsplit('/').next().unwrap_or_default()
}

/// The path of the folder that holds this file or folder.
pub fn folder_of(path: &str) -> &str {
    folders_of(path.strip_suffix('/').unwrap_or(path)).last().unwrap_or_default()
}

/// Whether a path is that of this file or folder, or of something below it.
pub fn is_within(path: &str, top: &str) -> bool {
    path == top || ((top.is_empty() || top.ends_with('/')) && path.starts_with(top))
}

/// The paths of the folders on the way to this one, outermost first. A folder's own is the last.
pub fn folders_of(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(index, _)| &path[..=index])
}

pub fn wall_time() -> Timestamp {
    SystemTime::now().into()
}
