//! Where the nodes that a map does not hold come from.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::{Map, Node};
use crate::Hash;

/// A node that should be on this disk and is not, or that failed its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("node {0:?} of the Merkle map is missing or damaged")]
pub struct MissingNode(pub Hash);

pub trait NodeSource: Send + Sync {
    /// The node that has this hash, which the source has checked.
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode>;

    /// Says that these nodes are about to be read, so that a disk can fetch them side by side.
    fn foresee(&self, _: &[Hash]) {}

    /// Reads the node's stored copies past every cache, and forgets those that are damaged. It fails if that leaves
    /// none. A node that was never stored passes.
    fn scrub(&self, _: &Hash) -> Result<(), MissingNode> {
        Ok(())
    }
}

/// A source with no disk behind it.
#[derive(Default)]
pub struct MemoryNodes(Mutex<BTreeMap<Hash, Arc<Node>>>);

impl MemoryNodes {
    pub fn insert(&self, node: Arc<Node>) {
        self.nodes().insert(node.hash(), node);
    }

    pub fn remove(&self, hash: &Hash) -> Option<Arc<Node>> {
        self.nodes().remove(hash)
    }

    /// Takes in the new nodes of a map whose source this is.
    pub fn flush(&self, map: &Map) {
        for node in map.unflushed() {
            self.insert(Arc::clone(&node));
            node.mark_flushed();
        }
    }

    pub fn len(&self) -> usize {
        self.nodes().len()
    }

    pub fn is_empty(&self) -> bool {
        self.nodes().is_empty()
    }

    fn nodes(&self) -> MutexGuard<'_, BTreeMap<Hash, Arc<Node>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl NodeSource for MemoryNodes {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        self.nodes().get(hash).cloned().ok_or(MissingNode(*hash))
    }
}
