//! Changing the view. Rule V1, which says when, is the pacemaker's.
//!
//! - V2. On entering a view, a member stops voting in lower views, syncs that, and signs its lock: a VIEW-CHANGE.
//! - V3. The leader's NEW-VIEW shows 2f+1 such statements. The highest lock among them is the view's base.
//! - V4. The leader counts a statement only once it holds the chain of that statement's lock.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::{BatchSignature, Claim, Invalid, QuorumCert, ServerId, Verified, View, VoteTarget};
use keel_wire::consensus::{NewView, ToMember, ViewChange};

use super::{Ctx, Event, Pbft, Recipient, VerifiedQuorumCert};
use crate::blocks::Tip;

type Lock = Option<VerifiedQuorumCert>;

#[derive(Default)]
pub(super) struct ViewChanges {
    /// Each member's latest VIEW-CHANGE, verified, with the proof of its lock.
    statements: BTreeMap<ServerId, (ViewChange, Lock)>,
    /// The lock that our VIEW-CHANGE for the current view names, once we have asked for its signature.
    own_lock: Option<Lock>,
    /// Our NEW-VIEW, if we began the current view. It is kept for members that come late.
    new_view: Option<NewView>,
    /// The statements in the last NEW-VIEW that another member sent.
    pub basis: BTreeMap<ServerId, ViewChange>,
}

impl Pbft {
    pub fn enter_view(&mut self, ctx: &mut Ctx, view: View) {
        self.leave_for(ctx, view);
        self.continue_view_change(ctx);
    }

    /// The first half of rule V2.
    pub(super) fn leave_for(&mut self, ctx: &mut Ctx, view: View) {
        assert!(view > self.view(), "views only rise");
        self.tally.drop_views_below(self.view());
        self.state.view = view;
        self.state.tip = None;
        self.proposals.clear();
        self.view_changes.own_lock = None;
        self.view_changes.new_view = None;
        self.persist(ctx);
        ctx.effects.events.push(Event::EnteredView(view));
    }

    /// Takes the next steps of a view change that is under way. They may have been waiting until the member could
    /// sign, or until it held more blocks.
    pub fn continue_view_change(&mut self, ctx: &mut Ctx) {
        if !self.is_changing_view() || !self.may_vote(ctx) {
            return;
        }
        if self.view_changes.own_lock.is_none() {
            self.view_changes.own_lock = Some(self.lock.clone());
            let lock = self.lock.as_ref().map(|lock| lock.vote_target());
            self.sign(ctx, Claim::ViewChange { view: self.view(), lock });
        }
        self.try_new_view(ctx);
    }

    pub(super) fn on_view_change_signed(
        &mut self,
        ctx: &mut Ctx,
        view: View,
        lock: Option<VoteTarget>,
        batch_signature: BatchSignature,
    ) {
        let Some(proof) = self.view_changes.own_lock.clone().filter(|_| view == self.view()) else { return };
        self.view_changes.statements.insert(self.me, (ViewChange { view, lock, batch_signature }, proof));
        self.send_view_change(ctx);
        self.try_new_view(ctx);
    }

    /// Sends our VIEW-CHANGE for the current view, if it is signed yet.
    pub fn send_view_change(&self, ctx: &mut Ctx) {
        let Some((signed, lock)) = self.view_changes.statements.get(&self.me) else { return };
        if signed.view == self.view() {
            let (signed, lock) = (signed.clone(), lock.clone().map(Verified::into_inner));
            ctx.effects.messages.push((Recipient::AllMembers, ToMember::ViewChange { signed, lock }));
        }
    }

    pub fn on_view_change(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        signed: ViewChange,
        lock: Option<Arc<QuorumCert>>,
    ) -> Result<(), Invalid> {
        let known = self.view_changes.statements.get(&from).map(|(known, _)| known.view);
        if known < Some(signed.view) {
            self.check_view_change(ctx, from, &signed)?;
            let lock = self.check_lock(ctx, signed.lock, lock)?;
            self.view_changes.statements.insert(from, (signed, lock));
            self.try_new_view(ctx);
        } else if let Some(ours) = self.view_changes.new_view.as_ref().filter(|ours| ours.view >= signed.view)
        {
            // A member that repeats its VIEW-CHANGE has missed our NEW-VIEW.
            ctx.effects.messages.push((Recipient::Member(from), ToMember::NewView(ours.clone())));
        }
        Ok(())
    }

    fn check_view_change(&self, ctx: &Ctx, from: ServerId, signed: &ViewChange) -> Result<(), Invalid> {
        if signed.lock.is_some_and(|lock| lock.position.view >= signed.view) {
            return Err(Invalid::Malformed("a view change with a lock from the view that it enters"));
        }
        let statement = self.committee.statement(Claim::ViewChange { view: signed.view, lock: signed.lock });
        ctx.verifier.batch_signature(
            &self.committee.member(from)?.voting,
            &statement,
            &signed.batch_signature,
        )
    }

    fn check_lock(
        &self,
        ctx: &Ctx,
        claimed: Option<VoteTarget>,
        proof: Option<Arc<QuorumCert>>,
    ) -> Result<Lock, Invalid> {
        if claimed != proof.as_ref().map(|proof| proof.vote_target()) {
            return Err(Invalid::Malformed("a lock without its proof"));
        }
        proof.map(|proof| ctx.verifier.quorum(&self.committee, proof)).transpose()
    }

    /// Rules V3 and V4, for the leader.
    fn try_new_view(&mut self, ctx: &mut Ctx) {
        if self.leader() != self.me || !self.is_changing_view() || !self.may_vote(ctx) {
            return;
        }
        let view = self.view();
        let is_usable = |lock: &Lock| lock.as_ref().is_none_or(|lock| !ctx.chain.lacks(lock));
        let statements = self.view_changes.statements.iter();
        let counted: Vec<_> =
            statements.filter(|(_, (signed, lock))| signed.view == view && is_usable(lock)).collect();
        if counted.len() < self.committee.quorum() {
            return;
        }
        let base =
            counted.iter().filter_map(|(_, (_, lock))| lock.clone()).max_by_key(|lock| lock.vote_target());
        let changes = counted.iter().map(|(server, (signed, _))| (**server, signed.clone())).collect();
        let new_view = NewView { view, changes, base: base.clone().map(Verified::into_inner) };
        ctx.effects.messages.push((Recipient::AllMembers, ToMember::NewView(new_view.clone())));
        self.view_changes.new_view = Some(new_view);
        self.begin_on(ctx, base, true);
    }

    /// Rule V3, for the other members. Returns whether the view has now begun.
    pub fn on_new_view(&mut self, ctx: &mut Ctx, from: ServerId, new_view: NewView) -> Result<bool, Invalid> {
        let NewView { view, changes, base } = new_view;
        // Any member can gather the statements. If any member could send the NEW-VIEW, a liar could begin the view on a
        // base that the leader lacks.
        if self.committee.leader(view).server != from {
            return Err(Invalid::Malformed("a new view from a member that does not lead it"));
        }
        if view < self.view() || (view == self.view() && !self.is_changing_view()) {
            return Ok(false);
        }
        self.committee.check_signers(changes.iter().map(|(server, _)| *server))?;
        for (server, signed) in &changes {
            if signed.view != view {
                return Err(Invalid::Malformed("a new view that rests on another view's statements"));
            }
            self.check_view_change(ctx, *server, signed)?;
        }
        let base = self.check_lock(ctx, changes.iter().filter_map(|(_, signed)| signed.lock).max(), base)?;
        if view > self.view() {
            self.leave_for(ctx, view);
        }
        self.view_changes.basis = changes.into_iter().collect();
        self.compare_new_view_with_last_commits(ctx);
        self.begin_on(ctx, base, false);
        Ok(true)
    }

    fn begin_on(&mut self, ctx: &mut Ctx, base: Lock, may_lead: bool) {
        self.begin_view(ctx, base.as_ref().map_or(self.start, |base| Tip::from(&base.header)), may_lead);
        if let Some(base) = base {
            self.on_quorum_cert(ctx, &base);
        }
    }

    /// Starts voting from the present tip: at the start of an epoch, or after a restart. Set `may_lead` only if the
    /// member is certain to have proposed nothing in this view.
    pub fn resume(&mut self, ctx: &mut Ctx, may_lead: bool) {
        if let Some(tip) = self.state.tip {
            self.begin_view(ctx, tip, may_lead);
        }
    }

    pub(super) fn begin_view(&mut self, ctx: &mut Ctx, base: Tip, may_lead: bool) {
        self.state.tip = Some(base);
        self.persist(ctx);
        let lead = may_lead && self.leader() == self.me && self.may_vote(ctx);
        ctx.effects.events.push(Event::BeganView { view: self.view(), base, lead });
        self.prepare(ctx);
    }

    /// The latest VIEW-CHANGE that we have from a member. After a restart, that member compares it with its log (rule R2).
    pub fn view_change_of(&self, member: ServerId) -> Option<ViewChange> {
        self.view_changes.statements.get(&member).map(|(signed, _)| signed.clone())
    }

    /// The locks that we must choose a base from, if we are to begin the current view.
    pub fn candidate_bases(&self) -> impl Iterator<Item = &VerifiedQuorumCert> {
        let is_ours_to_begin = self.is_changing_view() && self.leader() == self.me;
        let statements = self.view_changes.statements.values();
        statements
            .filter(move |(signed, _)| is_ours_to_begin && signed.view == self.view())
            .filter_map(|(_, lock)| lock.as_ref())
    }
}
