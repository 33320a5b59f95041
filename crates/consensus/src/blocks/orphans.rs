//! Orphans: blocks that have arrived and are not yet executed, most often because their parent has not been.
//!
//! A chain that a quorum has voted for may be larger than the room for orphans, and must still be fetched (rule H4). It
//! is fetched from the top down, and only a [`Link`] is sure to be kept of each block. From the bottom up, the links
//! then say which blocks to fetch again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use keel_proof::{Block, Hash, Header, Height, ServerId};
use keel_wire::consensus::FullBlock;

/// Beyond this many bytes on the wire, a ring's orphans are dropped. They are fetched again when they are needed.
pub const ORPHAN_BYTES: usize = 64 * 1024 * 1024;

/// The most memory that the orphans of all a server's rings may take. One liar may lead many rings, and can make a
/// block many times larger in memory than on the wire.
const ALL_ORPHANS_MEMORY: usize = 256 * 1024 * 1024;

/// That bound shrinks with each ring's room, but not below this, which holds the largest valid block.
const LEAST_ORPHANS_MEMORY: usize = keel_wire::BLOCK_MEMORY / 2 * 3;

pub(crate) struct Orphan {
    pub full_block: FullBlock,
    pub origin: Origin,
    /// Set if we have held the block before, and its content is still to be read from our disk.
    pub content_is_on_disk: bool,
    /// The peer that we fetched the block from by hash.
    pub sender: Option<ServerId>,
    /// The server that the block came from in any way, and whose share of memory it takes.
    pub supplier: ServerId,
    bytes: usize,
    memory: usize,
    prefetch: Prefetch,
}

/// What we remember of a vouched block until a certificate passes it. Honest members hold each such block, at many
/// times this cost.
struct Link {
    height: Height,
    parent: Hash,
    bytes: usize,
}

/// How far the prefetch of the map nodes that a block will read has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Prefetch {
    NotBegun,
    /// The orphan is not executed until the prefetch has finished.
    UnderWay,
    Done,
}

/// How a block came to us, which decides how much of it must be checked, and who is to blame if it is invalid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// From the leader of its view.
    Proposed,
    /// From any peer.
    Fetched,
    /// A quorum has voted for the block or for a descendant, so honest members have checked its users' signatures
    /// (rule H2).
    Vouched,
    /// The same, if the votes are a certificate. Its content may have expired or been erased since, so it may come without
    /// that (rule R7).
    Certified,
}

impl Origin {
    pub fn is_vouched(self) -> bool {
        matches!(self, Self::Vouched | Self::Certified)
    }
}

#[derive(Default)]
pub(crate) struct Orphans {
    /// [`ORPHAN_BYTES`], except on a server with little memory, and in the simulator.
    pub room: usize,
    by_hash: BTreeMap<Hash, Orphan>,
    /// Pairs of a parent's hash and its child's, to find the children of a block that has just been executed.
    by_parent: BTreeSet<(Hash, Hash)>,
    /// The orphans whose parent is held, in order of arrival.
    unblocked: VecDeque<Hash>,
    /// The orphans that may be dropped, sorted so that the last is the first to go.
    drop_order: BTreeSet<(bool, Height, Hash)>,
    /// What the orphans took on the wire.
    bytes: usize,
    /// What each supplier's orphans take in memory, if they take any.
    memory: BTreeMap<ServerId, usize>,
    links: BTreeMap<Hash, Link>,
}

/// About how many bytes this block and its content take on the wire. The content is not read.
pub(crate) fn bytes_with_content(block: &Block) -> usize {
    borsh::object_length(block).unwrap_or(0) + content_bytes(block)
}

/// The most memory that a block with its content counts as, once a peer has decoded it.
pub(crate) fn memory_with_content(block: &Block) -> usize {
    let around_content = keel_wire::memory_bytes(&keel_wire::Inline::from(keel_proof::Blob::from(vec![0])));
    keel_wire::memory_bytes(block) + around_content * (block.batch.entries.len() + 1) + content_bytes(block)
}

fn content_bytes(block: &Block) -> usize {
    let contents = block.batch.entries.iter().filter_map(|entry| entry.signed.request.inline_content());
    contents.map(|content| content.size as usize).sum()
}

/// About how many bytes a block with its content takes on the wire.
pub(crate) fn full_block_bytes(full_block: &FullBlock) -> usize {
    borsh::object_length(full_block).unwrap_or(usize::MAX / 2)
}

/// Drops orphans until all the rings fit in [`ALL_ORPHANS_MEMORY`]: those of the supplier that takes the most, in the
/// ring where it does. So a liar pushes out its own blocks. Going by rings alone, it could spread them so thinly that
/// one honest block was the largest share, and was dropped whenever it arrived.
pub(crate) fn trim_orphans<'a>(all: impl Iterator<Item = &'a mut Orphans>) {
    let mut all = Vec::from_iter(all.filter(|orphans| !orphans.memory.is_empty()));
    let mut totals = BTreeMap::<ServerId, usize>::new();
    for (supplier, memory) in all.iter().flat_map(|orphans| &orphans.memory) {
        *totals.entry(*supplier).or_default() += memory;
    }
    let room = all.first().map_or(0, |orphans| orphans.room.min(ORPHAN_BYTES));
    let most = (room * (ALL_ORPHANS_MEMORY / ORPHAN_BYTES)).max(LEAST_ORPHANS_MEMORY);
    while totals.values().sum::<usize>() > most
        && let Some((supplier, total)) = totals.iter_mut().max_by_key(|(_, total)| **total)
        && let Some(largest) = all.iter_mut().max_by_key(|orphans| orphans.memory.get(supplier).copied())
        && let Some(dropped) = largest.drop_last_of(*supplier)
    {
        *total -= dropped.memory;
    }
}

impl Orphans {
    pub fn new(room: usize) -> Self {
        Self { room, ..Self::default() }
    }

    /// Adds a block. If the orphans already fill their room, others are dropped first. Those that no quorum
    /// has voted for go before the rest, and within each kind the highest go first, since they would be executed
    /// last.
    pub fn insert(
        &mut self,
        hash: Hash,
        full_block: FullBlock,
        origin: Origin,
        supplier: ServerId,
        parent_is_held: bool,
    ) {
        // A peer can send any batch under a true header, so a block of our own is kept instead.
        if self.by_hash.get(&hash).is_some_and(|orphan| orphan.content_is_on_disk) {
            return self.unblocked.extend(parent_is_held.then_some(hash));
        }
        self.remove(&hash);
        while let Some(&(.., last)) = self.drop_order.last().filter(|_| self.bytes > self.room) {
            self.remove(&last);
        }
        self.drop_order.insert(drop_key(hash, &full_block, origin));
        let (bytes, memory) = (full_block_bytes(&full_block), keel_wire::memory_bytes(&full_block));
        self.bytes += bytes;
        *self.memory.entry(supplier).or_default() += memory;
        if origin.is_vouched() {
            let Header { height, parent, .. } = full_block.block.header;
            self.links.insert(hash, Link { height, parent, bytes });
        }
        let orphan = Orphan {
            full_block,
            origin,
            content_is_on_disk: false,
            sender: None,
            supplier,
            bytes,
            memory,
            prefetch: Prefetch::NotBegun,
        };
        self.add(hash, orphan, parent_is_held);
    }

    /// Adds a block that this server has held, to be executed again on another state. It is never dropped for room,
    /// since nobody else may have it. Without its content, it takes no more memory than it did before.
    pub fn insert_own(
        &mut self,
        hash: Hash,
        block: Arc<Block>,
        origin: Origin,
        me: ServerId,
        parent_is_held: bool,
    ) {
        self.remove(&hash);
        let full_block = FullBlock { block, contents: Vec::new() };
        let orphan = Orphan {
            full_block,
            origin,
            content_is_on_disk: true,
            sender: None,
            supplier: me,
            bytes: 0,
            memory: 0,
            prefetch: Prefetch::NotBegun,
        };
        self.add(hash, orphan, parent_is_held);
    }

    fn add(&mut self, hash: Hash, orphan: Orphan, parent_is_held: bool) {
        self.by_parent.insert((orphan.full_block.block.header.parent, hash));
        self.by_hash.insert(hash, orphan);
        if parent_is_held {
            self.unblocked.push_back(hash);
        }
    }

    pub fn note_sender(&mut self, hash: Hash, sender: ServerId) {
        if let Some(orphan) = self.by_hash.get_mut(&hash).filter(|orphan| !orphan.content_is_on_disk) {
            orphan.sender = Some(sender);
        }
    }

    /// Drops what this peer has sent, since one of its blocks was wrong. The rest may be wrong too, and each would cost a
    /// fetch of its own.
    pub fn drop_all_from(&mut self, sender: ServerId) {
        let sent = self.by_hash.iter().filter(|(_, orphan)| orphan.sender == Some(sender));
        for hash in Vec::from_iter(sent.map(|(hash, _)| *hash)) {
            self.remove(&hash);
        }
    }

    /// Unblocks the children of a block that is now held.
    pub fn parent_is_held(&mut self, parent: Hash) {
        self.unblocked.extend(children(&self.by_parent, parent));
    }

    pub fn any_unblocked(&self) -> bool {
        !self.unblocked.is_empty()
    }

    /// Whether some orphan can be executed now: its parent is held, and it is not being prefetched.
    pub fn any_ready(&self) -> bool {
        self.first_ready().is_some()
    }

    pub fn take_ready(&mut self) -> Option<(Hash, Orphan)> {
        loop {
            let hash = self.unblocked.remove(self.first_ready()?)?;
            if let Some(orphan) = self.remove(&hash) {
                return Some((hash, orphan));
            }
        }
    }

    /// Removes and returns a child of this block that is not being prefetched, whether or not the parent is held
    /// yet.
    pub fn take_child(&mut self, parent: Hash) -> Option<(Hash, Orphan)> {
        let is_ready = |child: &Hash| self.by_hash[child].prefetch != Prefetch::UnderWay;
        let child = children(&self.by_parent, parent).find(is_ready)?;
        Some((child, self.remove(&child)?))
    }

    /// The orphans to prefetch next. It goes through the orphans in the order of execution, until it has seen
    /// `lookahead` blocks and entries, and returns those whose prefetch has not begun. Those that follow the block
    /// which is `executing` are next too.
    pub fn next_to_prefetch(&self, executing: Option<Hash>, lookahead: usize) -> Vec<(Hash, Arc<Block>)> {
        let (mut next, mut seen, mut found) = (self.unblocked.clone(), 0, Vec::new());
        next.extend(executing.into_iter().flat_map(|parent| children(&self.by_parent, parent)));
        while let Some(hash) = next.pop_front_if(|_| seen < lookahead) {
            let Some(Orphan { full_block, prefetch, .. }) = self.by_hash.get(&hash) else { continue };
            seen += 1 + full_block.block.batch.entries.len();
            if *prefetch == Prefetch::NotBegun {
                found.push((hash, Arc::clone(&full_block.block)));
            }
            next.extend(children(&self.by_parent, hash));
        }
        found
    }

    pub fn begin_prefetch(&mut self, hash: Hash) {
        self.by_hash.entry(hash).and_modify(|orphan| orphan.prefetch = Prefetch::UnderWay);
    }

    pub fn end_prefetch(&mut self, hash: Hash) {
        self.by_hash.entry(hash).and_modify(|orphan| orphan.prefetch = Prefetch::Done);
    }

    /// Follows parents back from `tip` through the orphans, and returns the first block that is not an orphan.
    pub fn first_absent(&self, mut tip: (Height, Hash)) -> (Height, Hash) {
        while let Some(orphan) = self.by_hash.get(&tip.1) {
            tip = (Height(tip.0.0.saturating_sub(1)), orphan.full_block.block.header.parent);
        }
        tip
    }

    /// The block to fetch, with its ancestors, on the way from the final height up to `tip`. That is the newest block
    /// which we have never seen. If there is none, it is the top of the lowest run of blocks that we have seen and
    /// dropped, as much of the run as fits in `answer_bytes`. `is_here` says whether we have a block elsewhere.
    pub fn next_to_fetch(
        &self,
        (mut height, mut hash): (Height, Hash),
        final_height: Height,
        answer_bytes: usize,
        is_here: impl Fn(&Hash) -> bool,
    ) -> Option<Hash> {
        let (mut run, mut is_in_run) = (Vec::new(), false);
        while !is_here(&hash) {
            if height <= final_height {
                return None;
            }
            let (at, parent) = if let Some(Orphan { full_block, .. }) = self.by_hash.get(&hash) {
                is_in_run = false;
                (height.min(full_block.block.header.height), full_block.block.header.parent)
            } else if let Some(link) = self.links.get(&hash) {
                if !std::mem::replace(&mut is_in_run, true) {
                    run.clear();
                }
                run.push((hash, link.bytes));
                (height.min(link.height), link.parent)
            } else {
                return Some(hash);
            };
            (height, hash) = (Height(at.0.saturating_sub(1)), parent);
        }
        // An answer stops once it is full. It reaches the lowest block only if those above that take less.
        let ((mut top, _), mut room) = (run.pop()?, answer_bytes);
        while let Some((hash, bytes)) = run.pop().filter(|(_, bytes)| *bytes < room) {
            (top, room) = (hash, room - bytes);
        }
        Some(top)
    }

    pub fn drop_up_to(&mut self, height: Height) {
        self.links.retain(|_, link| link.height > height);
        let passed = |(hash, orphan): (&Hash, &Orphan)| {
            (orphan.full_block.block.header.height <= height).then_some(*hash)
        };
        for hash in self.by_hash.iter().filter_map(passed).collect::<Vec<_>>() {
            self.remove(&hash);
        }
    }

    fn first_ready(&self) -> Option<usize> {
        let is_ready =
            |hash| self.by_hash.get(hash).is_none_or(|orphan| orphan.prefetch != Prefetch::UnderWay);
        self.unblocked.iter().position(is_ready)
    }

    /// Drops the first to go of this supplier's orphans.
    fn drop_last_of(&mut self, supplier: ServerId) -> Option<Orphan> {
        let mut in_order = self.drop_order.iter().rev().map(|(.., hash)| *hash);
        let last = in_order.find(|hash| self.by_hash[hash].supplier == supplier)?;
        self.remove(&last)
    }

    fn remove(&mut self, hash: &Hash) -> Option<Orphan> {
        let orphan = self.by_hash.remove(hash)?;
        self.by_parent.remove(&(orphan.full_block.block.header.parent, *hash));
        self.drop_order.remove(&drop_key(*hash, &orphan.full_block, orphan.origin));
        self.bytes -= orphan.bytes;
        self.memory.entry(orphan.supplier).and_modify(|memory| *memory -= orphan.memory);
        self.memory.retain(|_, memory| *memory > 0);
        Some(orphan)
    }
}

fn drop_key(hash: Hash, full_block: &FullBlock, origin: Origin) -> (bool, Height, Hash) {
    (!origin.is_vouched(), full_block.block.header.height, hash)
}

fn children(by_parent: &BTreeSet<(Hash, Hash)>, parent: Hash) -> impl Iterator<Item = Hash> + '_ {
    let pairs = by_parent.range((parent, Hash::default())..).take_while(move |(of, _)| *of == parent);
    pairs.map(|(_, child)| *child)
}

#[cfg(test)]
mod tests {
    use keel_proof::{Batch, Blob, ClusterId, Epoch, KeyRange, RingId, Time, View};

    use super::*;

    const ME: ServerId = ServerId(0);
    const PEER: ServerId = ServerId(1);

    fn block(height: u64, parent: Hash) -> Arc<Block> {
        let (cluster, ring, batch, root) =
            (ClusterId::default(), RingId(1), Hash::default(), Hash::default());
        let (range, epoch, height, time) = (KeyRange::born_in(ring), Epoch(0), Height(height), Time(0));
        let header = Header {
            cluster,
            ring,
            range,
            epoch,
            height,
            parent,
            time,
            batch,
            root,
            handover: None,
            updates: 0,
            era: Default::default(),
            ruleset: keel_proof::Ruleset::NEWEST,
            term: Default::default(),
            tail: Default::default(),
        };
        Arc::new(Block { header, batch: Batch { view: View(0), entries: Vec::new() } })
    }

    #[test]
    fn a_block_that_we_held_before_is_not_replaced_by_what_a_peer_sends() {
        let (mut orphans, own) = (Orphans::new(ORPHAN_BYTES), block(1000, Hash::default()));
        orphans.insert_own(own.header.hash(), Arc::clone(&own), Origin::Vouched, ME, false);
        let junk = Block { header: own.header.clone(), batch: Batch { view: View(7), entries: Vec::new() } };
        let junk = FullBlock { block: Arc::new(junk), contents: Vec::new() };
        orphans.insert(own.header.hash(), junk, Origin::Vouched, PEER, true);
        let (_, orphan) = orphans.take_ready().unwrap();
        assert!(orphan.full_block.block == own && orphan.content_is_on_disk);
    }

    #[test]
    fn h4_a_fetch_reaches_the_bottom_of_a_chain_whose_top_was_dropped_for_room() {
        let (root, mut chain) = (Hash::default(), Vec::new());
        let top = (1..=5).fold(root, |parent, height| {
            chain.push(block(height, parent));
            chain[chain.len() - 1].header.hash()
        });
        let mut orphans = Orphans::new(0);
        for block in chain.into_iter().rev() {
            let hash = block.header.hash();
            assert_eq!(orphans.next_to_fetch((Height(5), top), Height(0), 0, |it| *it == root), Some(hash));
            orphans.insert(hash, FullBlock { block, contents: Vec::new() }, Origin::Vouched, PEER, false);
        }
        assert_eq!(orphans.by_hash.len(), 1);
    }

    #[test]
    fn the_rings_with_the_most_orphans_give_them_up_so_that_all_fit_in_one_bound() {
        let contents = vec![Default::default(); 100_000];
        let mut all = [20, 20, 2].map(|count| {
            let mut orphans = Orphans::new(ORPHAN_BYTES);
            for block in (0..count).map(|height| block(height, Hash::default())) {
                let (hash, contents) = (block.header.hash(), contents.clone());
                orphans.insert(hash, FullBlock { block, contents }, Origin::Proposed, PEER, false);
            }
            orphans
        });
        trim_orphans(all.iter_mut());
        assert_eq!(all.map(|orphans| orphans.by_hash.len()), [12, 12, 2]);
    }

    #[test]
    fn a_liar_that_spreads_its_orphans_over_many_rings_pushes_out_no_honest_block() {
        let ring_with = |supplier, content: &Blob| {
            let (mut orphans, block) = (Orphans::new(ORPHAN_BYTES), block(1, Hash::default()));
            let (hash, contents) = (block.header.hash(), vec![content.clone().into()]);
            orphans.insert(hash, FullBlock { block, contents }, Origin::Proposed, supplier, false);
            orphans
        };
        let [junk, batch] = [1 << 20, 2 << 20].map(|bytes| Blob::from(vec![0; bytes]));
        let mut liars = Vec::from_iter((0..256).map(|_| ring_with(ServerId(2), &junk)));
        let mut honest = ring_with(PEER, &batch);
        trim_orphans(liars.iter_mut().chain([&mut honest]));
        assert_eq!(honest.by_hash.len(), 1, "the honest block was dropped");
        assert_eq!(liars.iter().filter(|orphans| orphans.by_hash.is_empty()).count(), 3);
    }

    #[test]
    fn a_block_that_we_held_before_is_never_dropped_for_room() {
        let (mut orphans, own) = (Orphans::new(ORPHAN_BYTES), block(1000, Hash::default()));
        orphans.insert_own(own.header.hash(), Arc::clone(&own), Origin::Vouched, ME, true);
        let contents = vec![vec![0; 1 << 20].into()];
        for block in (1..100).map(|height| block(height, Hash::default())) {
            let hash = block.header.hash();
            orphans.insert(
                hash,
                FullBlock { block, contents: contents.clone() },
                Origin::Vouched,
                PEER,
                false,
            );
        }
        assert!(orphans.bytes < ORPHAN_BYTES + (2 << 20));
        assert_eq!(orphans.take_ready().map(|(hash, _)| hash), Some(own.header.hash()));
    }
}
