//! An ordered, copy-on-write Merkle map.

use std::sync::Arc;

use crate::Hash;

pub struct Node;

/// A node that should be on this disk and is not, or that failed its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("node {0:?} of the Merkle map is missing or damaged")]
pub struct MissingNode(pub Hash);

/// Where the nodes that are not in memory come from.
pub trait NodeSource: Send + Sync {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode>;
}
