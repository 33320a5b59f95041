//! A server's replicas, and how each comes to be opened: from the disk, from the directory, or by a split.
//!
//! A replica is never closed. One whose ring has gone on without us keeps little but its epoch chain.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use keel_machine::Snapshot;
use keel_proof::{EpochChain, EpochChange, RingId};

use crate::blocks::block_tree::trim_recent;
use crate::ctx::Ctx;
use crate::replica::{ChildStart, Replica};
use crate::wal::record::ReplicaRecord;

pub(crate) struct Replicas(BTreeMap<RingId, Replica>);

impl Replicas {
    /// Replays each ring's log on top of its checkpoint. `newborn` is as in [`Self::hand_down`].
    pub fn recover(
        ctx: &mut Ctx,
        snapshots: &[Snapshot],
        logs: BTreeMap<RingId, Vec<ReplicaRecord>>,
        newborn: &mut Vec<Snapshot>,
    ) -> Self {
        let checkpointed = |it: &Snapshot| (it.ring(), Replica::new(ctx, it.epoch_chain.clone(), Some(it)));
        let mut replicas = Self(snapshots.iter().map(checkpointed).collect());
        replicas.open_founded(ctx);
        // A child ring's log may build on a state that its parent's log leads to.
        let mut logs: Vec<_> =
            logs.into_iter().map(|(ring, log)| (logged_epoch_chain(ctx, ring, &log), ring, log)).collect();
        logs.sort_by_key(|(epoch_chain, ..)| {
            epoch_chain.as_ref().map(|epoch_chain| epoch_chain.ancestors().len())
        });
        for epoch_chain in logs.iter().filter_map(|(epoch_chain, ..)| epoch_chain.clone()) {
            replicas.0.entry(epoch_chain.ring()).or_insert_with(|| Replica::new(ctx, epoch_chain, None));
        }
        for (_, ring, log) in logs {
            if let Some(replica) = replicas.open(ctx, ring) {
                replica.recover(ctx, log);
            }
            replicas.hand_down(ctx, newborn);
        }
        replicas
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.0.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.0.values_mut()
    }

    pub fn get_mut(&mut self, ring: RingId) -> Option<&mut Replica> {
        self.0.get_mut(&ring)
    }

    /// Does nothing if we have no replica in this ring.
    pub fn visit(&mut self, ring: RingId, visit: impl FnOnce(&mut Replica)) {
        self.0.entry(ring).and_modify(visit);
    }

    /// Our replica in this ring, which is opened now if the directory knows the ring.
    pub fn open(&mut self, ctx: &mut Ctx, ring: RingId) -> Option<&mut Replica> {
        Some(match self.0.entry(ring) {
            Entry::Occupied(replica) => replica.into_mut(),
            Entry::Vacant(vacant) => {
                vacant.insert(Replica::new(ctx, ctx.context.directory.epoch_chain(ring)?, None))
            }
        })
    }

    pub fn open_founded(&mut self, ctx: &mut Ctx) {
        let context = ctx.context;
        for committee in context.directory.rings.values().filter(|it| it.member(context.me).is_ok()) {
            self.open(ctx, committee.ring);
        }
    }

    /// Opens a replica in a child ring that we have not heard of, if these epoch changes lead to it.
    pub fn open_child_ring(&mut self, ctx: &mut Ctx, ring: RingId, epoch_changes: &[EpochChange]) {
        if let Entry::Vacant(vacant) = self.0.entry(ring)
            && ring != ring.founded()
            && let Ok(epoch_chain) = ctx.context.directory.trace(&ctx.context.verifier, ring, epoch_changes)
        {
            vacant.insert(Replica::new(ctx, epoch_chain, None)).introduce(ctx);
        }
    }

    /// Gives child rings what their parents' replicas have left for them, and adds their first states to `newborn`.
    pub fn hand_down(&mut self, ctx: &mut Ctx, newborn: &mut Vec<Snapshot>) {
        let left = |(ring, replica): (&RingId, &mut Replica)| {
            Some((*ring, replica.take_child_starts())).filter(|(_, it)| !it.is_empty())
        };
        while let Some((parent, child_starts)) = self.0.iter_mut().find_map(left) {
            for child_start in child_starts {
                match child_start {
                    ChildStart::EpochChain { epoch_chain, in_touch }
                        if !self.0.contains_key(&epoch_chain.ring()) =>
                    {
                        let mut replica = Replica::new(ctx, epoch_chain, None);
                        replica.begin_child_ring(ctx, &self.0[&parent], in_touch);
                        self.0.insert(replica.ring(), replica);
                    }
                    ChildStart::EpochChain { .. } => {}
                    ChildStart::State(snapshot) => {
                        if self
                            .get_mut(snapshot.ring())
                            .is_some_and(|replica| replica.inherit(ctx, &snapshot))
                        {
                            newborn.push(snapshot);
                        }
                    }
                }
            }
        }
    }

    /// Bounds the memory of all the replicas' recent blocks together.
    pub fn trim_recent_blocks(&mut self) {
        trim_recent(self.iter_mut().map(Replica::chain_mut).collect());
    }

    /// Whether we want no replica, and every ring that knew our present key has gone on without us.
    pub fn have_retired(&self, ctx: &Ctx) -> bool {
        let sat_in = || self.iter().filter(|replica| replica.sat_under_this_key(ctx));
        !self.iter().any(Replica::wants_a_replica)
            && sat_in().next().is_some()
            && sat_in().all(Replica::has_left)
    }
}

/// For a child ring, the epoch chain up to its first epoch. Its log replays the rest.
fn logged_epoch_chain(ctx: &Ctx, ring: RingId, log: &[ReplicaRecord]) -> Option<EpochChain> {
    let inherited = log.iter().filter_map(|record| match record {
        ReplicaRecord::EpochChange(epoch_change) if epoch_change.ring() != Ok(ring) => {
            Some(epoch_change.clone())
        }
        _ => None,
    });
    ctx.context.directory.trace(&ctx.context.verifier, ring, &Vec::from_iter(inherited)).ok()
}
