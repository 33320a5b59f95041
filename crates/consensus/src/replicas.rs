//! A server's replicas, one for each ring, and how each is opened: from the disk, from the directory, or by a
//! split.
//!
//! A replica is never closed. If its ring has gone on without this server, it keeps little but the epoch chain.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{Context, Instant, Snapshot};
use keel_proof::{Claimed, Epoch, EpochChain, EpochChange, RingId, ServerId};

use crate::blocks::block_tree::trim_recent;
use crate::blocks::orphans::trim_orphans;
use crate::ctx::Ctx;
use crate::replica::{ChildStart, Replica};
use crate::wal::record::ReplicaRecord;

const NEVER: Instant = Instant(Duration::MAX);

/// How often the replicas are searched for child rings whose split was dropped.
const SEARCH_SPACING: Duration = Duration::from_secs(1);

pub(crate) struct Replicas {
    all: BTreeMap<RingId, Box<Replica>>,
    /// The rings whose replicas may have changed since they were last polled. Every way to a `&mut Replica` adds to it.
    touched: BTreeSet<RingId>,
    /// Each replica's deadline, as of its last poll.
    deadlines: BTreeMap<RingId, Instant>,
    soonest_first: BTreeSet<(Instant, RingId)>,
    /// The first pages of the chains of child rings that have no replica yet.
    traced: BTreeMap<Source, (RingId, EpochChain)>,
    /// The child rings whose saves we have set aside since the start, each with its epoch then.
    displaced: BTreeSet<(RingId, Epoch)>,
    /// When to look for more of those.
    next_search: Instant,
}

/// Who shows us a child ring's epoch chain. Each has room for one that is unfinished.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Primary(ServerId),
    /// Whoever has an order that gives us a seat in this ring.
    Order(RingId),
}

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
        let (touched, deadlines, soonest_first, traced, displaced, next_search) = Default::default();
        let all = snapshots.iter().map(checkpointed).collect();
        let mut replicas = Self { all, touched, deadlines, soonest_first, traced, displaced, next_search };
        replicas.open_founded(ctx);
        // Replay parents before their children, since a child ring's log may build on a state that its parent's log
        // leads to.
        let mut logs: Vec<_> =
            logs.into_iter().map(|(ring, log)| (logged_epoch_chain(ctx, ring, &log), ring, log)).collect();
        logs.sort_by_key(|(epoch_chain, ..)| {
            epoch_chain.as_ref().map(|epoch_chain| epoch_chain.ancestors().len())
        });
        for (epoch_chain, ring, log) in &mut logs {
            let Some(epoch_chain) = epoch_chain else { continue };
            let replica =
                replicas.all.entry(*ring).or_insert_with(|| Replica::new(ctx, epoch_chain.clone(), None));
            replica.recover_dropped_ring(ctx, epoch_chain, log);
        }
        replicas.touched.extend(replicas.all.keys());
        for (_, ring, log) in logs {
            if let Some(replica) = replicas.open(ctx, ring) {
                replica.recover(ctx, log);
            }
            replicas.pass_on_child_starts(ctx, child_states);
        }
        replicas
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.all.values().map(Box::as_ref)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.touched.extend(self.all.keys());
        self.all.values_mut().map(Box::as_mut)
    }

    pub fn get(&self, ring: RingId) -> Option<&Replica> {
        self.all.get(&ring).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, ring: RingId) -> Option<&mut Replica> {
        let replica = self.all.get_mut(&ring)?;
        self.touched.insert(ring);
        Some(replica)
    }

    /// Calls `visit` with our replica of this ring, if we have one.
    pub fn visit(&mut self, ring: RingId, visit: impl FnOnce(&mut Replica)) {
        if let Some(replica) = self.get_mut(ring) {
            visit(replica);
        }
    }

    /// Checks the votes that have arrived for all the rings as one batch, and counts them.
    pub fn count_votes(&mut self, ctx: &mut Ctx) {
        let mut claimed = Claimed::default();
        self.touched.iter().for_each(|ring| self.all[ring].claim_signatures(&mut claimed));
        ctx.context.verifier.preverify_statements(claimed);
        for ring in &self.touched {
            self.all.entry(*ring).and_modify(|replica| replica.count_votes(ctx));
        }
    }

    /// Starts the blocks that are due in the rings that we lead.
    pub fn propose(&mut self, ctx: &mut Ctx) {
        self.touch_due(ctx.instant());
        for ring in &self.touched {
            self.all.entry(*ring).and_modify(|replica| replica.draft_if_due(ctx));
        }
    }

    fn touch_due(&mut self, now: Instant) {
        let due = self.soonest_first.iter().take_while(|(deadline, _)| *deadline <= now);
        self.touched.extend(due.map(|(_, ring)| ring));
    }

    /// Calls `poll` with each replica that has been touched, or is due.
    pub fn poll(&mut self, now: Instant, mut poll: impl FnMut(&mut Replica)) {
        self.touch_due(now);
        self.touched.retain(|ring| {
            let replica = self.all.get_mut(ring).expect("a replica is never closed");
            poll(replica);
            let deadline = replica.deadline().unwrap_or(NEVER);
            let before = self.deadlines.insert(*ring, deadline);
            if before != Some(deadline) {
                before.inspect(|before| _ = self.soonest_first.remove(&(*before, *ring)));
                self.soonest_first.insert((deadline, *ring));
            }
            replica.has_child_starts()
        });
    }

    pub fn deadline(&self) -> Instant {
        let touched = self.touched.iter().filter_map(|ring| self.all[ring].deadline());
        touched.chain(self.soonest_first.first().map(|(deadline, _)| *deadline)).min().unwrap_or(NEVER)
    }

    /// Our replica of this ring. If we have none and the directory knows the ring, one is opened now.
    pub fn open(&mut self, ctx: &mut Ctx, ring: RingId) -> Option<&mut Replica> {
        if let Entry::Vacant(vacant) = self.all.entry(ring) {
            vacant.insert(Replica::new(ctx, ctx.context.directory.epoch_chain(ring)?, None));
        }
        self.get_mut(ring)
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

    /// Opens a replica of a child ring that we have not heard of, if these epoch changes prove that it exists. They may go
    /// on from the last page of the same source (rule E8).
    ///
    /// On another primary's word, that is done only for a ring that this server has sat in. A replica is never closed, so a
    /// liar could otherwise burden every primary with every ring.
    pub fn open_child_ring(&mut self, ctx: &mut Ctx, from: Source, ring: RingId, page: &[EpochChange]) {
        let Context { me, directory, verifier, .. } = ctx.context;
        if self.all.contains_key(&ring) || ring == ring.founded() {
            return;
        }
        let traced = self.traced.remove(&from).filter(|(of, _)| *of == ring).map(|(_, chain)| chain);
        let start = traced.or_else(|| directory.epoch_chain(ring.founded()));
        let Some(traced) = start.and_then(|start| start.trace_page(verifier, page).ok()) else { return };
        if EpochChange::is_full_page(page) {
            self.traced.insert(from, (ring, traced));
            return;
        }
        let is_ours = |epoch_chain: &EpochChain| {
            let mut committees = epoch_chain.committees().iter();
            committees.any(|committee| committee.ring == ring && committee.member(*me).is_ok())
        };
        if let Ok(epoch_chain) = traced.trace(verifier, ring, &[])
            && (from == Source::Order(ring) || is_ours(&epoch_chain))
        {
            self.all.entry(ring).or_insert(Replica::new(ctx, epoch_chain, None)).log_and_pin(ctx);
            self.touched.insert(ring);
            self.traced.retain(|_, (of, _)| *of != ring);
        }
    }

    /// The epoch up to which this source has shown the chain of a child ring that has no replica yet.
    pub fn traced_by(&self, from: Source, ring: RingId) -> Epoch {
        let traced = self.traced.get(&from).filter(|(of, _)| *of == ring);
        traced.map_or(Epoch(0), |(_, epoch_chain)| epoch_chain.committee().epoch)
    }

    /// Rules S1 and S2: opens the child rings that replicas have learnt of, and gives them their first states.
    /// Those states are also added to `child_states`, to be checkpointed.
    pub fn pass_on_child_starts(&mut self, ctx: &mut Ctx, child_states: &mut Vec<Snapshot>) {
        while let Some(&parent) = self.touched.iter().find(|ring| self.all[ring].has_child_starts()) {
            for child_start in self.get_mut(parent).map(Replica::take_child_starts).unwrap_or_default() {
                match child_start {
                    ChildStart::EpochChain { epoch_chain, in_touch }
                        if !self.all.contains_key(&epoch_chain.ring()) =>
                    {
                        let mut replica = Replica::new(ctx, epoch_chain, None);
                        replica.begin_child_ring(ctx, &self.all[&parent], in_touch);
                        self.touched.insert(replica.ring());
                        self.all.insert(replica.ring(), replica);
                    }
                    ChildStart::EpochChain { epoch_chain, .. } => {
                        self.visit(epoch_chain.ring(), |replica| replica.begin_again(ctx, &epoch_chain))
                    }
                    ChildStart::Blocks(ring, blocks) => {
                        self.visit(ring, |replica| replica.inherit_blocks(blocks))
                    }
                    ChildStart::State(snapshot) => {
                        let lacks_content = self.all[&parent].has_left_content_out();
                        if self
                            .get_mut(snapshot.ring())
                            .is_some_and(|replica| replica.inherit(ctx, &snapshot, lacks_content))
                        {
                            child_states.push(snapshot);
                        }
                    }
                }
            }
        }
    }

    /// Rule F6: sets aside the saves of each child ring whose split a recovery has dropped.
    pub fn set_displaced_aside(&mut self, ctx: &mut Ctx) {
        if ctx.instant() < self.next_search {
            return;
        }
        self.next_search = ctx.instant() + SEARCH_SPACING;
        for (ring, child) in self.all.iter().filter(|(ring, _)| **ring != ring.founded()) {
            let (chain, replica_of) = (child.epoch_chain(), |it| self.all.get(&it).map(Box::as_ref));
            let ancestors = Vec::from_iter(chain.ancestors().into_iter().filter_map(replica_of));
            let id = (*ring, chain.committee().epoch);
            if !self.displaced.contains(&id) && child.set_aside_if_displaced(ctx, &ancestors) {
                self.displaced.insert(id);
            }
        }
    }

    /// Bounds the memory of all the replicas' recent blocks together.
    pub fn trim_recent_blocks(&mut self, most: usize) {
        trim_recent(self.iter_mut().map(Replica::blocks_mut).collect(), most);
    }

    /// Bounds the memory of all the replicas' orphans together.
    pub fn trim_orphans(&mut self) {
        // A replica that loses orphans has no more to do for that, so it is not touched.
        trim_orphans(self.all.values_mut().map(|replica| replica.orphans_mut()));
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
