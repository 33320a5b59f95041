//! Entering a new epoch, which replaces PBFT's state. After a split, this is also where the child rings are
//! announced.

use std::iter::successors;
use std::sync::Arc;

use keel_machine::{Action, Dropped, Event, Part, RareEvent, Snapshot};
use keel_proof::{Epoch, EpochChain, EpochChange, Header, Invalid};

use super::catch_up::CatchUp;
use super::{ChildStart, Replica, genesis};
use crate::blocks::block_tree::Held;
use crate::blocks::orphans::Orphans;
use crate::blocks::{BlockId, BlockTree};
use crate::ctx::Ctx;
use crate::pbft::Pbft;
use crate::wal::record::ReplicaRecord;

impl Replica {
    /// Verifies these epoch changes, and enters the newest epoch that they prove (rule E3).
    pub(super) fn enter_epoch(
        &mut self,
        ctx: &mut Ctx,
        epoch_changes: &[EpochChange],
    ) -> Result<(), Invalid> {
        let mut extended = self.epoch_chain.clone();
        let verdict = extended.follow(&ctx.context.verifier, &ctx.context.directory, epoch_changes);
        self.take_epoch_chain(ctx, extended);
        verdict
    }

    /// Enters the newest epoch of a chain that goes on from ours, or replaces it (rule O5).
    pub(super) fn take_epoch_chain(&mut self, ctx: &mut Ctx, extended: EpochChain) {
        let old = self.pbft.committee().epoch;
        self.set_aside_what_is_cut_by(ctx, &extended);
        self.epoch_chain = extended;
        let new = self.epoch_chain.since(old).to_vec();
        let Some(last) = new.last() else { return };
        ctx.rare(self.ring(), RareEvent::EnteredEpoch);
        for epoch_change in &new {
            ctx.log(self.ring(), ReplicaRecord::EpochChange(epoch_change.clone()));
        }
        self.renew_key(ctx);
        let (ended, committee) =
            (Arc::clone(self.pbft.committee()), Arc::clone(self.epoch_chain.committee()));
        self.proposer = None;
        self.catch_up.choices = Default::default();
        self.earlier_locks = self.held_locks().cloned().collect();
        self.pbft = Pbft::new(self.me, Arc::clone(&committee), BlockId::from(last.last_header()));
        self.pacemaker.on_epoch(ctx.instant(), Arc::clone(&committee));
        self.carry_leader_over(ctx);
        self.on_directory(ctx);

        if committee.range != ended.range {
            self.announce_child_rings(old);
            self.pass_on_uncertified_splits(ctx);
        }
        if let Some(split) = new.iter().rfind(|it| it.ring() != Ok(self.ring())) {
            // Rule S7.
            self.set_dropped_state_aside(ctx, split.last_header().epoch);
            self.log_and_pin(ctx);
        } else if self.epoch_chain.committee_at(self.blocks.last().header.epoch).is_none() {
            // Rule O5. Nobody could verify our state with this chain.
            self.set_dropped_state_aside(ctx, committee.epoch);
        }
        self.redirect_moved_requests(ctx);
        // Every certificate that we know is of an epoch that has now ended. One above that end is lost to a recovery,
        // or was forged with the epoch's keys (rule E1).
        let end = new.iter().map(|it| it.last_header().height).fold(last.last_header().height, Ord::min);
        if last.recovery_order().is_some() || self.highest_certified() > end {
            self.catch_up.give_up_above(end);
            self.restart.expect_no_more_than(end);
        }
        let ((), certificates) = self.run_pbft(ctx, |pbft, ctx| pbft.resume(ctx, true));
        assert!(certificates.is_empty(), "a new epoch has no votes to count");
    }

    /// Rule F6: if the ring has certified a header of this epoch, and did not go on from our final header to get there, has
    /// our saves kept, and starts again without a state.
    ///
    /// ⚠ The order alone is not enough. Everyone may have passed its header, and ours is then the only state to go on from.
    pub(super) fn set_dropped_state_aside(&mut self, ctx: &mut Ctx, certified: Epoch) {
        let cut = self.epoch_chain.cut_below(self.blocks.last().header.epoch, self.blocks.height());
        if !cut.is_some_and(|cut| {
            cut.recovery_order().is_some() && cut.ends().is_ok_and(|ended| ended < certified)
        }) {
            return;
        }
        self.set_aside(ctx, |ours| Dropped::of(ours, &self.epoch_chain));
        ctx.out.push(Action::Tell(Part::Reads, Event::Left(self.epoch_chain.clone())));
        self.on_counted(keel_machine::Count::Withdrawn { has_content: false });
        self.forget_state(ctx);
    }

    /// Goes back to the ring's first, empty state.
    pub(super) fn forget_state(&mut self, ctx: &Ctx) {
        self.blocks = BlockTree::new(genesis(ctx, &self.epoch_chain));
        self.on_state_replaced();
        (self.orphans, self.catch_up) = (Orphans::new(ctx.orphan_bytes), CatchUp::default());
        self.pbft.on_blocks_deleted();
        self.earlier_locks.clear();
    }

    /// Tells the pacemaker which member led when the last handover was certified, if that was not in this epoch's
    /// first view.
    pub(super) fn carry_leader_over(&mut self, ctx: &Ctx) {
        if let Some(EpochChange::Handover { certificate, .. }) = self.epoch_chain.since(Epoch(0)).last()
            && certificate.view != self.pbft.committee().first_view
            && let Some(ended) = self.epoch_chain.committee_at(certificate.header.epoch)
        {
            self.pacemaker.on_handover_certified_under(ctx.instant(), ended.leader(certificate.view).server);
        }
    }

    /// Rule S1, for the splits that ended this epoch or a later one. A former member follows the child rings too,
    /// since it may be keeping content for them (rule M3). So does a joiner, to delete what it had copied for them.
    pub(super) fn announce_child_rings(&mut self, since: Epoch) {
        let in_touch = self.restart.is_done() && self.was_member_in(since);
        let has_copied = self.blocks.certificate().is_some() || self.catch_up.is_copying();
        let ours = self
            .epoch_chain
            .child_rings(since)
            .filter(|child| has_copied || child.last_epoch_with(self.me).is_some());
        self.child_starts.extend(ours.map(|epoch_chain| {
            let in_touch = in_touch && epoch_chain.committee().member(self.me).is_ok();
            ChildStart::EpochChain { epoch_chain, in_touch }
        }));
    }

    fn was_member_in(&self, epoch: Epoch) -> bool {
        self.epoch_chain.committee_at(epoch).is_some_and(|committee| committee.member(self.me).is_ok())
    }

    /// Rule S2: if a block that has just become final is a split, passes its state to the child ring.
    pub(super) fn pass_state_to_child_ring(&mut self, ctx: &Ctx, Held { executed, .. }: &Held) {
        let snapshot =
            Snapshot::of_child_ring(ctx.context, &self.epoch_chain, &executed.header, &executed.state);
        self.child_starts.extend(snapshot.map(ChildStart::State));
    }

    /// Rule F5. A split that the administrators have completed never becomes final by itself. So its child ring
    /// gets our final state, and executes the blocks from there to the split again.
    pub(super) fn pass_on_uncertified_splits(&mut self, ctx: &Ctx) {
        let Header { epoch, height, .. } = self.blocks.last().header;
        for epoch_chain in Vec::from_iter(self.epoch_chain.child_rings(epoch)) {
            let Some(split @ EpochChange::Recovery(_)) = epoch_chain.since(Epoch(0)).last() else { continue };
            let held = |hash| self.blocks.block(&hash).filter(|block| block.header.height > height);
            let blocks = successors(held(split.last_header().hash()), |block| held(block.header.parent));
            let (ring, blocks) = (epoch_chain.ring(), blocks.cloned().collect());
            self.pass_final_state_to(ctx, epoch_chain);
            self.child_starts.push(ChildStart::Blocks(ring, blocks));
        }
    }

    /// Rule S2. A copy is about to replace our state with one that lacks these child rings' files. Nobody else may have those.
    pub(super) fn pass_on_skipped_splits(&mut self, ctx: &Ctx) {
        let Header { epoch, height, .. } = self.blocks.last().header;
        let reached = (self.pbft.committee().epoch, height);
        if self.catch_up.passed_on.replace(reached) != Some(reached)
            && !self.epoch_chain.has_lost(epoch, height)
        {
            for epoch_chain in Vec::from_iter(self.epoch_chain.child_rings(epoch)) {
                self.pass_final_state_to(ctx, epoch_chain);
            }
        }
    }

    fn pass_final_state_to(&mut self, ctx: &Ctx, epoch_chain: EpochChain) {
        if let Some(ours) = self.snapshot() {
            let state = ours.state.branch(ctx.context.disk.nodes(epoch_chain.ring()));
            self.child_starts.push(ChildStart::State(Snapshot { epoch_chain, state, ..ours }));
        }
    }
}
