//! Orphans: blocks that have arrived and are not yet executed, most often because their parent has not been.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use keel_proof::{Block, Hash, Height};
use keel_wire::consensus::FullBlock;

/// Beyond this many bytes, orphans are dropped. They are fetched again when they are needed.
const ORPHAN_BYTES: usize = 64 * 1024 * 1024;

pub(crate) struct Orphan {
    pub full_block: FullBlock,
    pub origin: Origin,
    bytes: usize,
    prefetch: Prefetch,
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
}

#[derive(Default)]
pub(crate) struct Orphans {
    by_hash: BTreeMap<Hash, Orphan>,
    /// Pairs of a parent's hash and its child's, to find the children of a block that has just been executed.
    by_parent: BTreeSet<(Hash, Hash)>,
    /// The orphans whose parent is held, in order of arrival.
    unblocked: VecDeque<Hash>,
    /// All orphans, sorted so that the last is the first to be dropped.
    drop_order: BTreeSet<(bool, Height, Hash)>,
    bytes: usize,
}

/// About how many bytes this block and its content take on the wire. The content is not read.
pub(crate) fn bytes_with_content(block: &Block) -> usize {
    let contents = block.batch.entries.iter().filter_map(|entry| entry.signed.request.inline_content());
    borsh::object_length(block).unwrap_or(0) + contents.map(|content| content.size as usize).sum::<usize>()
}

/// About how many bytes a block with its content takes on the wire.
pub(crate) fn full_block_bytes(full_block: &FullBlock) -> usize {
    borsh::object_length(full_block).unwrap_or(usize::MAX / 2)
}

impl Orphans {
    /// Adds a block. If the orphans already take [`ORPHAN_BYTES`], others are dropped first. Those that no quorum
    /// has voted for go before the rest, and within each kind the highest go first, since they would be executed
    /// last.
    pub fn insert(&mut self, hash: Hash, full_block: FullBlock, origin: Origin, parent_is_held: bool) {
        self.remove(&hash);
        while let Some(&(.., last)) = self.drop_order.last().filter(|_| self.bytes > ORPHAN_BYTES) {
            self.remove(&last);
        }
        self.drop_order.insert(drop_key(hash, &full_block, origin));
        let bytes = full_block_bytes(&full_block);
        self.bytes += bytes;
        self.by_parent.insert((full_block.block.header.parent, hash));
        self.by_hash.insert(hash, Orphan { full_block, origin, bytes, prefetch: Prefetch::NotBegun });
        if parent_is_held {
            self.unblocked.push_back(hash);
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
    /// `lookahead` blocks and entries, and returns those whose prefetch has not begun.
    pub fn next_to_prefetch(&self, lookahead: usize) -> Vec<(Hash, Arc<Block>)> {
        let (mut next, mut seen, mut found) = (self.unblocked.clone(), 0, Vec::new());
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

    pub fn drop_up_to(&mut self, height: Height) {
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

    fn remove(&mut self, hash: &Hash) -> Option<Orphan> {
        let orphan = self.by_hash.remove(hash)?;
        self.by_parent.remove(&(orphan.full_block.block.header.parent, *hash));
        self.drop_order.remove(&drop_key(*hash, &orphan.full_block, orphan.origin));
        self.bytes -= orphan.bytes;
        Some(orphan)
    }
}

fn drop_key(hash: Hash, full_block: &FullBlock, origin: Origin) -> (bool, Height, Hash) {
    (origin != Origin::Vouched, full_block.block.header.height, hash)
}

fn children(by_parent: &BTreeSet<(Hash, Hash)>, parent: Hash) -> impl Iterator<Item = Hash> + '_ {
    let pairs = by_parent.range((parent, Hash::default())..).take_while(move |(of, _)| *of == parent);
    pairs.map(|(_, child)| *child)
}
