//! The nodes of every ring's Merkle map: in the index, behind a bounded cache of decoded ones.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use keel_proof::map::{MissingNode, Node, NodeSource};
use keel_proof::{Blob, Hash, RingId};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::index::{Index, Table};

/// A checkpoint is written in pieces of a megabyte or two, since a vote's sync may queue behind one.
const PIECE_NODES: usize = 1024;

/// Fewer than this are not worth a file of their own.
const FEW_NODES: usize = 256;

/// After each piece, the disk is left alone for this many times as long as the piece took.
const REST: u32 = 4;
const LONGEST_REST: Duration = Duration::from_millis(100);

/// Two rings may have a node in common, and each deletes its own.
type Name = (RingId, Hash);

pub struct Nodes {
    index: Index,
    decoded: Cache<Name, Arc<Node>, BySize>,
    /// Copied from a peer, and not yet in the index.
    queued: Mutex<HashMap<Name, Blob>>,
    /// Where an offshoot finds the nodes that it has not copied yet: see [`crate::loans`].
    lenders: Mutex<HashMap<RingId, Vec<RingId>>>,
}

#[derive(Clone)]
struct BySize;

impl quick_cache::Weighter<Name, Arc<Node>> for BySize {
    fn weight(&self, _: &Name, node: &Arc<Node>) -> u64 {
        node.bytes().len() as u64 + 384
    }
}

struct OfRing(Arc<Nodes>, RingId);

impl NodeSource for OfRing {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        self.0.own(self.1, hash).or_else(|| self.0.borrowed(self.1, hash)).ok_or(MissingNode(*hash))
    }
}

impl Nodes {
    pub fn new(index: Index, memory_bytes: u64) -> Self {
        let decoded = Cache::with_weighter((memory_bytes >> 11) as usize, memory_bytes, BySize);
        Self { index, decoded, queued: Mutex::default(), lenders: Mutex::default() }
    }

    pub fn source(self: &Arc<Self>, ring: RingId) -> Arc<dyn NodeSource> {
        Arc::new(OfRing(Arc::clone(self), ring))
    }

    pub fn own(&self, ring: RingId, hash: &Hash) -> Option<Arc<Node>> {
        self.decoded.get(&(ring, *hash)).or_else(|| self.load((ring, *hash)))
    }

    pub fn borrowed(&self, ring: RingId, hash: &Hash) -> Option<Arc<Node>> {
        let lenders = self.lenders.lock().get(&ring)?.clone();
        lenders.into_iter().find_map(|lender| self.own(lender, hash))
    }

    pub fn set_lenders(&self, ring: RingId, lenders: Vec<RingId>) {
        self.lenders.lock().insert(ring, lenders);
    }

    /// Makes copied nodes readable until they are inserted.
    pub fn queue(&self, ring: RingId, nodes: &[(Hash, Blob)]) {
        self.queued.lock().extend(nodes.iter().map(|(hash, bytes)| ((ring, *hash), bytes.clone())));
    }

    pub fn insert_queued(&self, ring: RingId, nodes: &[(Hash, Blob)]) -> io::Result<()> {
        self.insert(ring, nodes.iter().map(|(hash, bytes)| (*hash, bytes)))?;
        let mut queued = self.queued.lock();
        nodes.iter().for_each(|(hash, _)| drop(queued.remove(&(ring, *hash))));
        Ok(())
    }

    /// Takes over a map's new nodes, so that the map can let go of them.
    pub fn flush(&self, ring: RingId, nodes: &[Arc<Node>]) -> io::Result<()> {
        let mut sorted: Vec<_> = nodes.iter().map(|node| (node.hash(), node.bytes())).collect();
        sorted.sort_unstable_by_key(|(hash, _)| *hash);
        for piece in sorted.chunks(PIECE_NODES) {
            if piece.len() < FEW_NODES {
                self.insert(ring, piece.iter().copied())?;
                continue;
            }
            let start = Instant::now();
            self.index.ingest(Table::Nodes, piece.iter().map(|(hash, bytes)| ((ring, hash), bytes)))?;
            thread::sleep((start.elapsed() * REST).min(LONGEST_REST));
        }
        for node in nodes {
            self.decoded.insert((ring, node.hash()), Arc::clone(node));
            node.mark_flushed();
        }
        Ok(())
    }

    /// Frees the memory of nodes that only stragglers will read.
    pub fn uncache(&self, ring: RingId, hashes: &[Hash]) {
        hashes.iter().for_each(|hash| drop(self.decoded.remove(&(ring, *hash))));
    }

    pub fn delete(&self, ring: RingId, hashes: &[Hash]) -> io::Result<()> {
        let mut batch = self.index.batch();
        hashes.iter().for_each(|hash| batch.remove(Table::Nodes, &(ring, hash)));
        batch.commit().map(|()| self.uncache(ring, hashes))
    }

    fn insert<'a>(&self, ring: RingId, nodes: impl Iterator<Item = (Hash, &'a Blob)>) -> io::Result<()> {
        let mut batch = self.index.batch();
        nodes.for_each(|(hash, bytes)| batch.insert(Table::Nodes, &(ring, hash), bytes));
        batch.commit()
    }

    fn load(&self, name: Name) -> Option<Arc<Node>> {
        let queued = self.queued.lock().get(&name).cloned();
        let bytes = queued.or_else(|| self.index.get(Table::Nodes, &name))?;
        let node = Arc::new(Node::decode(bytes).ok().filter(|node| node.hash() == name.1)?);
        self.decoded.insert(name, Arc::clone(&node));
        Some(node)
    }
}
