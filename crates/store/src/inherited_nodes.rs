//! A child ring begins with a state whose nodes are stored under its parent. It borrows them, so that a split
//! does not wait for a copy, and copies them in the background.
//!
//! While a loan is open, no node of any ring of that family is deleted. Afterwards each ring has its own.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keel_proof::{EpochChain, Hash, RingId};

use crate::index::{Batch, Index, Table};
use crate::nodes::Nodes;

/// This many nodes are looked at after each checkpoint.
const STEPS: usize = 50_000;

pub struct InheritedNodes {
    index: Index,
    nodes: Arc<Nodes>,
    /// The nodes still to visit. A walk that a restart cut short begins again, at the latest root.
    open: BTreeMap<RingId, Option<Vec<Hash>>>,
}

impl InheritedNodes {
    pub fn open(index: Index, nodes: Arc<Nodes>) -> Self {
        let mut open = BTreeMap::new();
        for (ring, lenders) in index.all(Table::InheritedNodes) {
            nodes.set_lenders(ring, lenders);
            open.insert(ring, None);
        }
        Self { index, nodes, open }
    }

    /// For a ring's first checkpoint, which is stored by the same batch.
    pub fn begin(&mut self, epoch_chain: &EpochChain, batch: &mut Batch) {
        let (ring, lenders) = (epoch_chain.ring(), epoch_chain.ancestors());
        if !lenders.is_empty() {
            batch.insert(Table::InheritedNodes, &ring, &lenders);
            self.nodes.set_lenders(ring, lenders);
            self.open.insert(ring, None);
        }
    }

    pub fn end(&mut self, ring: RingId, batch: &mut Batch) {
        batch.remove(Table::InheritedNodes, &ring);
        self.nodes.set_lenders(ring, Vec::new());
        self.open.remove(&ring);
    }

    /// Whether some child ring may still need this ring's nodes.
    pub fn bind(&self, ring: RingId) -> bool {
        self.open.keys().any(|borrower| borrower.founded() == ring.founded())
    }

    /// Copies some borrowed nodes. `root` gives that of a ring's checkpoint.
    pub fn repay(&mut self, root: impl Fn(RingId) -> Option<Hash>) -> io::Result<()> {
        let Some((&ring, walk)) = self.open.iter_mut().next() else { return Ok(()) };
        let (wanted, mut borrowed) = (walk.get_or_insert_with(|| Vec::from_iter(root(ring))), Vec::new());
        for _ in 0..STEPS {
            let Some(hash) = wanted.pop() else { break };
            // A node that nobody has is damage, which the ring mends when it meets it.
            let borrow = || self.nodes.borrowed(ring, &hash).inspect(|node| borrowed.push(Arc::clone(node)));
            if let Some(node) = self.nodes.own(ring, &hash).or_else(borrow) {
                wanted.extend(node.children());
            }
        }
        self.nodes.flush(ring, &borrowed)?;
        if !wanted.is_empty() {
            return Ok(());
        }
        let index = self.index.clone();
        let mut batch = index.batch();
        self.end(ring, &mut batch);
        batch.commit()
    }
}
