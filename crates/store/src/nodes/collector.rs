//! The garbage collector for map nodes that a ring's state no longer uses.
//!
//! A *round* begins each time an archive has grown by a quarter. It walks the branches of the checkpoint's map,
//! which name every live node. The segments with few live nodes are then retired: their live nodes are appended
//! again, and after a grace period the segments are deleted. Dead nodes are also dropped from the cache, which
//! would otherwise fill with them however small the state is.
//!
//! The collector has its own thread, and no checkpoint waits for it. Walking a cold map may take minutes, and new nodes
//! would pile up in memory meanwhile. It stores no state of its own, so a crash loses nothing, and no dead node can be overlooked
//! for ever.
//!
//! ⚠ A node that is younger than the root may belong to a later state, or to a state transfer that is under way. So
//! a segment that has such a node is not retired. An older node that the root does not use is never used again,
//! unless a recovery goes back to an earlier state. So nothing is deleted for a checkpoint that a recovery has
//! dropped: see `Nodes::delete_segments`.
//!
//! With under half of the disk's reserve left, room is *scarce*. Then each new root gets a round, any segment with a tenth of
//! dead nodes is retired, and there is no grace period (rule X3).
//!
//! A secondary's archives of projects' rings are a cache. They may lack any node, and lose their oldest segments once
//! they are too large together.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use keel_proof::map::{self, MissingNode, Node, NodeSource};
use keel_proof::{Hash, Header, RingId, Role};
use parking_lot::Mutex;

use super::archive::{Archive, LEAST_SEGMENT_BYTES, STRETCH_BYTES, Segment};
use super::segment::{Table, Tag};
use super::{Nodes, size_of_all, write_paced};
use crate::{Config, device};

/// A segment is retired when less than this share of it is live. So three bytes freed cost at most two written.
const LIVE_PERCENT: u64 = 40;
const LIVE_PERCENT_IF_SCARCE: u64 = 90;

/// Retiring takes space before it frees any. So a step moves no more once it has taken the free space divided by the first
/// of these, and no segment's live nodes may take more than it divided by the second.
const STEP_ONE_IN: u64 = 8;
const SEGMENT_ONE_IN: u64 = 2;

/// A retired segment is kept for at least this many later checkpoints of its ring. It is also kept for the
/// configured grace period, unless the retired segments exceed both a quarter of the archive and [`GRACE_BYTES`].
/// While a member copies the ring, it is kept until they exceed twice the archive.
const GRACE_CHECKPOINTS: u64 = 2;
const GRACE_BYTES: u64 = 128 << 20;

/// A state may also shrink, so a round begins after this many checkpoints even if the archive has not grown.
const ROUND_CHECKPOINTS: u64 = 360;

/// A cache that takes only a ring's headers cannot tell which of its nodes are dead. It drops all after this many steps.
const ROOTLESS_CHECKPOINTS: u64 = 8;

/// A step moves about as many bytes as its checkpoint wrote, and at least this many.
const LEAST_STEP_BYTES: usize = 4 << 20;

/// The live nodes of a segment are read and written again in lots of about this size.
const HELD_BYTES: usize = 2 << 20;

/// One ring's collector. Clones share it.
#[derive(Clone, Default)]
pub struct Collector(Arc<Mutex<Progress>>);

/// One step of a collector, to be run once the checkpoint with this header is durable.
pub struct Collection {
    pub collector: Collector,
    pub ring: RingId,
    pub header: Header,
    /// The root of the state that a cache keeps for a recovery.
    pub kept: Option<Hash>,
    /// The checkpoints of the child rings that still read this ring's nodes, or whose ancestors' nodes it reads.
    pub heirs: Vec<(RingId, Header)>,
    /// The size of the checkpoint's new nodes.
    pub written: usize,
}

/// The steps that follow one checkpoint. Each such lot holds a clone of one `Arc` until it has run, so that they can be
/// counted.
pub type Steps = (Vec<Collection>, Arc<()>);

#[derive(Default)]
struct Progress {
    is_cancelled: bool,
    checkpoints: u64,
    /// How many steps in a row have found no node for their root.
    rootless: u64,
    /// The root that the last round walked, and the number of the checkpoint at which it began.
    round: (Hash, u64),
    /// The bytes that the last round examined and did not free. Growth is measured against this.
    settled_bytes: u64,
    /// The tags of the live nodes, sorted. They are kept only while `victims` is not empty.
    live: Vec<Tag>,
    /// The segments that are still to be retired, each with the size of its live nodes. The emptiest is last.
    victims: Vec<(u32, u64)>,
    /// Whether room was scarce when the last round began.
    was_scarce: bool,
    /// The retired segments, oldest first, each with the time and the checkpoint at which it was retired.
    retired: VecDeque<(u32, Instant, u64)>,
}

/// Reads nodes without the cache, which a walk of the whole map would flush.
struct Uncached(Vec<Arc<Archive>>);

impl Uncached {
    /// The ring's own nodes, and those that it inherits.
    fn of(nodes: &Nodes, ring: RingId) -> Self {
        Self([ring].into_iter().chain(nodes.ancestors_of(ring)).map(|ring| nodes.archive(ring)).collect())
    }
}

impl NodeSource for Uncached {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        let node = self.0.iter().find_map(|archive| archive.read(hash).ok().flatten());
        node.map(Arc::new).ok_or(MissingNode(*hash))
    }
}

impl Collector {
    /// Once this returns, no step changes the archive any more.
    pub fn cancel(&self) {
        self.0.lock().is_cancelled = true;
    }
}

/// Runs the collectors' steps until the sender is dropped. The steps that have queued up for one ring are run as one.
pub fn collect(nodes: &Nodes, steps: &Receiver<Steps>, config: &Config) -> io::Result<()> {
    for first in steps {
        let mut merged = BTreeMap::<RingId, (Collection, u64)>::new();
        let (lots, _counted): (Vec<_>, Vec<_>) = [first].into_iter().chain(steps.try_iter()).unzip();
        for mut step in lots.into_iter().flatten() {
            let (written, count) =
                merged.get(&step.ring).map_or((0, 0), |(earlier, count)| (earlier.written, *count));
            step.written += written;
            merged.insert(step.ring, (step, count + 1));
        }
        merged.into_values().try_for_each(|(step, checkpoints)| step.run(nodes, checkpoints, config))?;
        if config.role == Role::Secondary {
            nodes.evict_down_to(config.node_cache_bytes)?;
        }
    }
    Ok(())
}

impl Collection {
    fn run(self, nodes: &Nodes, checkpoints: u64, config: &Config) -> io::Result<()> {
        let mut progress = self.collector.0.lock();
        if progress.is_cancelled {
            Ok(())
        } else {
            progress.checkpoints += checkpoints;
            progress.step(nodes, &self, config)
        }
    }
}

impl Progress {
    fn step(&mut self, nodes: &Nodes, step: &Collection, config: &Config) -> io::Result<()> {
        let Collection { ring, ref header, kept, written, .. } = *step;
        let (archive, root) = (&*nodes.archive(ring), header.root);
        let is_cache = config.role == Role::Secondary && ring != RingId::CATALOG;
        let is_rootless = is_cache && kept.is_none() && archive.read(&root)?.is_none();
        self.rootless = if is_rootless { self.rootless + 1 } else { 0 };
        if self.rootless >= ROOTLESS_CHECKPOINTS {
            *self = Self::default();
            archive.delete_all()?;
            nodes.evict(ring, |_| true);
            return Ok(());
        }
        self.victims.retain(|(victim, _)| archive.has(*victim));
        let space = || device::space_under(&nodes.folder).filter(|space| space.total > 0);
        let free = || space().map_or(u64::MAX, |space| space.free);
        let is_scarce = space().is_some_and(|space| !space.has_room_for_state(false));
        if self.is_due(archive, root, is_scarce) {
            self.round = (root, self.checkpoints);
            self.was_scarce = is_scarce;
            match self.choose_victims(nodes, step, is_cache) {
                Ok(serial) => {
                    nodes.evict(ring, |node| node.serial() <= serial && !self.is_live(Tag::of(&node.hash())))
                }
                // The nodes below a missing node are unknown, so free nothing until the ring has repaired its map.
                Err(_) => self.settled_bytes = archive.bytes(),
            }
        }
        let most = usize::try_from(free() / STEP_ONE_IN).unwrap_or(usize::MAX).max(1);
        let quota = if is_scarce { most } else { written.max(LEAST_STEP_BYTES).min(most) };
        let mut moved = 0;
        while let Some((victim, _)) =
            self.victims.pop_if(|(_, live)| moved < quota && *live <= free() / SEGMENT_ONE_IN)
        {
            moved += self.retire(archive, victim, quota)?;
        }
        if self.victims.is_empty() {
            self.live = Vec::new();
        }
        if nodes.is_held(ring) && archive.retired_bytes() <= (2 * archive.bytes()).max(GRACE_BYTES) {
            return Ok(());
        }
        let is_spent = |(_, since, checkpoint): &mut (_, Instant, u64)| {
            let is_crowded = archive.retired_bytes() > (archive.bytes() / 4).max(GRACE_BYTES);
            (since.elapsed() >= config.node_grace || is_crowded || is_scarce)
                && *checkpoint + GRACE_CHECKPOINTS <= self.checkpoints
        };
        let spent = std::iter::from_fn(|| self.retired.pop_front_if(is_spent));
        nodes.delete_segments(ring, header, &step.heirs, spent.map(|(number, ..)| number))
    }

    fn is_due(&self, archive: &Archive, root: Hash, is_scarce: bool) -> bool {
        let has_grown = archive.bytes() > self.settled_bytes / 4 * 5 + LEAST_SEGMENT_BYTES;
        let (last_root, began) = self.round;
        if is_scarce {
            return root != last_root || !self.was_scarce;
        }
        self.victims.is_empty()
            && root != last_root
            && (has_grown || began + ROUND_CHECKPOINTS <= self.checkpoints)
    }

    fn is_live(&self, tag: Tag) -> bool {
        self.live.binary_search(&tag).is_ok()
    }

    /// Marks the live nodes, and picks the segments to retire. Returns the root's serial number.
    fn choose_victims(
        &mut self,
        nodes: &Nodes,
        step: &Collection,
        is_cache: bool,
    ) -> Result<u64, MissingNode> {
        let Collection { ring, kept, header: Header { root, .. }, .. } = *step;
        let archive = nodes.archive(ring);
        let (source, mut live) = (Uncached::of(nodes, ring), Vec::new());
        let serial = source.node(&root)?.serial();
        if is_cache {
            for root in kept.filter(|kept| *kept != root).into_iter().chain([root]) {
                map::each_held_hash(&source, root, |hash| live.push(Tag::of(hash)));
            }
        } else {
            map::each_hash(&source, root, |hash| live.push(Tag::of(hash)))?;
        }
        for (heir, header) in step.heirs.iter().filter(|(heir, _)| *heir != ring) {
            map::each_hash(&Uncached::of(nodes, *heir), header.root, |hash| live.push(Tag::of(hash)))?;
        }
        live.sort_unstable();
        live.dedup();
        archive.stop_reading_again();
        // A segment is reinstated if a live node is in no other, so those that a cache never had must not count.
        if is_cache {
            live.retain(|tag| archive.may_have(*tag));
        }
        let mut segments = archive.weigh(&live);
        segments.retain(|(_, segment, _)| !segment.is_retired && segment.newest <= serial);
        // Every restart leaves a short segment behind. Count those as sparse, so that they are merged too.
        let percent = if self.was_scarce { LIVE_PERCENT_IF_SCARCE } else { LIVE_PERCENT };
        let is_sparse =
            |segment: &Segment, live| live * 100 < percent * segment.length.max(LEAST_SEGMENT_BYTES);
        let stays = |(_, segment, live): &(u32, Segment, u64)| {
            if is_sparse(segment, *live) { *live } else { segment.length }
        };
        self.settled_bytes = segments.iter().map(stays).sum();
        segments.retain(|(_, segment, live)| is_sparse(segment, *live));
        segments.sort_by_key(|(_, segment, live)| std::cmp::Reverse(live * 1000 / segment.length.max(1)));
        (self.live, self.victims) =
            (live, segments.into_iter().map(|(number, _, live)| (number, live)).collect());
        Ok(serial)
    }

    /// Retires a segment, and appends its live nodes again. Returns their size.
    fn retire(&mut self, archive: &Archive, number: u32, quota: usize) -> io::Result<usize> {
        let Table { labels: mut live, is_partial, .. } = archive.retire(number)?;
        let (mut nodes, mut moved) = (Vec::new(), 0);
        live.retain(|label| self.is_live(label.tag));
        for stretch in
            live.chunk_by(|label, next| label.offset / STRETCH_BYTES == next.offset / STRETCH_BYTES)
        {
            nodes.extend(archive.read_together(stretch, number)?.into_iter().map(Arc::new));
            if size_of_all(&nodes) >= HELD_BYTES {
                moved += size_of_all(&nodes);
                write_paced(archive, &std::mem::take(&mut nodes), quota, &false.into(), |_| ())?;
            }
        }
        write_paced(archive, &nodes, quota, &false.into(), |_| ())?;
        moved += size_of_all(&nodes);
        // ⚠ A node that could not be read may be readable later, and this may be its last copy.
        let is_in_doubt = is_partial || moved < live.iter().map(|label| label.size as usize).sum();
        if !(is_in_doubt && archive.reinstate_for(number, &self.live)) {
            self.retired.push_back((number, Instant::now(), self.checkpoints));
        }
        Ok(moved)
    }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use keel_machine::Space;
    use keel_proof::state::State;
    use keel_proof::{Key, ProjectId, PublicKey, RequestId, Time, Version, VersionNumber};

    use super::*;
    use crate::inherited_nodes::{InheritedNodes, Step};
    use crate::shared::Shared;

    const RING: RingId = RingId(1);
    const FILES: u64 = 40_000;

    fn stored(nodes: &Nodes, state: &State, number: u64, files: impl Iterator<Item = u64>) -> State {
        let mut changes = state.change();
        let version = Version {
            number: VersionNumber(number),
            author: PublicKey([0; 32]),
            request: RequestId(Hash::default()),
            time: Time(0),
            content: None,
            metadata: Default::default(),
            stack: Default::default(),
            born: Default::default(),
        };
        for file in files {
            changes.add_version(&Key::new(ProjectId(1), format!("{file:060}")), None, &version).unwrap();
        }
        let state = changes.finish().unwrap();
        nodes.hurry(true);
        nodes.flush(RING, &state.map().unflushed(), 0).unwrap();
        state
    }

    /// The size of an archive that is about a quarter dead throughout, before and after some steps with this much free.
    fn collect_with(free: u64) -> (u64, u64) {
        let folder = tempfile::tempdir().unwrap();
        let config = Config::new(Role::Primary);
        let nodes = Shared::open(folder.path(), &config, &[], Box::new(drop)).unwrap().nodes;
        let first = stored(&nodes, &State::empty(nodes.source(RING)), 1, 0..FILES);
        let state = stored(&nodes, &first, 2, (0..FILES).filter(|file| file % 400 < 100));
        let zeros = Header::deserialize_reader(&mut io::repeat(0)).unwrap();
        let header = Header { root: state.root(), ..zeros };
        let size = || {
            let files = device::numbered(&nodes.folder, RING.0).read_dir().unwrap();
            files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>()
        };
        let before = size();
        device::SPACE.set(Some(Space { free, total: 1 << 40 }));
        let collector = Collector::default();
        for _ in 0..=GRACE_CHECKPOINTS {
            let collector = collector.clone();
            let step = Collection {
                collector,
                ring: RING,
                header: header.clone(),
                kept: None,
                heirs: Vec::new(),
                written: 0,
            };
            step.run(&nodes, 1, &config).unwrap();
        }
        let mut hashes = Vec::new();
        map::each_hash(&Uncached::of(&nodes, RING), state.root(), |hash| hashes.push(*hash)).unwrap();
        assert!(hashes.iter().all(|hash| nodes.archive(RING).read(hash).unwrap().is_some()));
        (before, size())
    }

    #[test]
    fn dead_nodes_go_at_once_if_room_is_scarce() {
        let (before, after) = collect_with(1 << 30);
        assert!(after < before / 10 * 9, "{before} bytes became {after}");
        let (before, after) = collect_with(2 << 30);
        assert_eq!(before, after);
    }

    #[test]
    fn a_child_ring_without_room_copies_nothing_and_its_parent_collects_only_what_neither_uses() {
        let folder = tempfile::tempdir().unwrap();
        let config = Config::new(Role::Primary);
        let Shared { nodes, index, .. } = Shared::open(folder.path(), &config, &[], Box::new(drop)).unwrap();
        let child = RingId(RING.0 + RingId::FIRST_CHILD_RING.0);
        let garbage = stored(&nodes, &State::empty(nodes.source(RING)), 1, 0..FILES);
        let at_split = stored(&nodes, &garbage, 2, 0..FILES);
        let parent = stored(&nodes, &at_split, 3, 0..FILES);
        let zeros = Header::deserialize_reader(&mut io::repeat(0)).unwrap();
        let header_of = |state: &State| Header { root: state.root(), ..zeros.clone() };
        let ancestors = BTreeMap::from([(child, vec![RING])]);
        let mut inherited = InheritedNodes::open(index, Arc::clone(&nodes), ancestors, Role::Primary);
        let is_whole = |ring, state: &State| {
            let (source, mut hashes) = (Uncached::of(&nodes, ring), Vec::new());
            map::each_hash(&source, state.root(), |hash| hashes.push(*hash)).is_ok()
                && hashes.iter().all(|hash| source.node(hash).is_ok())
        };

        device::SPACE.set(Some(Space { free: 1 << 30, total: 1 << 40 }));
        assert!(inherited.copy_some(|_| Some(at_split.root())).unwrap() == Step::LacksRoom);
        assert_eq!(nodes.archive(child).bytes(), 0);
        let collector = Collector::default();
        for _ in 0..=GRACE_CHECKPOINTS {
            let heirs = vec![(child, header_of(&at_split))];
            let (collector, header) = (collector.clone(), header_of(&parent));
            let step = Collection { collector, ring: RING, header, kept: None, heirs, written: 0 };
            step.run(&nodes, 1, &config).unwrap();
        }
        assert!(is_whole(RING, &parent) && is_whole(child, &at_split) && !is_whole(RING, &garbage));

        device::SPACE.set(Some(Space { free: 2 << 30, total: 1 << 40 }));
        assert!(inherited.copy_some(|_| Some(at_split.root())).unwrap() == Step::Taken);
        assert!(!inherited.may_need(RING) && is_whole(child, &at_split));
    }

    #[test]
    fn a_small_disk_has_segments_that_its_reserve_can_move() {
        let folder = tempfile::tempdir().unwrap();
        let config = Config::new(Role::Primary);
        let nodes = Shared::open(folder.path(), &config, &[], Box::new(drop)).unwrap().nodes;
        device::SPACE.set(Some(Space { free: 100 << 20, total: 160 << 20 }));
        let mut state = State::empty(nodes.source(RING));
        for number in 1..=5 {
            state = stored(&nodes, &state, number, 0..FILES);
        }
        assert!(nodes.archive(RING).bytes() > 24 * LEAST_SEGMENT_BYTES);
        let longest = nodes.archive(RING).weigh(&[]).iter().map(|(_, segment, _)| segment.length).max();
        assert!(longest.unwrap() < 2 * LEAST_SEGMENT_BYTES, "a segment has {longest:?} bytes");
    }

    #[test]
    fn no_node_is_moved_without_room_for_it() {
        let (before, after) = collect_with(100_000);
        assert_eq!(before, after);
    }
}
