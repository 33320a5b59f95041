//! The nodes of every ring's Merkle map. Each ring has an archive on disk, and all rings share a bounded cache of
//! decoded nodes.

mod archive;
mod buckets;
mod collector;
mod places;
mod run;
pub mod segment;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use keel_proof::map::{MissingNode, Node, NodeSource};
use keel_proof::{Blob, Epoch, EpochChain, Hash, Header, RingId};
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;

use crate::device::{self, Device};
use crate::page_cache::PageCache;
use archive::{Archive, Files};
use segment::Tag;

pub use collector::{Collection, Collector, Steps, collect};

/// Nodes are synced in pieces of about this size, since a vote's sync may have to wait behind one piece.
const PIECE_BYTES: usize = 512 << 10;

/// The pause between two pieces. It is shortened if the whole write would take longer than [`LONGEST_WRITE`],
/// because the next checkpoint's nodes pile up in memory meanwhile.
const PIECE_SPACING: Duration = Duration::from_millis(25);
const LONGEST_WRITE: Duration = Duration::from_secs(2);

/// With less memory than this for nodes, a checkpoint's write is shorter in proportion, so that less piles up.
const UNHURRIED_MEMORY: u64 = 192 << 20;

/// The nodes that wait for a checkpoint should take the memory for nodes divided by this. The cache gets what they leave,
/// and never less than that share.
const WAITING_ONE_IN: u64 = 3;

/// The nodes' places may take this much more, as a part of the memory for nodes. The rest of them are on disk.
const PLACES_ONE_IN: u64 = 6;

/// The pause before a segment is read again: this many times as long as the last try, since a bad sector takes seconds.
const PAUSE_PER_READ: u32 = 10;
const LEAST_PAUSE: Duration = Duration::from_secs(1);

/// How long a [hold](Nodes::hold) lasts.
const HOLD: Duration = Duration::from_secs(30);

/// A node's key. If two rings have a node in common, each stores its own copy.
type Name = (RingId, Hash);

pub struct Nodes {
    folder: PathBuf,
    files: Arc<Files>,
    archives: RwLock<HashMap<RingId, Arc<Archive>>>,
    decoded: Cache<Name, Arc<Node>, BySize>,
    memory_bytes: u64,
    /// The memory of the last checkpoint's new nodes.
    waiting_bytes: AtomicU64,
    /// See [`keel_machine::Write::HurryCheckpoint`].
    is_hurried: AtomicBool,
    /// See [`Self::limit_cache`].
    cache_limit: Mutex<u64>,
    /// Nodes that were copied from a peer, and are not yet in an archive.
    queued: Mutex<HashMap<Name, Blob>>,
    /// For each child ring, the ancestors that hold the nodes which it has not copied yet: see
    /// [`crate::inherited_nodes`].
    ancestors: Mutex<HashMap<RingId, Vec<RingId>>>,
    /// The rings that this server has left.
    ///
    /// ⚠ The machines' own threads update this set, and not the pack writers. One part may leave a ring, and
    /// another may start to copy it again, before the first part's pack writer has reached the deletion.
    left: Mutex<HashSet<RingId>>,
    deleting: Mutex<()>,
    /// For each ring that has had a recovery, the epoch chain of its latest state transfer. The chain tells whether
    /// the recovery has dropped the state of a checkpoint.
    copied: Mutex<HashMap<RingId, EpochChain>>,
    /// When each ring was last [held](Self::hold).
    held: Mutex<HashMap<RingId, Instant>>,
    stop: Stop,
    /// See [`Steps`].
    pub collecting: Arc<()>,
}

/// Stops the server. A reader of the map can be told only that a node is missing, and would take that for damage.
type Stop = Box<dyn Fn(io::Error) + Send + Sync>;

#[derive(Clone)]
struct BySize;

impl quick_cache::Weighter<Name, Arc<Node>> for BySize {
    fn weight(&self, _: &Name, node: &Arc<Node>) -> u64 {
        memory_of(node)
    }
}

fn memory_of(node: &Arc<Node>) -> u64 {
    node.bytes().len() as u64 + 384
}

struct OfRing(Arc<Nodes>, RingId);

impl NodeSource for OfRing {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        self.0.own(self.1, hash).or_else(|| self.0.inherited(self.1, hash)).ok_or(MissingNode(*hash))
    }

    fn foresee(&self, hashes: &[Hash]) {
        self.0.foresee(self.1, hashes);
    }

    fn scrub(&self, hash: &Hash) -> Result<(), MissingNode> {
        let Self(nodes, ring) = self;
        if nodes.archive(*ring).scrub(hash) {
            return Ok(());
        }
        // ⚠ Evict the node, since the state transfer that is to mend it assumes that any node it can read is stored.
        nodes.decoded.remove(&(*ring, *hash));
        nodes.own(*ring, hash).map(drop).ok_or(MissingNode(*hash))
    }
}

impl Nodes {
    pub fn open(
        folder: PathBuf,
        device: Device,
        page_cache: Arc<PageCache>,
        memory_bytes: u64,
        stop: Stop,
    ) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        let files = Arc::new(Files::new(device, page_cache));
        let mut options = quick_cache::OptionsBuilder::new();
        // A node that is larger than a shard is never admitted, and the cache may be cut to a fraction of its share.
        options.shards((memory_bytes >> 21).clamp(1, 128) as usize);
        options.weight_capacity(memory_bytes).estimated_items_capacity((memory_bytes >> 11) as usize);
        let options =
            options.hot_allocation(crate::config::HOT_SHARE).build().expect("both capacities are given");
        let decoded = Cache::with_options(options, BySize, Default::default(), Default::default());
        let (archives, waiting_bytes, queued, ancestors, left, deleting, copied) = Default::default();
        let nodes = Self {
            folder,
            files,
            archives,
            decoded,
            memory_bytes,
            waiting_bytes,
            is_hurried: false.into(),
            cache_limit: u64::MAX.into(),
            queued,
            ancestors,
            left,
            deleting,
            copied,
            held: Mutex::default(),
            stop,
            collecting: Arc::default(),
        };
        for ring in device::numbers_in(&nodes.folder)? {
            let (folder, files) = (device::numbered(&nodes.folder, ring), Arc::clone(&nodes.files));
            let archive = Archive::open(folder, files, memory_bytes / PLACES_ONE_IN)?;
            nodes.archives.write().insert(RingId(ring), archive.into());
            nodes.fit_places();
        }
        Ok(nodes)
    }

    /// Spills the places of whichever archive has the most in memory, until all of them fit.
    fn fit_places(&self) {
        let archives = Vec::from_iter(self.archives.read().values().cloned());
        let unspilled = |archive: &Arc<Archive>| archive.places.unspilled_bytes();
        while archives.iter().map(unspilled).sum::<u64>() > self.memory_bytes / PLACES_ONE_IN
            && archives.iter().max_by_key(|it| unspilled(it)).is_some_and(|largest| largest.spill_places())
        {
        }
    }

    pub fn places_bytes(&self) -> u64 {
        self.archives.read().values().map(|archive| archive.places.memory_bytes()).sum()
    }

    pub fn cached_bytes(&self) -> u64 {
        self.decoded.weight()
    }

    pub fn waiting_bytes(&self) -> u64 {
        self.waiting_bytes.load(Ordering::Relaxed)
    }

    /// Holds the cache to this size, if that is less than its share.
    pub fn limit_cache(&self, bytes: u64) {
        *self.cache_limit.lock() = bytes;
        self.resize_cache();
    }

    fn resize_cache(&self) {
        let limit = self.cache_limit.lock();
        let left = self.memory_bytes.saturating_sub(self.waiting_bytes());
        let bytes = left.max(self.memory_bytes / WAITING_ONE_IN).min(*limit);
        // The library rounds a capacity up to a multiple of its shards.
        if self.decoded.capacity().abs_diff(bytes) >= self.decoded.num_shards() as u64 {
            self.decoded.set_capacity(bytes);
        }
    }

    pub fn source(self: &Arc<Self>, ring: RingId) -> Arc<dyn NodeSource> {
        Arc::new(OfRing(Arc::clone(self), ring))
    }

    /// Fails if a node that was missed since this time may only have been unreadable. Ask before giving anything up for
    /// want of a node.
    pub fn check_reads_since(&self, began: Instant) -> io::Result<()> {
        self.files.check_reads_since(began)
    }

    /// Reads again what the start could not, until nothing is left of that or the sender of `stopped` is dropped.
    pub fn read_again(&self, stopped: &Receiver<()>) {
        let mut archives = Vec::from_iter(self.archives.read().values().cloned());
        loop {
            let began = Instant::now();
            archives.retain(|archive| archive.read_again());
            let pause = (began.elapsed() * PAUSE_PER_READ).max(LEAST_PAUSE);
            if archives.is_empty() || stopped.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
    }

    pub fn own(&self, ring: RingId, hash: &Hash) -> Option<Arc<Node>> {
        self.decoded.get(&(ring, *hash)).or_else(|| self.load(ring, hash))
    }

    pub fn load_many(&self, ring: RingId, hashes: &[Hash]) {
        let uncached = hashes.iter().copied().filter(|hash| !self.decoded.contains_key(&(ring, *hash)));
        for node in self.archive(ring).read_many(uncached) {
            self.decoded.insert((ring, node.hash()), node.into());
        }
    }

    /// See [`NodeSource::foresee`].
    pub fn foresee(&self, ring: RingId, hashes: &[Hash]) {
        if !self.files.page_cache.is_cold() {
            return;
        }
        let ancestors = self.ancestors_of(ring);
        let archives = Vec::from_iter([ring].into_iter().chain(ancestors).map(|it| (it, self.archive(it))));
        for hash in hashes {
            for (ring, archive) in &archives {
                if self.decoded.contains_key(&(*ring, *hash)) || archive.read_ahead(hash) {
                    break;
                }
            }
        }
    }

    pub fn inherited(&self, ring: RingId, hash: &Hash) -> Option<Arc<Node>> {
        let ancestors = self.ancestors.lock().get(&ring)?.clone();
        ancestors.into_iter().find_map(|ancestor| self.own(ancestor, hash))
    }

    /// How much may be written that the server can do without. That leaves half of the disk's reserve (rule X3).
    pub fn spare_bytes(&self) -> u64 {
        let space = device::space_under(&self.folder).filter(|space| space.total > 0);
        space.map_or(u64::MAX, |space| space.free.saturating_sub(space.reserve() / 2))
    }

    pub fn ancestors_of(&self, ring: RingId) -> Vec<RingId> {
        self.ancestors.lock().get(&ring).cloned().unwrap_or_default()
    }

    pub fn ancestors(&self) -> BTreeMap<RingId, Vec<RingId>> {
        self.ancestors.lock().clone().into_iter().filter(|(_, ancestors)| !ancestors.is_empty()).collect()
    }

    pub fn set_ancestors(&self, ring: RingId, ancestors: Vec<RingId>) {
        self.ancestors.lock().insert(ring, ancestors);
    }

    pub fn archive(&self, ring: RingId) -> Arc<Archive> {
        if let Some(archive) = self.archives.read().get(&ring) {
            return Arc::clone(archive);
        }
        let empty = || Archive::empty(device::numbered(&self.folder, ring.0), Arc::clone(&self.files)).into();
        Arc::clone(self.archives.write().entry(ring).or_insert_with(empty))
    }

    /// Makes copied nodes readable until they are inserted.
    pub fn queue(&self, ring: RingId, nodes: &[(Hash, Blob)]) {
        self.keep(ring);
        self.queued.lock().extend(nodes.iter().map(|(hash, bytes)| ((ring, *hash), bytes.clone())));
    }

    pub fn queued_bytes(&self) -> u64 {
        self.queued.lock().values().map(|bytes| bytes.len() as u64).sum()
    }

    /// Appends queued nodes to the ring's archive. They are durable after [`Self::sync`], or after the ring's next
    /// checkpoint.
    pub fn insert_queued(&self, ring: RingId, nodes: &[(Hash, Blob)]) -> io::Result<()> {
        let decoded = nodes.iter().filter_map(|(_, bytes)| Node::decode(bytes.clone()).ok());
        let archive = self.archive(ring);
        archive.append(&Vec::from_iter(decoded.map(Arc::new)), archive.newest())?;
        self.fit_places();
        let mut queued = self.queued.lock();
        nodes.iter().for_each(|(hash, _)| drop(queued.remove(&(ring, *hash))));
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        let archives: Vec<_> = self.archives.read().values().cloned().collect();
        archives.iter().try_for_each(|archive| archive.sync())
    }

    /// Takes the memory of a checkpoint's new nodes from the cache. As they are stored, the next one's take their place.
    pub fn charge<'a>(&self, waiting: impl Iterator<Item = &'a Arc<Node>>) {
        let bytes = waiting.map(memory_of).sum();
        self.waiting_bytes.store(bytes, Ordering::Relaxed);
        self.resize_cache();
    }

    /// See [`keel_machine::Disk::checkpoint_percent`].
    pub fn waiting_percent(&self) -> u64 {
        self.waiting_bytes() * WAITING_ONE_IN * 100 / self.memory_bytes.max(1)
    }

    pub fn hurry(&self, is_hurried: bool) {
        self.is_hurried.store(is_hurried, Ordering::Relaxed);
    }

    /// Stores a map's new nodes durably, children first, so that the map can drop them from memory. Returns their
    /// size. They are part of a job of `whole` bytes, which sets the pace.
    pub fn flush(&self, ring: RingId, nodes: &[Arc<Node>], whole: usize) -> io::Result<usize> {
        let bytes = size_of_all(nodes);
        let whole = whole * (UNHURRIED_MEMORY / self.memory_bytes.max(1 << 20)).max(1) as usize;
        write_paced(&self.archive(ring), nodes, whole, &self.is_hurried, |node| {
            self.decoded.insert((ring, node.hash()), Arc::clone(node));
            node.mark_flushed();
        })?;
        self.fit_places();
        Ok(bytes)
    }

    pub fn leave(&self, ring: RingId) {
        self.left.lock().insert(ring);
    }

    /// Cancels the deletion of a ring that was left. If the deletion has begun, this waits for it to finish.
    pub fn keep(&self, ring: RingId) {
        let was_left = self.left.lock().remove(&ring);
        if was_left {
            drop(self.deleting.lock());
        }
    }

    /// See [`keel_machine::Write::BeginCopy`]. For a ring that has had a recovery, it waits while the collector deletes.
    pub fn begin_copy(&self, epoch_chain: &EpochChain) {
        self.keep(epoch_chain.ring());
        if epoch_chain.since(Epoch(0)).iter().any(|change| change.recovery_order().is_some()) {
            self.copied.lock().insert(epoch_chain.ring(), epoch_chain.clone());
        }
    }

    /// See [`keel_machine::Write::HoldNodes`].
    pub fn hold(&self, ring: RingId) {
        self.held.lock().insert(ring, Instant::now());
    }

    fn is_held(&self, ring: RingId) -> bool {
        self.held.lock().get(&ring).is_some_and(|at| at.elapsed() < HOLD)
            && !device::nearly_full(&self.folder)
    }

    /// Deletes segments that neither the state at `header` nor those of the `heirs` need. Does nothing if a state transfer has
    /// shown that a recovery dropped one of them: the transfer may rely on any node in them, and its checkpoint will reinstate them.
    fn delete_segments(
        &self,
        ring: RingId,
        header: &Header,
        heirs: &[(RingId, Header)],
        numbers: impl Iterator<Item = u32>,
    ) -> io::Result<()> {
        let copied = self.copied.lock();
        let is_dropped = |(heir, at): &(RingId, Header)| {
            copied.get(heir).is_some_and(|chain| chain.has_lost(at.epoch, at.height))
        };
        if heirs.iter().any(is_dropped) {
            return Ok(());
        }
        if copied.get(&ring).is_some_and(|epoch_chain| epoch_chain.has_lost(header.epoch, header.height)) {
            return Ok(());
        }
        let mut deleted = Vec::new();
        for number in numbers {
            deleted.extend(self.archive(ring).delete(number)?);
        }
        // ⚠ Evict the deleted nodes. A reader of an older state may have cached them again, and a state transfer
        // assumes that any node it can read is stored.
        if !deleted.is_empty() {
            deleted.sort_unstable();
            self.evict(ring, |node| deleted.binary_search(&Tag::of(&node.hash())).is_ok());
        }
        Ok(())
    }

    /// Deletes the oldest segments of the largest archives, until those of the projects' rings fit in this size.
    fn evict_down_to(&self, most_bytes: u64) -> io::Result<()> {
        let mut archives = self.archives.read().clone();
        archives.remove(&RingId::CATALOG);
        while archives.values().map(|archive| archive.bytes()).sum::<u64>() > most_bytes
            && let Some((ring, largest)) = archives.iter().max_by_key(|(_, archive)| archive.bytes())
            && let Some(oldest) = largest.oldest()
        {
            let mut deleted = largest.delete(oldest)?;
            deleted.sort_unstable();
            self.evict(*ring, |node| deleted.binary_search(&Tag::of(&node.hash())).is_ok());
        }
        Ok(())
    }

    pub fn is_left(&self, ring: RingId) -> bool {
        self.left.lock().contains(&ring)
    }

    pub fn delete_if_left(&self, ring: RingId) -> io::Result<()> {
        let _deleting = self.deleting.lock();
        if self.is_left(ring) {
            self.archive(ring).delete_all()?;
            self.evict(ring, |_| true);
        }
        Ok(())
    }

    fn evict(&self, ring: RingId, is_dead: impl Fn(&Node) -> bool) {
        self.decoded.retain(|(of, _), node| *of != ring || !is_dead(node));
    }

    fn load(&self, ring: RingId, hash: &Hash) -> Option<Arc<Node>> {
        let queued = self.queued.lock().get(&(ring, *hash)).cloned();
        let node = Arc::new(match queued {
            Some(bytes) => Node::decode(bytes).ok().filter(|node| node.hash() == *hash)?,
            None => self.archive(ring).read(hash).map_err(&self.stop).ok()??,
        });
        self.decoded.insert((ring, *hash), Arc::clone(&node));
        Some(node)
    }
}

pub fn size_of_all(nodes: &[Arc<Node>]) -> usize {
    nodes.iter().map(|node| node.bytes().len()).sum()
}

/// Appends nodes and syncs them, in paced pieces. The nodes are part of a job of `whole` bytes, which sets the
/// pace. `stored` is called for each node once it is durable.
fn write_paced(
    archive: &Archive,
    nodes: &[Arc<Node>],
    whole: usize,
    is_hurried: &AtomicBool,
    stored: impl Fn(&Arc<Node>),
) -> io::Result<()> {
    let [pieces, in_all] = [size_of_all(nodes), whole].map(|bytes| bytes.div_ceil(PIECE_BYTES).max(1));
    let newest = archive.newest();
    let (start, spacing) = (Instant::now(), PIECE_SPACING.min(LONGEST_WRITE / in_all as u32));
    for (nth, piece) in (0..).zip(nodes.chunks(nodes.len().div_ceil(pieces).max(1))) {
        if !is_hurried.load(Ordering::Relaxed) {
            thread::sleep((spacing * nth).saturating_sub(start.elapsed()));
        }
        archive.append(piece, newest)?;
        archive.sync()?;
        piece.iter().for_each(&stored);
    }
    archive.sync()
}
