//! A child ring begins with a state whose nodes are stored under its ancestors. It reads them from there at first,
//! so that a split does not wait for a copy, and copies them in the background.
//!
//! Until that copy is complete, no node is deleted from any ring that descends from the same founded ring.
//! Afterwards each ring has its own nodes.
//!
//! The copy leaves half of the disk's reserve (rule X3). A cache leaves out what does not fit, and a primary waits. While it
//! waits, the collectors run, and spare what the *heirs* use, which are the child rings that are still copying.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use keel_proof::{EpochChain, Hash, RingId, Role};

use crate::index::{Batch, Index, Table};
use crate::nodes::{Nodes, size_of_all};

/// This many nodes are looked at after each checkpoint.
const STEPS: usize = 50_000;

pub struct InheritedNodes {
    index: Index,
    nodes: Arc<Nodes>,
    /// The child rings that are still copying.
    open: BTreeMap<RingId, Walk>,
    role: Role,
}

/// How a step of the copy has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Taken,
    LacksRoom,
}

/// A walk of a child ring's map. It begins again, at the latest root, after a restart or if it has missed a node.
#[derive(Default)]
struct Walk {
    /// The nodes that it has yet to visit. `None` before it has begun.
    wanted: Option<Vec<Hash>>,
    has_missed: bool,
    failures: u64,
}

impl InheritedNodes {
    pub fn open(
        index: Index,
        nodes: Arc<Nodes>,
        ancestors: BTreeMap<RingId, Vec<RingId>>,
        role: Role,
    ) -> Self {
        let open = ancestors.keys().map(|ring| (*ring, Walk::default())).collect();
        ancestors.into_iter().for_each(|(ring, ancestors)| nodes.set_ancestors(ring, ancestors));
        Self { index, nodes, open, role }
    }

    /// Records which ancestors a ring inherits nodes from, in the batch that stores its first checkpoint since a split.
    pub fn begin(&mut self, epoch_chain: &EpochChain, batch: &mut Batch) {
        let (ring, ancestors) = (epoch_chain.ring(), epoch_chain.ancestors());
        if !ancestors.is_empty() {
            batch.insert(Table::InheritedNodes, &ring, &ancestors);
            self.nodes.set_ancestors(ring, ancestors);
            self.open.insert(ring, Walk::default());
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
        self.heirs(ring).next().is_some()
    }

    /// The child rings that may still need this ring's nodes. It may be one of them itself.
    pub fn heirs(&self, ring: RingId) -> impl Iterator<Item = RingId> {
        self.open.keys().copied().filter(move |child| child.founded() == ring.founded())
    }

    /// Copies the next inherited nodes of one child ring. `root` gives the root of a ring's checkpoint.
    pub fn copy_some(&mut self, root: impl Fn(RingId) -> Option<Hash>) -> io::Result<Step> {
        let next = self.open.iter_mut().min_by_key(|(_, walk)| walk.failures);
        let Some((&ring, walk)) = next else { return Ok(Step::Taken) };
        let (wanted, mut inherited) =
            (walk.wanted.get_or_insert_with(|| Vec::from_iter(root(ring))), Vec::new());
        walk.has_missed |= root(ring).is_none();
        let mut room = self.nodes.spare_bytes();
        let mut step = Step::Taken;
        for _ in 0..STEPS {
            let Some(hash) = wanted.pop() else { break };
            if let Some(node) = self.nodes.own(ring, &hash) {
                wanted.extend(node.children());
                continue;
            }
            match self.nodes.inherited(ring, &hash) {
                Some(node) if node.bytes().len() as u64 <= room => {
                    room -= node.bytes().len() as u64;
                    wanted.extend(node.children());
                    inherited.push(node);
                }
                Some(_) if self.role == Role::Secondary => wanted.clear(),
                Some(_) => {
                    wanted.push(hash);
                    step = Step::LacksRoom;
                    break;
                }
                None => walk.has_missed = true,
            }
        }
        self.nodes.flush(ring, &inherited, size_of_all(&inherited))?;
        if !wanted.is_empty() {
            return Ok(step);
        }
        // ⚠ An ancestor may have the node after all, and has those below it. If it is lost, the ring repairs that.
        // A secondary may never, and has no last copy.
        if walk.has_missed && self.role == Role::Primary {
            *walk = Walk { failures: walk.failures + 1, ..Walk::default() };
            return Ok(step);
        }
        let index = self.index.clone();
        let mut batch = index.batch();
        self.end(ring, &mut batch);
        batch.commit().map(|()| step)
    }
}
