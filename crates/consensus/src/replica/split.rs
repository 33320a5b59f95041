//! A split, as one replica sees it. The rules decide it; here the child ring's replica gets its start.
//!
//! - S1. A member of a child ring's first epoch opens a replica in it as soon as it learns of the split.
//! - S2. That replica gets the state at the split when the parent's replica executes it. A member that jumps
//!   over the split copies the child ring's state from the others, like any member that is behind.
//! - S3. It calls no roll if the parent's replica had called its own before it learnt of the split. We can
//!   have voted in the child ring only after the split, and that roll would have shown it.
//! - S4. ⚠ The halves of a project share its chunks. So a replica pins all of its own from when it is opened until
//!   the depot knows its versions.

use std::collections::BTreeSet;
use std::iter::successors;

use keel_machine::{Action, Pinned, RareEvent, Snapshot, Write};
use keel_proof::{Epoch, EpochChain, EpochChange, RingId, Time};
use keel_wire::consensus::FullBlock;
use keel_wire::reply::{Declined, Reply};

use super::Replica;
use crate::blocks::block_tree::Held;
use crate::blocks::orphans::Origin;
use crate::ctx::Ctx;
use crate::pool::waiters::Waiter;

/// What a replica leaves for the replica of a child ring.
pub(crate) enum ChildStart {
    /// `in_touch` is for rule S3.
    EpochChain {
        epoch_chain: EpochChain,
        in_touch: bool,
    },
    State(Snapshot),
    /// For rule F5: those that lead from that state to a split which has no certificate.
    Blocks(RingId, Vec<FullBlock>),
}

impl Replica {
    pub fn take_child_starts(&mut self) -> Vec<ChildStart> {
        std::mem::take(&mut self.child_starts)
    }

    /// Rule S1, for the splits that ended this epoch or later ones.
    pub(super) fn announce_child_rings(&mut self, since: Epoch) {
        let in_touch = self.restart.is_done() && self.sat_in(since);
        let ours = self.epoch_chain.child_rings(since).filter(|it| it.committee().member(self.me).is_ok());
        self.child_starts.extend(ours.map(|epoch_chain| ChildStart::EpochChain { epoch_chain, in_touch }));
    }

    fn sat_in(&self, epoch: Epoch) -> bool {
        self.epoch_chain.committee_at(epoch).is_some_and(|committee| committee.member(self.me).is_ok())
    }

    /// Rule S2, for a block that has just become final.
    pub(super) fn bequeath(&mut self, ctx: &Ctx, Held { executed, .. }: &Held) {
        let snapshot =
            Snapshot::of_child_ring(ctx.context, &self.epoch_chain, &executed.header, &executed.state);
        self.child_starts.extend(snapshot.map(ChildStart::State));
    }

    /// Rule F5. A split that the administrators have completed never becomes final by itself. So its child ring gets our final
    /// state, and executes the blocks from there to the split again.
    pub(super) fn bequeath_uncertified_splits(&mut self, ctx: &Ctx) {
        let last = self.chain.last();
        for epoch_chain in self.epoch_chain.child_rings(last.header.epoch) {
            let Some(split @ EpochChange::Recovery(_)) = epoch_chain.since(Epoch(0)).last() else { continue };
            let held =
                |hash| self.chain.block(&hash).filter(|block| block.header.height > last.header.height);
            let blocks = successors(held(split.last_header().hash()), |block| held(block.header.parent));
            let (ring, full_blocks) =
                (epoch_chain.ring(), blocks.map(|block| self.full_block(ctx, block)).collect());
            let state = last.state.branch(ctx.context.disk.nodes(ring));
            let snapshot = self.snapshot().map(|ours| Snapshot { epoch_chain, state, ..ours });
            self.child_starts.extend(snapshot.map(ChildStart::State));
            self.child_starts.push(ChildStart::Blocks(ring, full_blocks));
        }
    }

    pub fn inherit_blocks(&mut self, full_blocks: Vec<FullBlock>) {
        for full_block in full_blocks {
            self.receive(full_block.block.header.hash(), full_block, Origin::ProvenSave);
        }
    }

    /// For a replica that was just opened or recovered. Rule S4.
    pub fn introduce(&self, ctx: &mut Ctx) {
        self.log_epoch_chain(ctx);
        if self.ring() != RingId::CATALOG && (self.is_member() || self.chain.certificate().is_some()) {
            let all = Pinned::All(self.pbft.committee().range.clone());
            ctx.out.push(Action::Write(Write::Pin(self.ring(), Time::default(), all)));
        }
    }

    /// Begins a child ring's first epoch, in a replica that was just opened.
    pub fn begin_child_ring(&mut self, ctx: &mut Ctx, parent: &Self, in_touch: bool) {
        self.introduce(ctx);
        self.pacemaker.inherit(&parent.pacemaker);
        self.carry_leader_over(ctx);
        self.membership.stopping = parent.membership.stopping;
        if in_touch {
            ctx.rare(self.ring(), RareEvent::SplitOff);
            self.restart.skip();
            self.agree(ctx, |pbft, ctx| pbft.resume(ctx, true));
        }
        if let Some(EpochChange::Handover { certificate, .. }) = self.epoch_chain.since(Epoch(0)).last() {
            self.learn_unverified(ctx, certificate.0.clone()).expect("a lineage is verified");
        }
    }

    /// Takes the state at the split, unless we have it or a later one, or want none.
    pub fn inherit(&mut self, ctx: &mut Ctx, snapshot: &Snapshot) -> bool {
        // A checkpoint from a fork of the epochs would not fit this replica's log at the next start.
        let is_ours = !self.epoch_chain.conflicts_with(&snapshot.epoch_chain);
        let wanted =
            is_ours && self.wants_a_replica() && self.chain.height() < snapshot.certificate.header.height;
        if wanted {
            self.jump_to(ctx, snapshot);
        }
        wanted
    }

    /// Shows the way to those who wait for keys that are no longer ours.
    pub(super) fn send_on_the_disowned(&mut self, ctx: &mut Ctx) {
        // An overloaded ring has thousands of waiters, and a proof of the split for each would fill every member's link.
        // So each connection gets one, with its newest request, which the client is the least likely to have given up.
        let mut shown = BTreeSet::new();
        for request in self.pool.keys().into_iter().rev() {
            let key = self.pool.get(&request).map(|pending| &pending.update.entry.signed.request.key);
            if key.is_some_and(|key| !self.pbft.committee().range.contains(key)) {
                self.pool.remove(&request);
                for waiter in self.waiters.take(&request) {
                    if shown.insert((waiter.link, waiter.reply_to.epoch)) {
                        self.send_on(ctx, &waiter);
                    } else {
                        ctx.reply(
                            waiter.link,
                            waiter.reply_to.tag,
                            Reply::Declined(Declined::NotHere(Vec::new())),
                        );
                    }
                }
            }
        }
    }

    pub(super) fn send_on(&self, ctx: &mut Ctx, Waiter { link, reply_to, .. }: &Waiter) {
        let epoch_changes = self.epoch_chain.since(reply_to.epoch).to_vec();
        ctx.reply(*link, reply_to.tag, Reply::Declined(Declined::NotHere(epoch_changes)));
    }
}
