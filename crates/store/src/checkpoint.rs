//! Each ring's latest certified state on disk, and the deletion of the nodes that it no longer has.
//!
//! A checkpoint's nodes go first, and the record that names its root last. Nodes that it makes obsolete
//! stay for a while, since older states are still being read and copied.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::Snapshot;
use keel_proof::map::{MissingNode, Node, NodeSource};
use keel_proof::state::State;
use keel_proof::{Blob, Certificate, Directory, Epoch, Hash, Height};
use keel_proof::{RingId, Succession, Verifier};

use crate::index::{Index, Table};
use crate::loans::Loans;
use crate::nodes::Nodes;

/// Obsolete nodes outlive this many later checkpoints of their ring, as well as the configured time.
const GRACE_CHECKPOINTS: usize = 2;

/// Two states are compared in memory. If they differ in more nodes than this, the old ones are left on disk.
const COMPARED_NODES: usize = 200_000;

/// Of an abandoned ring, this many nodes are deleted after each checkpoint.
const ABANDONED_NODES: usize = 50_000;

/// What a disk keeps of a [`Snapshot`] besides its nodes. It is a claim like any other until verified.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    successions: Vec<Succession>,
    certificate: Certificate,
}

impl Checkpoint {
    pub fn of(snapshot: &Snapshot) -> Self {
        let successions = snapshot.lineage.since(Epoch(0)).to_vec();
        Self { successions, certificate: snapshot.certificate.clone().into_inner() }
    }

    /// The snapshots of those checkpoints that verify and have their root node.
    pub fn verify_all(
        checkpoints: BTreeMap<RingId, Self>,
        directory: &Directory,
        verifier: &Verifier,
        nodes: impl Fn(RingId) -> Arc<dyn NodeSource>,
    ) -> Vec<Snapshot> {
        let mut directory = directory.clone();
        let mut snapshots = Vec::new();
        for (ring, checkpoint) in checkpoints {
            let Some(snapshot) = checkpoint.verify(ring, &directory, verifier, nodes(ring)) else {
                tracing::warn!("the checkpoint of ring {ring} is damaged, and is dropped");
                continue;
            };
            // The catalog comes first, and names the rings that are younger than the cluster.
            if ring == RingId::CATALOG {
                snapshot.state.layout().into_iter().flatten().for_each(|record| directory.amend(record));
            }
            snapshots.push(snapshot);
        }
        snapshots
    }

    fn verify(
        self,
        ring: RingId,
        directory: &Directory,
        verifier: &Verifier,
        nodes: Arc<dyn NodeSource>,
    ) -> Option<Snapshot> {
        let lineage = directory.trace(verifier, ring, &self.successions).ok()?;
        let committee = lineage.committee_at(self.certificate.head.epoch)?;
        let certificate = verifier.certificate(committee, self.certificate).ok()?;
        nodes.node(&certificate.head.root).ok()?;
        Some(Snapshot { lineage, state: State::stored(certificate.head.root, nodes), certificate })
    }
}

pub struct Checkpointer {
    index: Index,
    nodes: Arc<Nodes>,
    grace: Duration,
    latest: BTreeMap<RingId, (Height, Hash)>,
    /// The checkpoints whose obsolete nodes are still on disk, oldest first, and since when.
    obsolete: BTreeMap<RingId, VecDeque<(Height, Instant)>>,
    /// The rings that this server has left, while any of their nodes remain.
    abandoned: BTreeSet<RingId>,
    loans: Loans,
}

impl Checkpointer {
    pub fn open(
        index: Index,
        nodes: Arc<Nodes>,
        grace: Duration,
        directory: &Directory,
        verifier: &Verifier,
    ) -> (Self, Vec<Snapshot>) {
        let loans = Loans::open(index.clone(), Arc::clone(&nodes));
        let stored = index.all(Table::Checkpoints).collect();
        let snapshots = Checkpoint::verify_all(stored, directory, verifier, |ring| nodes.source(ring));
        let heads = snapshots.iter().map(|snapshot| (snapshot.ring(), &snapshot.certificate.head));
        let latest: BTreeMap<_, _> = heads.map(|(ring, head)| (ring, (head.height, head.root))).collect();
        let mut lists: Vec<(RingId, Height)> =
            index.all::<_, Vec<Hash>>(Table::Obsolete).map(|(key, _)| key).collect();
        lists.sort_unstable();
        let mut obsolete = BTreeMap::<_, VecDeque<_>>::new();
        for (ring, height) in lists {
            obsolete.entry(ring).or_default().push_back((height, Instant::now()));
        }
        (Self { index, nodes, grace, latest, obsolete, abandoned: BTreeSet::new(), loans }, snapshots)
    }

    /// Stores the snapshots durably. A crash keeps all of them or none.
    pub fn store(&mut self, snapshots: &[Snapshot]) -> io::Result<()> {
        let mut batch = self.index.batch();
        for snapshot in snapshots {
            let (ring, head) = (snapshot.ring(), &snapshot.certificate.head);
            let previous = self.latest.get(&ring).copied();
            if previous.is_some_and(|(height, _)| height > head.height) {
                continue;
            }
            if previous.is_none() {
                self.loans.begin(&snapshot.lineage, &mut batch);
            }
            self.abandoned.remove(&ring);
            self.nodes.flush(ring, &snapshot.state.map().unflushed())?;
            batch.insert(Table::Checkpoints, &ring, &Checkpoint::of(snapshot));
            self.latest.insert(ring, (head.height, head.root));
            if let Some((_, old_root)) = previous.filter(|(_, root)| *root != head.root) {
                let source = Rationed(self.nodes.source(ring), COMPARED_NODES.into());
                let state = State::stored(head.root, Arc::new(source));
                let hashes = state.map().obsolete_since(old_root).unwrap_or_default();
                self.nodes.uncache(ring, &hashes);
                batch.insert(Table::Obsolete, &(ring, head.height), &hashes);
                self.obsolete.entry(ring).or_default().push_back((head.height, Instant::now()));
            }
        }
        batch.commit()?;
        self.index.sync()
    }

    /// Drops a ring's checkpoint now, and its nodes by and by.
    pub fn abandon(&mut self, ring: RingId) -> io::Result<()> {
        let mut batch = self.index.batch();
        batch.remove(Table::Checkpoints, &ring);
        self.loans.end(ring, &mut batch);
        for (height, _) in self.obsolete.remove(&ring).unwrap_or_default() {
            batch.remove(Table::Obsolete, &(ring, height));
        }
        self.latest.remove(&ring);
        self.abandoned.insert(ring);
        batch.commit().and_then(|()| self.collect())
    }

    /// Deletes the obsolete nodes whose grace has run out, and some of those that are abandoned.
    pub fn collect(&mut self) -> io::Result<()> {
        self.loans.repay(|ring| self.latest.get(&ring).map(|(_, root)| *root))?;
        if let Some(&ring) = self.abandoned.iter().find(|ring| !self.loans.bind(**ring)) {
            let nodes = self.index.after::<(RingId, Hash), Blob>(Table::Nodes, Some(ring));
            let of_ring = nodes.map_while(|((of, hash), _)| (of == ring).then_some(hash));
            let hashes: Vec<_> = of_ring.take(ABANDONED_NODES).collect();
            self.nodes.delete(ring, &hashes)?;
            if hashes.len() < ABANDONED_NODES {
                self.abandoned.remove(&ring);
            }
        }
        for (ring, lists) in self.obsolete.iter_mut().filter(|(ring, _)| !self.loans.bind(**ring)) {
            // A ring whose checkpoint was dropped may pass through the states that had these nodes again.
            let Some((latest, _)) = self.latest.get(ring) else { continue };
            while lists.len() > GRACE_CHECKPOINTS
                && let Some((height, _)) =
                    lists.pop_front_if(|(height, since)| *height <= *latest && since.elapsed() >= self.grace)
            {
                let hashes: Vec<Hash> = self.index.get(Table::Obsolete, &(ring, height)).unwrap_or_default();
                self.nodes.delete(*ring, &hashes)?;
                let mut batch = self.index.batch();
                batch.remove(Table::Obsolete, &(ring, height));
                batch.commit()?;
            }
        }
        Ok(())
    }
}

/// A source that runs dry after so many nodes.
struct Rationed(Arc<dyn NodeSource>, AtomicUsize);

impl NodeSource for Rationed {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        let left = self.1.try_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1));
        left.map_err(|_| MissingNode(*hash)).and_then(|_| self.0.node(hash))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, raise the data folder's format with the bytes.
    #[test]
    fn the_bytes_of_a_checkpoint() {
        let certificate =
            Certificate::deserialize_reader(&mut io::Read::chain(&[1][..], io::repeat(0))).unwrap();
        let pinned = [&[0, 0, 0, 0, 1][..], &[0; 213]].concat();
        assert_eq!(keel_proof::encode(&Checkpoint { successions: Vec::new(), certificate }), pinned);
    }
}
