//! Rule F6: whatever we have voted to commit is set aside before it is dropped.
//!
//! ⚠ The final state is not enough. A client gathers the commit votes itself, so its save may be confirmed in a block that
//! is final at no member.

use std::sync::Arc;

use keel_execution::{Executed, LONGEST_GAP};
use keel_machine::{Action, Branch, Dropped, Event, Part, RareEvent, Write};
use keel_proof::{Epoch, EpochChain, Hash, Header, QuorumCert, Time};

use super::Replica;
use crate::ctx::Ctx;

impl Replica {
    /// Our held locks above the final header, one for each term. The latest is first.
    pub(super) fn held_locks(&self) -> impl Iterator<Item = &Arc<QuorumCert>> {
        let all = self.pbft.held_lock().map(|lock| &**lock).into_iter().chain(&self.earlier_locks);
        all.filter(|it| it.header.height > self.blocks.height() && self.blocks.holds(&it.header.hash()))
    }

    /// The states that may have confirmed saves, the highest first. The last is the final state, if there is one.
    pub fn voted_states(&self) -> Vec<Branch<'_>> {
        let above = self.held_locks().filter_map(|lock| self.blocks.executed(&lock.header.hash()));
        let all = above.chain(self.blocks.certificate().map(|_| self.blocks.last()));
        all.map(|Executed { header, state, .. }| Branch { epoch_chain: &self.epoch_chain, header, state })
            .collect()
    }

    /// Whether a certificate covers this one of the [`Self::voted_states`]. A quorum has prepared any other.
    pub fn is_final(&self, header: &Header) -> bool {
        *header == self.blocks.last().header
    }

    /// Has the store copy out what `dropped` finds in each of the [`Self::voted_states`].
    pub(super) fn set_aside(&self, ctx: &mut Ctx, dropped: impl Fn(Branch) -> Option<Box<Dropped>>) {
        for dropped in self.voted_states().into_iter().filter_map(dropped) {
            ctx.rare(self.ring(), RareEvent::SetStateAside);
            ctx.out.push(Action::Write(Write::SetAside(dropped)));
        }
    }

    /// Whether this chain has a recovery that we have not followed.
    pub(super) fn has_new_recovery(&self, epoch_chain: &EpochChain) -> bool {
        epoch_chain.since(self.pbft.committee().epoch).iter().any(|it| it.recovery_order().is_some())
    }

    /// Sets aside what the recoveries in this chain have left out. Call it before we follow the chain: from then on a
    /// restart does not execute those blocks again.
    pub(super) fn set_aside_what_is_cut_by(&self, ctx: &mut Ctx, epoch_chain: &EpochChain) {
        if self.has_new_recovery(epoch_chain) {
            self.set_aside(ctx, |ours| Dropped::of(ours, epoch_chain));
        }
        let mut later = epoch_chain.committees().iter().filter(|it| it.epoch > self.pbft.committee().epoch);
        if let Some(&Header { epoch, height, .. }) = self.lost_header()
            && let Some(lossy) = later.find(|it| it.is_provisional)
            && epoch_chain.has_lost(epoch, height)
            && !self.epoch_chain.has_lost(epoch, height)
        {
            self.set_unlisted_aside(ctx, lossy.epoch);
        }
    }

    /// If the start did not lead to all that we have voted to commit, has the store copy out the chunks that our state lacks.
    pub(super) fn set_unlisted_aside(&self, ctx: &mut Ctx, by: Epoch) {
        let Some(lost) = self.lost_header() else { return };
        let Executed { header, state, .. } = self.blocks.last();
        let ours = Branch { epoch_chain: &self.epoch_chain, header, state };
        ctx.rare(self.ring(), RareEvent::SetStateAside);
        ctx.out.push(Action::Write(Write::SetAside(Dropped::unlisted(ours, lost, by))));
    }

    /// Call it before this state becomes final. If the start did not lead to all that we have voted to commit, and members with old
    /// disks may have gone on without that, has the store copy out the chunks that the state lacks. Returns the lost header's hash then.
    pub(super) fn set_aside_what_is_lost_to(&self, ctx: &mut Ctx, theirs: Branch) -> Option<Hash> {
        let lost = self.lost_header().filter(|it| !self.membership.settled.contains(&it.hash()))?;
        let is_after_a_gap = theirs.header.time.since(self.blocks.last().header.time) > LONGEST_GAP;
        // What a recovery has dropped was judged when we followed it.
        let is_due =
            is_after_a_gap && !theirs.epoch_chain.has_lost(lost.epoch, lost.height) && theirs.may_lack(lost);
        is_due.then(|| {
            ctx.rare(self.ring(), RareEvent::SetStateAside);
            ctx.out.push(Action::Write(Write::SetAside(Dropped::unlisted(
                theirs,
                lost,
                theirs.header.epoch,
            ))));
            lost.hash()
        })
    }

    /// Sets aside the locks that this header drops as it becomes final. A view change drops only what was never saved, but
    /// members with old disks may drop more. They go on only after a gap (rule T3), which leaves out most view changes.
    pub(super) fn set_aside_what_is_passed_by(&mut self, ctx: &mut Ctx, certified: &Header) {
        if self.lost_header().is_some()
            && let Some(Executed { header, state, .. }) = self.blocks.executed(&certified.hash())
        {
            let lost =
                self.set_aside_what_is_lost_to(ctx, Branch { epoch_chain: &self.epoch_chain, header, state });
            self.membership.settled.extend(lost);
        }
        if self.held_locks().all(|lock| lock.header.term == certified.term) {
            return;
        }
        let last = &self.blocks.last().header;
        let theirs = self.blocks.executed(&certified.hash()).map(|it| &it.state);
        let descends = |it: &Header, from: &Header| self.blocks.descends(it.hash(), from.into());
        self.set_aside(ctx, |ours @ Branch { header, .. }| {
            let is_passed = certified.time.since(last.time) > LONGEST_GAP
                && [header, certified].iter().all(|it| descends(it, last))
                && !descends(certified, header)
                && !descends(header, certified);
            is_passed.then(|| Dropped::above(ours, last, certified.epoch).unless_saved_in(theirs))
        });
    }

    /// Sets a child ring's saves aside if a recovery has dropped its split, and returns whether it did. `ancestors` are
    /// our replicas of the rings that it split off from.
    pub fn set_aside_if_displaced(&self, ctx: &mut Ctx, ancestors: &[&Self]) -> bool {
        let ours = self.pbft.committee();
        let mut chains = ancestors.iter().map(|it| &it.epoch_chain);
        let recovered = chains.find(|chain| chain.committees().iter().any(|it| it.displaces(ours)));
        // Only an ancestor's chain shows where the histories part, so one that is still to learn of it is waited for.
        let is_behind = |it: &&Self| {
            let announced = ctx.context.directory.announcements.get(&it.ring());
            announced.is_some_and(|announced| announced.committee.displaces(ours))
        };
        let is_due = recovered.is_some() || self.is_displaced && !ancestors.iter().any(is_behind);
        if is_due {
            let cut = |state: Branch| Dropped::of(state, recovered?);
            self.set_aside(ctx, |state| {
                cut(state).or_else(|| Some(Dropped::whole(state, ours.epoch.next())))
            });
            self.set_unlisted_aside(ctx, ours.epoch.next());
            ctx.out.push(Action::Tell(Part::Chunks, Event::Displaced(self.ring(), ours.epoch)));
            // Rule R1 may never end here, and rule S4 pins the project's chunks until the chunks part knows our versions.
            if let Some(snapshot) = self.snapshot().filter(|_| !self.restart.is_done()) {
                ctx.out.push(Action::Tell(Part::Chunks, Event::Certified { snapshot, blocks: Vec::new() }));
            } else if self.blocks.certificate().is_none() {
                ctx.out.push(Action::Write(Write::Unpin(self.ring(), Time(u64::MAX))));
            }
        }
        is_due
    }
}
