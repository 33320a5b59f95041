//! A child ring begins with a state whose nodes are stored under its ancestors. It reads them from there at first,
//! so that a split does not wait for a copy, and copies them in the background.
//!
//! Until that copy is complete, no node is deleted from any ring that descends from the same founded ring.
//! Afterwards each ring has its own nodes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keel_proof::{EpochChain, Hash, RingId};

use crate::index::{Batch, Index, Table};
use crate::nodes::{Nodes, size_of_all};

/// This many nodes are looked at after each checkpoint.
const STEPS: usize = 50_000;

pub struct InheritedNodes {
    index: Index,
    nodes: Arc<Nodes>,
    /// The child rings that are still copying, each with the nodes that its walk has yet to visit. `None` before
    /// the walk has begun. After a restart the walk begins again, at the latest root.
    open: BTreeMap<RingId, Option<Vec<Hash>>>,
}

impl InheritedNodes {
    pub fn open(index: Index, nodes: Arc<Nodes>) -> Self {
        let mut open = BTreeMap::new();
        for (ring, ancestors) in index.all(Table::InheritedNodes) {
            nodes.set_ancestors(ring, ancestors);
            open.insert(ring, None);
        }
        Self { index, nodes, open }
    }

    /// Records which ancestors a ring inherits nodes from, in the batch that stores the ring's first checkpoint.
    pub fn begin(&mut self, epoch_chain: &EpochChain, batch: &mut Batch) {
        let (ring, ancestors) = (epoch_chain.ring(), epoch_chain.ancestors());
        if !ancestors.is_empty() {
            batch.insert(Table::InheritedNodes, &ring, &ancestors);
            self.nodes.set_ancestors(ring, ancestors);
            self.open.insert(ring, None);
        }
    }

    /// Records that a ring no longer reads its ancestors' nodes.
    pub fn end(&mut self, ring: RingId, batch: &mut Batch) {
        batch.remove(Table::InheritedNodes, &ring);
        self.nodes.set_ancestors(ring, Vec::new());
        self.open.remove(&ring);
    }

    /// Whether some child ring may still need this ring's nodes.
    pub fn may_need(&self, ring: RingId) -> bool {
        self.open.keys().any(|child| child.founded() == ring.founded())
    }

    /// Copies the next inherited nodes of one child ring. `root` gives the root of a ring's checkpoint.
    pub fn copy_some(&mut self, root: impl Fn(RingId) -> Option<Hash>) -> io::Result<()> {
        let Some((&ring, walk)) = self.open.iter_mut().next() else { return Ok(()) };
        let (wanted, mut inherited) = (walk.get_or_insert_with(|| Vec::from_iter(root(ring))), Vec::new());
        for _ in 0..STEPS {
            let Some(hash) = wanted.pop() else { break };
            // A node that no ring has is damage. The ring repairs that when it next needs the node.
            let inherit =
                || self.nodes.inherited(ring, &hash).inspect(|node| inherited.push(Arc::clone(node)));
            if let Some(node) = self.nodes.own(ring, &hash).or_else(inherit) {
                wanted.extend(node.children());
            }
        }
        self.nodes.flush(ring, &inherited, size_of_all(&inherited))?;
        if !wanted.is_empty() {
            return Ok(());
        }
        let index = self.index.clone();
        let mut batch = index.batch();
        self.end(ring, &mut batch);
        batch.commit()
    }
}
