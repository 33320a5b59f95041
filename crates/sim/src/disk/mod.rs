//! A simulated disk, which keeps exactly what [`Disk`] and [`Write`] promise, and no more.
//!
//! The vote log and the verification of checkpoints are the store's own code. Chunks and Merkle nodes are kept in
//! maps in memory.

mod page_cache;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use keel_machine::{
    Disk, Fallback, Kept, Lease, Leases, Lookup, Provenance, Recovered, Run, Snapshot, Space, Write,
};
use keel_proof::content::ChunkId;
use keel_proof::map::{MissingNode, Node, NodeSource};
use keel_proof::{Blob, Directory, Epoch, Hash, Height, Key, RingId, Role, Time, Verifier, VersionNumber};
use keel_store::log::{Files, Log, MemoryFiles};
use keel_store::{Checkpoint, Pins};
use parking_lot::Mutex;

use self::page_cache::PageCache;
pub use self::page_cache::{Misses, Reader};
use crate::SeededRng;

/// Small, so that every run fills and reuses segments, and evicts from the cache.
const SEGMENT_BYTES: u64 = 64 * 1024;
const CACHED_CHUNKS: usize = 24;
const RUNS_A_READ: usize = 20;

/// What a fault destroys on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// One byte of the vote log.
    Log,
    /// About a fifth of the chunks. The disk lists them as kept until they are read.
    Chunks,
    /// About a fifth of the Merkle nodes.
    Nodes,
    /// All nodes, checkpoints and leases.
    Index,
}

/// Clones share one disk.
#[derive(Clone, Default)]
pub struct SimulatedDisk {
    log: MemoryFiles,
    contents: Arc<Mutex<Contents>>,
}

#[derive(Clone, Default)]
struct Contents {
    chunks: BTreeMap<ChunkId, Chunk>,
    pins: Pins,
    /// The chunks that have been set aside without their versions.
    unlisted: Vec<Hash>,
    cache: VecDeque<(ChunkId, Blob)>,
    nodes: BTreeMap<(RingId, Hash), Arc<Node>>,
    /// The nodes written since the last sync, in order. A crash keeps a random prefix of them.
    unsynced_nodes: Vec<(RingId, Hash)>,
    checkpoints: BTreeMap<RingId, Checkpoint>,
    /// The epoch and height of each ring's checkpoint, if it verified at the last start or was made since.
    heights: BTreeMap<RingId, (Epoch, Height)>,
    /// What a cache keeps beside each checkpoint, and beside each that is still to be stored.
    keeping: BTreeMap<RingId, Option<keel_proof::Certificate>>,
    keeping_next: BTreeMap<RingId, VecDeque<Option<Box<Snapshot>>>>,
    nearly_full: bool,
    /// Whether every read of a node fails for now.
    hides_nodes: bool,
    /// The size of the disk, of which only chunks take any. `None` is without limit.
    capacity: Option<u64>,
    /// The size of the new nodes of the largest checkpoint since the disk was last resized.
    largest_checkpoint: u64,
    scrubbed: Option<Blob>,
    /// The versions that were set aside, each with its content if that was one chunk on this disk.
    set_aside: BTreeMap<(Key, VersionNumber), Option<Blob>>,
    fallbacks: BTreeMap<Hash, Fallback>,
    /// The notes that a ring's content is whole, and those that are not yet durable.
    marks: BTreeMap<RingId, Blob>,
    unsynced_marks: BTreeMap<RingId, Blob>,
    losses: u64,
    /// By the height just below each.
    runs: BTreeMap<(RingId, Height), Run>,
    /// For [`Provenance`]: how often the machine has lost its memory or the log a record, and whether that memory shows
    /// a loss.
    streak: u64,
    is_short: bool,
    /// `None` if all of the disk fits in memory.
    page_cache: Option<PageCache>,
}

#[derive(Clone, Default)]
struct Chunk {
    bytes: Blob,
    synced: bool,
    /// The chunk is in a synced group of the vote log. If it is not also `synced`, only the log's recovery brings
    /// it back after a crash.
    in_log: bool,
    rotten: bool,
    lease: Option<Leases>,
    synced_lease: Option<Leases>,
}

impl SimulatedDisk {
    /// A separate disk with the same contents.
    pub fn copy(&self) -> Self {
        Self { log: self.log.copy(), contents: Arc::new(Mutex::new(self.contents.lock().clone())) }
    }

    /// Has the next start find that the machine's memory counted more records than the log has.
    pub fn fall_short(&self) {
        self.contents.lock().is_short = true;
    }

    /// Has the machine's memory no longer vouch for the log.
    pub fn end_streak(&self) {
        self.contents.lock().streak += 1;
    }

    /// Empties the page cache, as at the start of a process. Unless `is_cold`, the whole disk counts as cached.
    pub fn reset_page_cache(&self, is_cold: bool) {
        self.contents.lock().page_cache = is_cold.then(PageCache::default);
    }

    /// The cache misses since the start of the process.
    pub fn misses(&self) -> Misses {
        self.contents.lock().page_cache.as_ref().map(|page_cache| page_cache.misses).unwrap_or_default()
    }

    /// Runs the lookups as this reader, and returns the reader's state afterwards.
    fn read_as(&self, reader: Reader, lookups: &[Lookup]) -> Reader {
        self.swap_reader(reader);
        lookups.iter().for_each(|lookup| lookup.run(self));
        self.swap_reader(Reader::Machine)
    }

    /// Sets the reader that later cache misses are charged to, and returns the previous reader.
    pub fn swap_reader(&self, reader: Reader) -> Reader {
        let mut contents = self.contents.lock();
        contents
            .page_cache
            .as_mut()
            .map_or(reader, |page_cache| std::mem::replace(&mut page_cache.reader, reader))
    }

    pub fn log_contains(&self, bytes: &[u8]) -> bool {
        self.log.contain(bytes)
    }

    /// Recovers the vote log. Also returns the chunks that the log carried, which must be flushed again, and its
    /// records.
    pub fn open_log(&self) -> (Log<MemoryFiles>, Vec<Write>, Vec<Blob>) {
        let (log, contents) = Log::open(self.log.clone(), SEGMENT_BYTES).expect("memory does not fail");
        self.contents.lock().chunks.retain(|_, chunk| !std::mem::take(&mut chunk.in_log) || chunk.synced);
        let restore = |(id, bytes)| {
            let write = Write::Chunk(id, bytes);
            self.apply(&write);
            self.hold_in_log(id);
            write
        };
        (log, contents.chunks.into_iter().map(restore).collect(), contents.records)
    }

    pub fn hold_in_log(&self, id: ChunkId) {
        self.contents.lock().chunks.entry(id).and_modify(|chunk| chunk.in_log = true);
    }

    pub fn recover(
        &self,
        directory: &Directory,
        verifier: &Verifier,
        role: Role,
    ) -> (Log<MemoryFiles>, Vec<Write>, Recovered) {
        let stored = self.contents.lock().checkpoints.clone();
        let hides_nodes = self.contents.lock().hides_nodes;
        let is_lost = |ring, root: &Hash| {
            let is_cache = role == Role::Secondary && ring != RingId::CATALOG;
            !is_cache && !hides_nodes && self.nodes(ring).node(root).is_err()
        };
        let snapshots = Checkpoint::verify_all(stored, directory, verifier, |ring| self.nodes(ring), is_lost);
        self.contents.lock().pins = Pins::default();
        let height = |snapshot: &Snapshot| {
            (snapshot.ring(), (snapshot.certificate.header.epoch, snapshot.certificate.header.height))
        };
        self.contents.lock().heights = snapshots.iter().map(height).collect();
        let (log, unflushed, records) = self.open_log();
        let contents = &mut *self.contents.lock();
        let provenance =
            Provenance { is_short: std::mem::take(&mut contents.is_short), streak: Some(contents.streak) };
        contents.keeping_next.clear();
        (log, unflushed, Recovered { snapshots, keeping: contents.keeping.clone(), records, provenance })
    }

    /// Makes a write readable.
    pub fn apply(&self, write: &Write) {
        if let Write::SetAside(dropped) = write {
            self.contents.lock().on_loss();
            return self.copy_out(dropped);
        }
        if let Write::FindFallbacks(jump) = write {
            let reader = self.swap_reader(Reader::Prefetch);
            jump.each_fallback(self, |fallback| self.apply(&Write::KeepFallback(fallback.into())));
            self.swap_reader(reader);
        }
        let contents = &mut *self.contents.lock();
        match write {
            Write::Record(_) | Write::Mark | Write::Forget | Write::Shred | Write::Adopt(_) => {}
            Write::Chunk(id, bytes) => {
                assert_eq!(Hash::of_bytes(bytes), id.hash, "a writer checks a chunk's hash");
                let chunk = contents.chunks.entry(*id).or_default();
                chunk.synced &= !std::mem::take(&mut chunk.rotten);
                chunk.bytes = bytes.clone();
            }
            Write::Lease(id, lease) => {
                let grant =
                    |chunk: &mut Chunk| chunk.lease = Some(chunk.lease.unwrap_or_default().with(*lease));
                contents.chunks.entry(*id).and_modify(grant);
            }
            Write::Pin(ring, time, pinned) => contents.pins.pin(*ring, *time, pinned),
            Write::Unpin(ring, before) => contents.pins.release(*ring, *before),
            Write::UnpinCopied(ring, time) => contents.pins.release_copied(*ring, *time),
            Write::Discard(id, _) if contents.pins.hold(id) => {}
            Write::Discard(id, time) => {
                if contents.chunks.get(id).is_some_and(|chunk| chunk.kept().lease < Some(*time)) {
                    contents.chunks.remove(id);
                }
            }
            Write::Cache(id, bytes) => {
                assert_eq!(Hash::of_bytes(bytes), id.hash, "a writer checks a chunk's hash");
                contents.cache.truncate(CACHED_CHUNKS - 1);
                contents.cache.push_front((*id, bytes.clone()));
            }
            Write::BeginCopy(_) | Write::SetAside(_) | Write::FindFallbacks(_) => {}
            Write::KeepFallback(fallback) => {
                _ = contents.fallbacks.insert(fallback.id(), (**fallback).clone())
            }
            Write::DropFallback(id) => _ = contents.fallbacks.remove(id),
            Write::Run(ring, run) => {
                let later = (*ring, run.above())..=(*ring, Height(u64::MAX));
                contents.runs.extract_if(later, |_, _| true).for_each(drop);
                contents.runs.insert((*ring, run.above()), run.clone());
            }
            Write::KeepRuns(times) => contents.runs.retain(|(ring, _), run| {
                times.get(ring).is_some_and(|times| times.contains(&run.certificate.header.time))
            }),
            Write::HoldNodes(_) | Write::HurryCheckpoint => {}
            Write::Keeping(ring, kept) => {
                contents.keeping_next.entry(*ring).or_default().push_back(kept.clone())
            }
            Write::Whole(ring, note, losses) => {
                contents.unsynced_marks.extend((*losses == contents.losses).then(|| (*ring, note.clone())))
            }
            Write::NotWhole(ring) => {
                contents.marks.remove(ring);
                contents.unsynced_marks.remove(ring);
            }
            Write::Scrubbed(note) => contents.scrubbed = Some(note.clone()),
            Write::Abandon(ring) => {
                contents.nodes.retain(|(of, _), _| of != ring);
                contents.checkpoints.remove(ring);
                contents.heights.remove(ring);
                contents.pins.release(*ring, Time(u64::MAX));
            }
            Write::Nodes(ring, nodes) => {
                for (hash, bytes) in nodes {
                    let node = Node::decode(bytes.clone()).ok().filter(|node| node.hash() == *hash);
                    let node = node.expect("a writer checks a node's hash");
                    if contents.nodes.insert((*ring, *hash), node.into()).is_none() {
                        contents.unsynced_nodes.push((*ring, *hash));
                    }
                }
            }
        }
    }

    fn copy_out(&self, dropped: &keel_machine::Dropped) {
        let reader = self.swap_reader(Reader::Prefetch);
        for (key, version) in dropped.versions().flatten() {
            let id = version.content.map(|content| ChunkId { project: key.project, hash: content.root });
            let bytes = id.and_then(|id| self.chunk(&id));
            self.contents.lock().set_aside.entry((key, version.number)).or_insert(bytes);
        }
        if dropped.is_unlisted {
            let listed = Vec::from_iter(
                dropped
                    .state
                    .all_versions(&dropped.range)
                    .flatten()
                    .filter_map(|(_, it)| Some(it.content?.root)),
            );
            let Contents { chunks, unlisted, .. } = &mut *self.contents.lock();
            let in_range = chunks.keys().filter(|id| dropped.range.meets(id.project));
            unlisted.extend(in_range.map(|id| id.hash).filter(|hash| !listed.contains(hash)));
        }
        self.swap_reader(reader);
    }

    pub fn set_aside_chunks(&self) -> Vec<Hash> {
        self.contents.lock().unlisted.clone()
    }

    /// Whether the disk has this version as a fallback, with all its bytes.
    pub fn has_fallback(&self, key: &Key, number: VersionNumber) -> bool {
        let is_it = |it: &&Fallback| it.key == *key && it.version.number == number;
        let content = self.contents.lock().fallbacks.values().find(is_it).and_then(|it| it.version.content);
        let reader = self.swap_reader(Reader::Prefetch);
        let is_whole = content.is_some_and(|content| keel_machine::is_whole(self, key.project, content));
        self.swap_reader(reader);
        is_whole
    }

    pub fn set_aside_version(&self, key: &Key, number: VersionNumber) -> Option<Blob> {
        self.contents.lock().set_aside.get(&(key.clone(), number)).cloned()?
    }

    /// Makes a write that was applied survive a crash.
    pub fn make_durable(&self, write: &Write) {
        let contents = &mut *self.contents.lock();
        match write {
            Write::Chunk(id, _) | Write::Adopt(id) => {
                _ = contents.chunks.entry(*id).and_modify(|chunk| chunk.synced = true)
            }
            Write::Lease(id, _) => {
                let make_durable =
                    |chunk: &mut Chunk| (chunk.synced, chunk.synced_lease) = (true, chunk.lease);
                contents.chunks.entry(*id).and_modify(make_durable);
            }
            Write::Nodes(..) => contents.unsynced_nodes.clear(),
            Write::Whole(ring, note, _) => {
                contents.marks.extend(contents.unsynced_marks.extract_if(ring..=ring, |_, it| it == note))
            }
            _ => {}
        }
    }

    pub fn checkpoint(&self, snapshot: &Snapshot) {
        let (ring, header) = (snapshot.ring(), &snapshot.certificate.header);
        let stored = self.contents.lock().heights.get(&ring).copied();
        if snapshot.may_inherit_nodes(stored) {
            self.copy_inherited_nodes(snapshot);
        }
        let contents = &mut *self.contents.lock();
        let is_due = |stored: &(Epoch, Height)| {
            *stored <= (header.epoch, header.height) || snapshot.epoch_chain.has_lost(stored.0, stored.1)
        };
        let keeping = contents.keeping_next.get_mut(&ring).and_then(VecDeque::pop_front);
        if contents.heights.get(&ring).is_none_or(is_due) {
            let mut unflushed = snapshot.state.map().unflushed();
            if let Some(kept) = keeping {
                let earlier = kept.iter().filter(|kept| kept.state.root() != header.root);
                unflushed.extend(earlier.flat_map(|kept| kept.state.map().unflushed()));
                contents.keeping.insert(ring, kept.map(|kept| kept.certificate.into_inner()));
            }
            let bytes = unflushed.iter().map(|node| node.bytes().len() as u64).sum();
            contents.largest_checkpoint = contents.largest_checkpoint.max(bytes);
            for node in unflushed {
                node.mark_flushed();
                contents.page_cache.iter_mut().for_each(|page_cache| page_cache.insert(node.hash()));
                contents.nodes.insert((ring, node.hash()), node);
            }
            contents.unsynced_nodes.clear();
            contents.checkpoints.insert(ring, Checkpoint::of(snapshot));
            contents.heights.insert(ring, (header.epoch, header.height));
        }
    }

    /// Gives a child ring its own copy of the nodes that it inherited from its parent. The real store does this a
    /// little at a time.
    fn copy_inherited_nodes(&self, snapshot: &Snapshot) {
        let (source, mut wanted) = (snapshot.state.map().pin(), vec![snapshot.state.root()]);
        while let Some(hash) = wanted.pop() {
            if let Ok(node) = source.node(&hash) {
                wanted.extend(node.children());
                self.contents.lock().nodes.insert((snapshot.ring(), hash), node);
            }
        }
    }

    /// Loses some or all of what is not synced. Without a power cut, all that the vote log has written survives.
    pub fn crash(&self, power_cut: bool, rng: &mut SeededRng) {
        let lost = rng.pick(&[100, 50, 10]);
        if power_cut {
            self.log.lose_power(|| rng.percent(lost));
        }
        let contents = &mut *self.contents.lock();
        contents.streak += u64::from(power_cut);
        contents.cache.clear();
        contents.unsynced_marks.clear();
        if power_cut && lost == 100 {
            contents.runs.clear();
        }
        contents.chunks.retain(|_, chunk| {
            chunk.lease = chunk.synced_lease;
            chunk.synced = chunk.synced || !rng.percent(lost);
            chunk.synced || chunk.in_log
        });
        let survivors = rng.below(contents.unsynced_nodes.len() + 1);
        for name in contents.unsynced_nodes.drain(..).skip(survivors) {
            contents.nodes.remove(&name);
        }
    }

    pub fn has_checkpoint(&self, ring: RingId) -> bool {
        self.contents.lock().checkpoints.contains_key(&ring)
    }

    pub fn fill(&self) {
        self.contents.lock().nearly_full = true;
    }

    pub fn resize(&self, bytes: u64) {
        let mut contents = self.contents.lock();
        contents.capacity = Some(bytes);
        contents.largest_checkpoint = 0;
    }

    pub fn largest_checkpoint(&self) -> u64 {
        self.contents.lock().largest_checkpoint
    }

    pub fn used(&self) -> u64 {
        self.contents.lock().chunks.values().map(|chunk| chunk.bytes.len() as u64).sum()
    }

    pub fn damage(&self, damage: Damage, rng: &mut SeededRng) {
        let contents = &mut *self.contents.lock();
        contents.streak += u64::from(damage == Damage::Log);
        match damage {
            Damage::Log => _ = self.flip_a_byte_of_the_log(rng),
            Damage::Chunks => contents.chunks.values_mut().for_each(|chunk| chunk.rotten |= rng.percent(20)),
            Damage::Nodes => contents.nodes.retain(|_, _| !rng.percent(20)),
            Damage::Index => {
                contents.nodes.clear();
                contents.checkpoints.clear();
                contents.on_loss();
                let lost = Some(Leases::default().with(Lease::Firm(Kept::LOST_LEASE)));
                contents
                    .chunks
                    .values_mut()
                    .for_each(|chunk| (chunk.lease, chunk.synced_lease) = (lost, lost));
            }
        }
    }

    pub fn drop_chunk(&self, id: &ChunkId) {
        self.contents.lock().chunks.remove(id);
        self.contents.lock().on_loss();
    }

    pub fn hide_nodes(&self, hides: bool) {
        self.contents.lock().hides_nodes = hides;
    }

    pub fn drop_chunks(&self) {
        self.contents.lock().chunks.clear();
        self.contents.lock().on_loss();
    }

    /// Drops the Merkle nodes that contain this text, and returns how many there were.
    pub fn drop_nodes_with(&self, text: &str) -> usize {
        let has_text = |node: &Node| node.bytes().windows(text.len()).any(|bytes| bytes == text.as_bytes());
        self.contents.lock().nodes.extract_if(.., |_, node| has_text(node)).count()
    }

    fn flip_a_byte_of_the_log(&self, rng: &mut SeededRng) -> Option<()> {
        let mut files = self.log.clone();
        let file = rng.shuffled(files.list().ok()?).pop()?;
        let bytes = files.read(file).ok()??;
        let at = rng.below(bytes.len());
        files.write(file, at as u64, &[!bytes[at]]).and_then(|()| files.sync(file)).ok()
    }

    /// Whether the chunk would be there, and sound, after a power cut.
    pub fn holds(&self, id: &ChunkId) -> bool {
        self.contents
            .lock()
            .chunks
            .get(id)
            .is_some_and(|chunk| (chunk.synced || chunk.in_log) && !chunk.rotten)
    }
}

impl Contents {
    fn on_loss(&mut self) {
        self.losses += 1;
        self.marks.clear();
        self.unsynced_marks.clear();
    }

    fn count_content_read(&mut self) {
        for page_cache in self.page_cache.iter_mut().filter(|it| it.reader == Reader::ChunkServer) {
            page_cache.misses.beside_uploads += 1;
        }
    }

    fn may_read(&mut self, item: Hash) -> bool {
        self.page_cache.as_mut().is_none_or(|page_cache| page_cache.read(item))
    }
}

impl Chunk {
    fn kept(&self) -> Kept {
        Kept::new(self.bytes.len() as u64, self.lease)
    }
}

impl Disk for SimulatedDisk {
    fn set_aside(&self) -> u32 {
        u32::from(!self.contents.lock().set_aside.is_empty())
    }

    fn nodes(&self, ring: RingId) -> Arc<dyn NodeSource> {
        Arc::new(Nodes(Arc::clone(&self.contents), ring))
    }

    fn chunk(&self, id: &ChunkId) -> Option<Blob> {
        let contents = &mut *self.contents.lock();
        contents.count_content_read();
        if contents.chunks.contains_key(id) && !contents.may_read(id.hash) {
            return None;
        }
        if contents.chunks.get(id).is_some_and(|chunk| chunk.rotten) {
            contents.on_loss();
            contents.chunks.remove(id);
        }
        let cached = || contents.cache.iter().find(|(cached, _)| cached == id).map(|(_, bytes)| bytes);
        contents.chunks.get(id).map(|chunk| &chunk.bytes).or_else(cached).cloned()
    }

    fn is_sound(&self, id: &ChunkId) -> bool {
        self.chunk(id).is_some() && self.keeps(id)
    }

    fn kept(&self, id: &ChunkId) -> Option<Kept> {
        self.contents.lock().chunks.get(id).map(Chunk::kept)
    }

    fn kept_after(&self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, Kept)> {
        self.contents.lock().count_content_read();
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.contents.lock().chunks.range(range).take(limit).map(|(id, chunk)| (*id, chunk.kept())).collect()
    }

    fn fallbacks_after(&self, after: Option<Hash>, limit: usize) -> Option<Vec<Fallback>> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        Some(self.contents.lock().fallbacks.range(range).take(limit).map(|(_, it)| it.clone()).collect())
    }

    fn runs_above(&self, ring: RingId, mut above: Height) -> Vec<Run> {
        let contents = self.contents.lock();
        let next = || {
            let (_, run) = contents.runs.range((ring, Height(0))..=(ring, above)).next_back()?;
            run.clone().after(above).inspect(|run| above = run.top())
        };
        std::iter::from_fn(next).take(RUNS_A_READ).collect()
    }

    fn whole(&self, ring: RingId) -> Option<Blob> {
        self.contents.lock().marks.get(&ring).cloned()
    }

    fn losses(&self) -> u64 {
        self.contents.lock().losses
    }

    fn scrubbed(&self) -> Option<Blob> {
        self.contents.lock().scrubbed.clone()
    }

    fn nearly_full(&self) -> bool {
        self.space().is_some_and(|space| space.room() == 0) || self.contents.lock().nearly_full
    }

    fn space(&self) -> Option<Space> {
        let total = self.contents.lock().capacity?;
        Some(Space { free: total.saturating_sub(self.used()), total })
    }

    fn is_cold(&self) -> bool {
        self.contents.lock().page_cache.is_some()
    }

    fn without_waiting(&self, reads: &mut dyn FnMut()) -> bool {
        self.swap_reader(Reader::Trial { was_refused: false });
        reads();
        self.swap_reader(Reader::Machine) != Reader::Trial { was_refused: true }
    }

    fn prefetch_and_wait(&self, lookups: Vec<Lookup>) {
        self.read_as(Reader::Prefetch, &lookups);
    }
}

struct Nodes(Arc<Mutex<Contents>>, RingId);

impl NodeSource for Nodes {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        let mut contents = self.0.lock();
        let node = contents.nodes.get(&(self.1, *hash)).cloned();
        node.filter(|_| !contents.hides_nodes && contents.may_read(*hash)).ok_or(MissingNode(*hash))
    }
}
