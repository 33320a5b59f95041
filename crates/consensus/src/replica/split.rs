//! A split, as the child ring's replica sees it. Execution decides on the split, the parent's replica announces it
//! in [`super::epoch`], and this file starts the child ring's replica.
//!
//! - S1. A member of a child ring's first epoch opens a replica of it as soon as it learns of the split. So does a
//!   former member of the parent, which may be keeping content for both halves.
//! - S2. That replica gets the state at the split when the parent's replica executes the handover. A member that
//!   skips over the split gives it the earlier state, and it then copies from the others, like any member that is behind.
//! - S3. The new replica skips rule R1 if the parent's replica had finished R1 before it learnt of the split. We
//!   can have voted in the child ring only after the split, and the answers to that SYNC would have shown the
//!   split.
//! - S4. ⚠ The halves of a project share its chunks. So a replica pins all the chunks in its range, from when it is
//!   opened until the chunks part knows its versions, or until a former member may delete its copy.
//! - S7. ⚠ If a recovery drops a split, the parent's next child ring has the same id, and so the same replica and log. That
//!   replica sets its state aside, and then begins as a new one does.

use std::sync::Arc;

use keel_machine::{Action, Pinned, RareEvent, Snapshot, Write};
use keel_proof::{Block, Epoch, EpochChain, EpochChange, RingId, Time};

use super::Replica;
use crate::blocks::orphans::Origin;
use crate::ctx::Ctx;

/// Something that a replica passes to the replica of a child ring.
pub(crate) enum ChildStart {
    /// The child ring exists (rule S1). With `in_touch`, its replica may skip rule R1 (rule S3).
    EpochChain { epoch_chain: EpochChain, in_touch: bool },
    /// The child ring's first state (rule S2).
    State(Snapshot),
    /// The blocks that lead from that state to a split which has no certificate (rule F5).
    Blocks(RingId, Vec<Arc<Block>>),
}

impl Replica {
    pub fn has_child_starts(&self) -> bool {
        !self.child_starts.is_empty()
    }

    pub fn has_left_content_out(&self) -> bool {
        self.catch_up.has_left_content_out
    }

    pub fn take_child_starts(&mut self) -> Vec<ChildStart> {
        std::mem::take(&mut self.child_starts)
    }

    pub fn inherit_blocks(&mut self, blocks: Vec<Arc<Block>>) {
        blocks.into_iter().for_each(|block| self.receive_own(block, Origin::Vouched));
    }

    /// The first actions of a replica that was just opened or recovered: it logs its epoch chain, and pins its
    /// chunks (rule S4).
    pub fn log_and_pin(&self, ctx: &mut Ctx) {
        self.log_epoch_chain(ctx);
        let may_have_chunks =
            self.epoch_chain.last_epoch_with(self.me).is_some() || self.blocks.certificate().is_some();
        if self.ring() != RingId::CATALOG && may_have_chunks {
            let all = Pinned::All(self.pbft.committee().range.clone());
            // ⚠ The pin goes before the actions so far. They may tell the chunks part that the parent no longer has
            // this range, and that part then deletes on a thread of its own.
            ctx.out.insert(0, Action::Write(Write::Pin(self.ring(), Time::default(), all)));
        }
    }

    /// Begins a child ring's first epoch, in a replica that was just opened.
    pub fn begin_child_ring(&mut self, ctx: &mut Ctx, parent: &Self, in_touch: bool) {
        self.log_and_pin(ctx);
        self.pacemaker.inherit(&parent.pacemaker);
        self.carry_leader_over(ctx);
        self.certified_weight = parent.certified_weight;
        self.membership.stopping = parent.membership.stopping;
        if in_touch {
            ctx.rare(self.ring(), RareEvent::SplitOff);
            self.finish_restart(ctx);
            self.agree(ctx, |pbft, ctx| pbft.resume(ctx, true));
        }
        if let Some(EpochChange::Handover { certificate, .. }) = self.epoch_chain.since(Epoch(0)).last() {
            self.on_unverified_quorum_cert(ctx, certificate.0.clone()).expect("an epoch chain is verified");
        }
    }

    /// Rule S7: whether this chain, which ends in a split, makes a later child ring with our id.
    pub fn is_made_again_by(&self, epoch_chain: &EpochChain) -> bool {
        epoch_chain.committee().epoch > self.pbft.committee().epoch
    }

    /// Becomes that child ring, if there is one.
    pub fn begin_again(&mut self, ctx: &mut Ctx, epoch_chain: &EpochChain) {
        if self.is_made_again_by(epoch_chain) {
            _ = self.follow(ctx, epoch_chain.since(self.pbft.committee().epoch));
        }
    }

    /// Takes the state at the split, unless we have that state or a later one, or want no seat. Returns whether it
    /// was taken. It `lacks_content` if the parent's blocks came without some (rule R7).
    pub fn inherit(&mut self, ctx: &mut Ctx, snapshot: &Snapshot, lacks_content: bool) -> bool {
        // A checkpoint from a fork of the epochs would not fit this replica's log at the next start.
        let header = &snapshot.certificate.header;
        let is_ours = !self.epoch_chain.conflicts_with(&snapshot.epoch_chain)
            && !self.epoch_chain.has_lost(header.epoch, header.height);
        let wanted =
            is_ours && self.wants_a_seat() && self.blocks.height() < snapshot.certificate.header.height;
        if wanted {
            self.catch_up.has_left_content_out |= lacks_content;
            self.jump_to(ctx, snapshot);
        }
        wanted
    }
}
