//! A server's replicas, one for each ring, and how each is opened: from the disk, from the directory, or by a
//! split.
//!
//! A replica is never closed. If its ring has gone on without this server, it keeps little but the epoch chain.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use keel_machine::{Context, Snapshot};
use keel_proof::{EpochChain, EpochChange, RingId, ServerId};

use crate::blocks::block_tree::trim_recent;
use crate::blocks::orphans::trim_orphans;
use crate::ctx::Ctx;
use crate::replica::{ChildStart, Replica};
use crate::wal::record::ReplicaRecord;

pub(crate) struct Replicas(BTreeMap<RingId, Replica>);

impl Replicas {
    /// Replays each ring's log on top of its checkpoint. The first states of any new child rings are added to
    /// `child_states`.
    pub fn recover(
        ctx: &mut Ctx,
        snapshots: &[Snapshot],
        logs: BTreeMap<RingId, Vec<ReplicaRecord>>,
        child_states: &mut Vec<Snapshot>,
    ) -> Self {
        let checkpointed = |snapshot: &Snapshot| {
            (snapshot.ring(), Replica::new(ctx, snapshot.epoch_chain.clone(), Some(snapshot)))
        };
        let mut replicas = Self(snapshots.iter().map(checkpointed).collect());
        replicas.open_founded(ctx);
        // Replay parents before their children, since a child ring's log may build on a state that its parent's log
        // leads to.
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
            replicas.pass_on_child_starts(ctx, child_states);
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

    /// Calls `visit` with our replica of this ring, if we have one.
    pub fn visit(&mut self, ring: RingId, visit: impl FnOnce(&mut Replica)) {
        self.0.entry(ring).and_modify(visit);
    }

    /// Our replica of this ring. If we have none and the directory knows the ring, one is opened now.
    pub fn open(&mut self, ctx: &mut Ctx, ring: RingId) -> Option<&mut Replica> {
        Some(match self.0.entry(ring) {
            Entry::Occupied(replica) => replica.into_mut(),
            Entry::Vacant(vacant) => {
                vacant.insert(Replica::new(ctx, ctx.context.directory.epoch_chain(ring)?, None))
            }
        })
    }

    /// Opens a replica of each ring whose founding committee includes this server.
    pub fn open_founded(&mut self, ctx: &mut Ctx) {
        let context = ctx.context;
        for committee in
            context.directory.rings.values().filter(|committee| committee.member(context.me).is_ok())
        {
            self.open(ctx, committee.ring);
        }
    }

    /// Opens a replica of a child ring that we have not heard of, if these epoch changes prove that it exists.
    pub fn open_child_ring(&mut self, ctx: &mut Ctx, ring: RingId, epoch_changes: &[EpochChange]) {
        if let Entry::Vacant(vacant) = self.0.entry(ring)
            && ring != ring.founded()
            && let Ok(epoch_chain) = ctx.context.directory.trace(&ctx.context.verifier, ring, epoch_changes)
        {
            vacant.insert(Replica::new(ctx, epoch_chain, None)).log_and_pin(ctx);
        }
    }

    /// Like [`Self::open_child_ring`], on another primary's word, and so only for a ring that this server has sat in. A
    /// replica is never closed, so a liar could otherwise burden every primary with every ring.
    pub fn open_child_ring_of_ours(&mut self, ctx: &mut Ctx, ring: RingId, epoch_changes: &[EpochChange]) {
        let Context { me, directory, verifier, .. } = ctx.context;
        let is_ours = |epoch_chain: EpochChain| {
            let mut committees = epoch_chain.committees().iter();
            committees.any(|committee| committee.ring == ring && committee.member(*me).is_ok())
        };
        if !self.0.contains_key(&ring) && directory.trace(verifier, ring, epoch_changes).is_ok_and(is_ours) {
            self.open_child_ring(ctx, ring, epoch_changes);
        }
    }

    /// Rules S1 and S2: opens the child rings that replicas have learnt of, and gives them their first states.
    /// Those states are also added to `child_states`, to be checkpointed.
    pub fn pass_on_child_starts(&mut self, ctx: &mut Ctx, child_states: &mut Vec<Snapshot>) {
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
                    ChildStart::Blocks(ring, blocks) => {
                        self.visit(ring, |replica| replica.inherit_blocks(blocks))
                    }
                    ChildStart::State(snapshot) => {
                        if self
                            .get_mut(snapshot.ring())
                            .is_some_and(|replica| replica.inherit(ctx, &snapshot))
                        {
                            child_states.push(snapshot);
                        }
                    }
                }
            }
        }
    }

    /// Bounds the memory of all the replicas' recent blocks together.
    pub fn trim_recent_blocks(&mut self) {
        trim_recent(self.iter_mut().map(Replica::blocks_mut).collect());
    }

    /// Bounds the memory of all the replicas' orphans together.
    pub fn trim_orphans(&mut self) {
        trim_orphans(self.iter_mut().map(Replica::orphans_mut));
    }

    /// For each leader, the weight of the candidates in all our rings that we executed on its word alone.
    pub fn unvouched_by_leader(&self) -> BTreeMap<ServerId, usize> {
        let mut weights = BTreeMap::new();
        for held in self.iter().flat_map(|replica| replica.blocks().candidates()) {
            held.charge(&mut weights);
        }
        weights
    }

    /// Whether this server has left for good: it wants a seat in no ring, and every ring that knew its present key
    /// has gone on without it.
    pub fn have_retired(&self, ctx: &Ctx) -> bool {
        let with_this_key = || self.iter().filter(|replica| replica.was_member_with_newest_key(ctx));
        !self.iter().any(Replica::wants_a_seat)
            && with_this_key().next().is_some()
            && with_this_key().all(Replica::has_left)
    }
}

/// A ring's epoch chain up to its own first epoch. For a child ring, that part comes from its ancestors' epoch
/// changes in the log. Replaying the log adds the rest.
fn logged_epoch_chain(ctx: &Ctx, ring: RingId, log: &[ReplicaRecord]) -> Option<EpochChain> {
    let inherited = log.iter().filter_map(|record| match record {
        ReplicaRecord::EpochChange(epoch_change) if epoch_change.ring() != Ok(ring) => {
            Some(epoch_change.clone())
        }
        _ => None,
    });
    ctx.context.directory.trace(&ctx.context.verifier, ring, &Vec::from_iter(inherited)).ok()
}
