//! A disk in memory, which insists that a whole map's nodes come children first, and only after their state transfer has begun.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use keel_machine::{Disk, Kept, Snapshot, Write};
use keel_proof::content::ChunkId;
use keel_proof::map::{MemoryNodes, Node, NodeSource};
use keel_proof::state::State;
use keel_proof::{Blob, Hash, RingId, Role};

#[derive(Default)]
pub struct MemoryDisk {
    is_a_secondarys: bool,
    nodes: Mutex<BTreeMap<RingId, Arc<MemoryNodes>>>,
    /// The rings for which a state transfer has begun.
    copied: Mutex<BTreeSet<RingId>>,
    /// Each chunk, and whether it is stored durably and not just cached.
    pub chunks: Mutex<BTreeMap<ChunkId, (Blob, bool)>>,
    /// How many times a chunk was read or looked up.
    pub lookups: AtomicUsize,
    /// The chunks that are never in memory.
    pub cold: Mutex<BTreeSet<ChunkId>>,
    /// Whether every try at reading without waiting fails.
    pub is_never_quick: AtomicBool,
    /// `Some` while no read may wait, where it says whether one was refused.
    refused: Mutex<Option<bool>>,
    waits: AtomicUsize,
    pub checkpoints: Mutex<BTreeMap<RingId, Snapshot>>,
    pub keeping: Mutex<BTreeMap<RingId, Option<keel_proof::Certificate>>>,
}

impl MemoryDisk {
    pub fn of(role: Role) -> Arc<Self> {
        Arc::new(Self { is_a_secondarys: role == Role::Secondary, ..Self::default() })
    }

    /// How many times a cold chunk was read.
    pub fn waits(&self) -> usize {
        self.waits.load(Ordering::Relaxed)
    }

    pub fn map(&self, ring: RingId) -> Arc<MemoryNodes> {
        Arc::clone(self.nodes.lock().unwrap().entry(ring).or_default())
    }

    pub fn write(&self, write: Write) {
        let keep = matches!(write, Write::Chunk(..));
        match write {
            Write::Chunk(id, bytes) | Write::Cache(id, bytes) => {
                assert_eq!(Hash::of_bytes(&bytes), id.hash);
                self.chunks.lock().unwrap().entry(id).or_insert((bytes, false)).1 |= keep;
            }
            Write::Nodes(ring, nodes) => {
                let is_cache = self.is_a_secondarys && ring != RingId::CATALOG;
                assert!(
                    is_cache || self.copied.lock().unwrap().contains(&ring),
                    "a collector could delete these nodes"
                );
                let map = self.map(ring);
                for (hash, bytes) in nodes {
                    let node = Node::decode(bytes).unwrap();
                    assert_eq!(node.hash(), hash);
                    assert!(is_cache || node.children().all(|child| map.node(&child).is_ok()));
                    map.insert(Arc::new(node));
                }
            }
            Write::BeginCopy(epoch_chain) => _ = self.copied.lock().unwrap().insert(epoch_chain.ring()),
            Write::Keeping(ring, kept) => {
                kept.iter().for_each(|kept| self.map(ring).flush(kept.state.map()));
                self.keeping.lock().unwrap().insert(ring, kept.map(|kept| kept.certificate.into_inner()));
            }
            Write::Pin(..) | Write::Adopt(_) | Write::HoldNodes(_) | Write::SetAside(_) => {}
            other => panic!("the tree has no business with {other:?}"),
        }
    }

    pub fn checkpoint(&self, snapshot: Snapshot) {
        let ring = snapshot.certificate.header.ring;
        self.map(ring).flush(snapshot.state.map());
        let state = State::stored(snapshot.state.root(), self.map(ring));
        self.checkpoints.lock().unwrap().insert(ring, Snapshot { state, ..snapshot });
    }
}

impl Disk for MemoryDisk {
    fn nodes(&self, ring: RingId) -> Arc<dyn NodeSource> {
        self.map(ring)
    }

    fn without_waiting(&self, reads: &mut dyn FnMut()) -> bool {
        *self.refused.lock().unwrap() = Some(false);
        reads();
        self.refused.lock().unwrap().take() == Some(false) && !self.is_never_quick.load(Ordering::Relaxed)
    }

    fn chunk(&self, id: &ChunkId) -> Option<Blob> {
        if self.cold.lock().unwrap().contains(id) {
            if let Some(refused) = &mut *self.refused.lock().unwrap() {
                *refused = true;
                return None;
            }
            self.waits.fetch_add(1, Ordering::Relaxed);
        }
        self.lookups.fetch_add(1, Ordering::Relaxed);
        self.chunks.lock().unwrap().get(id).map(|(bytes, _)| bytes.clone())
    }

    fn kept(&self, id: &ChunkId) -> Option<Kept> {
        self.lookups.fetch_add(1, Ordering::Relaxed);
        let chunks = self.chunks.lock().unwrap();
        let (bytes, _) = chunks.get(id).filter(|(_, kept)| *kept)?;
        Some(Kept { size: bytes.len() as u64, lease: None, owner: None })
    }

    fn kept_after(&self, _: Option<ChunkId>, _: usize) -> Vec<(ChunkId, Kept)> {
        panic!("the tree has no business listing chunks")
    }

    fn scrub(&self, _: Option<Blob>, _: &[keel_proof::KeyRange]) -> keel_machine::Scrubbed {
        Default::default()
    }

    fn nearly_full(&self) -> bool {
        false
    }
}
