//! Checkpoints: each ring's latest certified state on disk.
//!
//! A checkpoint's nodes are written first, and the record that names its root last. Nodes that the new state no
//! longer uses stay for a while, since older states are still being read and copied.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::Snapshot;
use keel_proof::map::NodeSource;
use keel_proof::state::State;
use keel_proof::{Certificate, Directory, Epoch, Hash, Header};
use keel_proof::{EpochChange, RingId, Role, Verifier};

use crate::checkpoint_file::{CheckpointFile, Stored};
use crate::index::{Batch, Index, Table};
use crate::inherited_nodes::{InheritedNodes, Step};
use crate::nodes::{Collection, Collector, Nodes, Steps, size_of_all};
use crate::shared::Shared;

/// What is stored of a [`Snapshot`] besides its nodes. It is not trusted until it has been verified again.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    epoch_changes: Vec<EpochChange>,
    certificate: Certificate,
}

impl Checkpoint {
    pub fn of(snapshot: &Snapshot) -> Self {
        let epoch_changes = snapshot.epoch_chain.since(Epoch(0)).to_vec();
        Self { epoch_changes, certificate: snapshot.certificate.clone().into_inner() }
    }

    /// Returns the snapshots of those checkpoints that verify, unless their root node `is_lost`.
    pub fn verify_all(
        checkpoints: BTreeMap<RingId, Self>,
        directory: &Directory,
        verifier: &Verifier,
        nodes: impl Fn(RingId) -> Arc<dyn NodeSource>,
        is_lost: impl Fn(RingId, &Hash) -> bool,
    ) -> Vec<Snapshot> {
        let mut directory = directory.clone();
        let mut snapshots = Vec::new();
        for (ring, checkpoint) in checkpoints {
            let snapshot = checkpoint.verify(ring, &directory, verifier, nodes(ring));
            let Some(snapshot) = snapshot.filter(|it| !is_lost(ring, &it.certificate.header.root)) else {
                tracing::warn!("the checkpoint of ring {ring} is damaged or unreadable, and is not used");
                continue;
            };
            // The catalog is ring 0, so it comes first. Its state names the rings that were made after the
            // founding.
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
        let epoch_chain = directory.trace(verifier, ring, &self.epoch_changes).ok()?;
        let committee = epoch_chain.committee_at(self.certificate.header.epoch)?;
        let certificate = verifier.certificate(committee, self.certificate).ok()?;
        Some(Snapshot { epoch_chain, state: State::stored(certificate.header.root, nodes), certificate })
    }
}

/// Stores checkpoints, and decides when map nodes may be collected.
pub struct Checkpointer {
    index: Index,
    file: Option<CheckpointFile>,
    /// What the file holds. A checkpoint that could not be used at the start stays there until it is replaced.
    stored: Stored,
    nodes: Arc<Nodes>,
    collections: Sender<Steps>,
    /// The header of each ring's stored checkpoint.
    latest: BTreeMap<RingId, Header>,
    /// The rings that were just checkpointed, each with the size of its new nodes.
    written: BTreeMap<RingId, usize>,
    collectors: BTreeMap<RingId, Collector>,
    /// What a cache keeps beside each ring's latest checkpoint, or its next.
    keeping: BTreeMap<RingId, Option<Box<Snapshot>>>,
    /// The rings that this server has left, and whose nodes are not yet deleted.
    abandoned: BTreeSet<RingId>,
    inherited_nodes: InheritedNodes,
}

impl Checkpointer {
    pub fn open(
        shared: &Shared,
        collections: Sender<Steps>,
        directory: &Directory,
        verifier: &Verifier,
    ) -> io::Result<(Self, Vec<Snapshot>)> {
        let (index, file, nodes) =
            (shared.index.clone(), shared.checkpoint_file.clone(), Arc::clone(&shared.nodes));
        let stored = match file.as_ref().map(CheckpointFile::read).transpose()?.flatten() {
            Some(stored) => stored,
            None => Stored {
                checkpoints: index.intact(Table::Checkpoints)?,
                ancestors: index.intact(Table::InheritedNodes)?,
            },
        };
        file.iter().try_for_each(|file| file.write(&stored))?;
        let inherited_nodes =
            InheritedNodes::open(index.clone(), Arc::clone(&nodes), stored.ancestors.clone(), shared.role);
        // ⚠ Rule X10. With a mark nothing walks the map, so nothing else would show that a part of it has gone.
        let lengths: BTreeMap<RingId, BTreeMap<u32, u64>> = index.intact(Table::Segments)?;
        if lengths.iter().any(|(ring, lengths)| !nodes.archive(*ring).has_all(lengths)) {
            shared.kept.marks.on_loss()?;
        }
        let began = Instant::now();
        for (ring, checkpoint) in &stored.checkpoints {
            nodes.archive(*ring).read(&checkpoint.certificate.header.root)?;
        }
        // ⚠ A primary keeps a state that it cannot read now, as a damaged one. If it seemed to have none, a recovery
        // would replace it.
        let is_primary = shared.role == Role::Primary;
        let is_lost = |ring, root: &Hash| {
            // A cache fetches what it lacks, and rule R1 needs its certificate.
            if !is_primary && ring != RingId::CATALOG {
                return false;
            }
            let asked = Instant::now();
            nodes.source(ring).node(root).is_err() && (!is_primary || nodes.check_reads_since(asked).is_ok())
        };
        let source = |ring| nodes.source(ring);
        let snapshots =
            Checkpoint::verify_all(stored.checkpoints.clone(), directory, verifier, source, is_lost);
        // Only the catalog's map can then say how the ring was founded.
        let is_unknown = |ring: &RingId| {
            !directory.rings.contains_key(&ring.founded()) && snapshots.iter().all(|it| it.ring() != *ring)
        };
        if is_primary && stored.checkpoints.keys().any(is_unknown) {
            nodes.check_reads_since(began)?;
        }
        let latest =
            snapshots.iter().map(|snapshot| (snapshot.ring(), snapshot.certificate.header.clone())).collect();
        let (written, collectors, keeping, abandoned) = Default::default();
        Ok((
            Self {
                index,
                file,
                stored,
                nodes,
                collections,
                latest,
                written,
                collectors,
                keeping,
                abandoned,
                inherited_nodes,
            },
            snapshots,
        ))
    }

    /// See [`keel_machine::Write::Keeping`].
    pub fn keep(&mut self, ring: RingId, kept: Option<Box<Snapshot>>) {
        self.keeping.insert(ring, kept);
    }

    /// Stores the snapshots durably. A crash keeps all of them or none. A checkpoint `is_periodic` if it is of the part
    /// that executes this server's rings, so that the next will be much like it.
    pub fn store(&mut self, snapshots: &[Snapshot], is_periodic: bool) -> io::Result<()> {
        let index = self.index.clone();
        let mut batch = index.batch();
        let unflushed =
            Vec::from_iter(snapshots.iter().flat_map(|snapshot| snapshot.state.map().unflushed()));
        if is_periodic {
            self.nodes.charge(unflushed.iter());
        }
        // The rings share one pace, or the pauses alone would make a checkpoint of many rings late.
        let whole = size_of_all(&unflushed);
        drop(unflushed);
        for snapshot in snapshots {
            let (ring, header) = (snapshot.ring(), &snapshot.certificate.header);
            let previous = self.latest.get(&ring).map(|previous| (previous.epoch, previous.height));
            let goes_back =
                previous.is_some_and(|(epoch, height)| snapshot.epoch_chain.has_lost(epoch, height));
            if previous > Some((header.epoch, header.height)) && !goes_back {
                continue;
            }
            if snapshot.may_inherit_nodes(previous) {
                self.inherited_nodes.begin(&snapshot.epoch_chain, &mut batch);
            }
            self.abandoned.remove(&ring);
            if goes_back {
                // ⚠ A recovery has discarded the stored state. The collector judged nodes by that state, and nodes
                // that it took for dead may be live again.
                self.cancel_collector(ring);
                self.nodes.archive(ring).reinstate();
                for ancestor in self.nodes.ancestors_of(ring) {
                    self.cancel_collector(ancestor);
                    self.nodes.archive(ancestor).reinstate();
                }
            }
            if self.latest.get(&ring).is_none_or(|latest| latest.root != header.root) {
                self.nodes.archive(ring).append_certificate(&snapshot.certificate)?;
            }
            let written = self.nodes.flush(ring, &snapshot.state.map().unflushed(), whole)?;
            self.written.extend((!goes_back).then_some((ring, written)));
            if let Some(kept) = self.keeping.get(&ring) {
                if let Some(earlier) = kept.as_ref().filter(|kept| kept.state.root() != header.root) {
                    self.nodes.flush(ring, &earlier.state.map().unflushed(), whole)?;
                }
                batch.insert(Table::Keeping, &ring, &kept.as_ref().map(|kept| &*kept.certificate));
            }
            let checkpoint = Checkpoint::of(snapshot);
            batch.insert(Table::Checkpoints, &ring, &checkpoint);
            // Only a primary has marks, and this file.
            if self.file.is_some() {
                batch.insert(Table::Segments, &ring, &self.nodes.archive(ring).lengths()?);
            }
            self.stored.checkpoints.insert(ring, checkpoint);
            self.latest.insert(ring, header.clone());
        }
        if is_periodic {
            self.nodes.hurry(false);
        }
        self.commit(batch)
    }

    fn commit(&mut self, batch: Batch) -> io::Result<()> {
        batch.commit()?;
        self.index.sync()?;
        self.stored.ancestors = self.nodes.ancestors();
        self.file.iter().try_for_each(|file| file.write(&self.stored))
    }

    /// Deletes a ring's checkpoint now, and its nodes once no child ring needs them. Does nothing if the ring has
    /// been joined again.
    pub fn abandon(&mut self, ring: RingId) -> io::Result<()> {
        if !self.nodes.is_left(ring) {
            return Ok(());
        }
        self.cancel_collector(ring);
        let index = self.index.clone();
        let mut batch = index.batch();
        batch.remove(Table::Checkpoints, &ring);
        batch.remove(Table::Segments, &ring);
        self.stored.checkpoints.remove(&ring);
        self.inherited_nodes.end(ring, &mut batch);
        self.latest.remove(&ring);
        self.abandoned.insert(ring);
        self.commit(batch).and_then(|()| self.collect())
    }

    /// The work that follows a checkpoint. It copies some inherited nodes, deletes the nodes of abandoned rings,
    /// and queues a step of the collector for each ring that was checkpointed.
    pub fn collect(&mut self) -> io::Result<()> {
        let step = self.inherited_nodes.copy_some(|ring| self.latest.get(&ring).map(|header| header.root))?;
        for ring in self.abandoned.extract_if(.., |ring| !self.inherited_nodes.may_need(*ring)) {
            self.nodes.delete_if_left(ring)?;
        }
        let mut collections = Vec::new();
        for (ring, written) in std::mem::take(&mut self.written) {
            if let Some(header) = self.latest.get(&ring)
                && let Some(heirs) = self.heirs_to_spare(ring, step)
            {
                let collector = self.collectors.entry(ring).or_default().clone();
                let kept = self.keeping.get(&ring).and_then(|kept| Some(kept.as_ref()?.state.root()));
                collections.push(Collection {
                    collector,
                    ring,
                    header: header.clone(),
                    kept,
                    heirs,
                    written,
                });
            }
        }
        // If the collecting thread has stopped, it has reported why.
        self.collections.send((collections, Arc::clone(&self.nodes.collecting))).ok();
        Ok(())
    }

    /// The states beside its own that a ring's collector must spare. `None` if it may not run, since a copy is going on, or
    /// since it is unknown what an heir uses. A copy that lacks room may never end unless the collectors make some.
    fn heirs_to_spare(&self, ring: RingId, step: Step) -> Option<Vec<(RingId, Header)>> {
        if self.inherited_nodes.may_need(ring) && step != Step::LacksRoom {
            return None;
        }
        self.inherited_nodes.heirs(ring).map(|heir| Some((heir, self.latest.get(&heir)?.clone()))).collect()
    }

    /// Waits for the collector's present step, and cancels its queued steps.
    fn cancel_collector(&mut self, ring: RingId) {
        self.written.remove(&ring);
        self.collectors.remove(&ring).iter().for_each(Collector::cancel);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These bytes are stored. If they must change, raise the data folder's format too.
    #[test]
    fn the_bytes_of_a_checkpoint() {
        let certificate =
            Certificate::deserialize_reader(&mut io::Read::chain(&[1][..], io::repeat(0))).unwrap();
        let pinned = [&[0, 0, 0, 0, 1][..], &[0; 221]].concat();
        assert_eq!(keel_proof::encode(&Checkpoint { epoch_changes: Vec::new(), certificate }), pinned);
    }
}
