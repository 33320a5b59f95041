//! What the store needs to know of a map: which nodes are new, and which nodes the map still uses.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Link, Map, MissingNode, Node, NodeSource};
use crate::Hash;

impl Map {
    /// The nodes that the source may lack, children first. Once it has them, call [`Node::mark_flushed`].
    pub fn unflushed(&self) -> Vec<Arc<Node>> {
        fn visit(held: Option<Arc<Node>>, found: &mut Vec<Arc<Node>>) {
            if let Some(node) = held.filter(|node| !node.is_flushed()) {
                let children = node.held().clone();
                children.into_iter().for_each(|child| visit(child, found));
                found.push(node);
            }
        }
        let mut found = Vec::new();
        visit(self.root.held.clone(), &mut found);
        found
    }

    /// The size of the unflushed nodes that this map has, and an earlier one had not.
    pub fn bytes_added_to(&self, earlier: &Self) -> u64 {
        let last_old = earlier.root.load(&*earlier.nodes).ok().map(|root| root.serial());
        let mut wanted = Vec::from_iter(self.root.held.clone());
        let mut bytes = 0;
        while let Some(node) = wanted.pop() {
            if Some(node.serial()) > last_old {
                bytes += node.bytes().len() as u64;
                wanted.extend(node.unflushed_children());
            }
        }
        bytes
    }

    /// A source of every node of this map, flushed or not.
    pub fn pin(&self) -> Arc<dyn NodeSource> {
        let unflushed = self.unflushed().into_iter().map(|node| (node.hash(), node)).collect();
        Arc::new(Pinned { unflushed, nodes: Arc::clone(&self.nodes) })
    }

    /// A copy of the map that is changed independently, and flushed to `nodes`. Nodes that are already flushed are
    /// not copied. They are read from this map's source for as long as `nodes` lacks them.
    pub fn branch(&self, nodes: Arc<dyn NodeSource>) -> Self {
        let held = self.root.held.as_ref().and_then(|root| root.unflushed_copy());
        let nodes = Arc::new(Borrowing { own: nodes, lender: Arc::clone(&self.nodes) });
        Self { root: Link { hash: self.root.hash, held }, nodes }
    }
}

/// Calls `visit` with the hash of every node of a stored map. It reads a section's leaf only if that leaf is the
/// section's root.
pub fn each_hash(
    nodes: &dyn NodeSource,
    root: Hash,
    mut visit: impl FnMut(&Hash),
) -> Result<(), MissingNode> {
    let mut wanted = vec![(root, false)];
    while let Some((hash, in_section)) = wanted.pop() {
        visit(&hash);
        let node = nodes.node(&hash)?;
        if in_section && node.level() == 1 {
            node.children().for_each(|leaf| visit(&leaf));
        } else {
            wanted.extend(node.children().map(|child| (child, in_section || node.level() == 0)));
        }
    }
    Ok(())
}

struct Pinned {
    unflushed: BTreeMap<Hash, Arc<Node>>,
    nodes: Arc<dyn NodeSource>,
}

impl NodeSource for Pinned {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        self.unflushed.get(hash).cloned().map_or_else(|| self.nodes.node(hash), Ok)
    }
}

struct Borrowing {
    own: Arc<dyn NodeSource>,
    lender: Arc<dyn NodeSource>,
}

impl NodeSource for Borrowing {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        self.own.node(hash).or_else(|_| self.lender.node(hash))
    }

    fn foresee(&self, hashes: &[Hash]) {
        self.own.foresee(hashes);
        self.lender.foresee(hashes);
    }

    fn scrub(&self, hash: &Hash) -> Result<(), MissingNode> {
        self.own.scrub(hash)
    }
}
