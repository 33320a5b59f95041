//! Changing the view. The pacemaker decides when (rule V1), and this file has the rest.
//!
//! - V2. On entering a view, a member stops voting in earlier views, syncs that fact, and signs a VIEW-CHANGE that
//!   names its lock.
//! - V3. The leader's NEW-VIEW shows 2f+1 such statements. The highest lock among them is the view's base.
//! - V4. The leader counts a statement only once it holds the header of that statement's lock, or has a certificate
//!   at or past it.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::{BatchSignature, Claim, Invalid, QuorumCert, ServerId, Verified, View, VoteTarget};
use keel_wire::consensus::{NewView, ToMember, ViewChange};

use super::{Ctx, Event, Pbft, Recipient, VerifiedQuorumCert};
use crate::blocks::BlockId;

/// A lock with its proof, or `None` for a member that knows of no prepared header in this epoch.
type Lock = Option<VerifiedQuorumCert>;

/// What a member remembers about view changes.
#[derive(Default)]
pub(super) struct ViewChanges {
    /// Each member's latest VIEW-CHANGE, verified, with the proof of its lock.
    statements: BTreeMap<ServerId, (ViewChange, Lock)>,
    /// The lock that our VIEW-CHANGE for the present view names. `None` until we have asked for that statement to
    /// be signed. Our lock may rise while we wait for the signature.
    own_lock: Option<Lock>,
    /// Our NEW-VIEW, if we began the present view. It is sent again to members that missed it.
    new_view: Option<NewView>,
    /// The statements in the last NEW-VIEW that we accepted from another member. They are kept as possible evidence
    /// (rule A1).
    pub last_new_view: BTreeMap<ServerId, ViewChange>,
}

impl Pbft {
    /// Rule V2: leaves the present view, and starts the change to `view`.
    pub fn enter_view(&mut self, ctx: &mut Ctx, view: View) {
        self.leave_for(ctx, view);
        self.continue_view_change(ctx);
    }

    /// The first half of rule V2: stops voting in the views below `view`, and logs that.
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

    /// The second half of rule V2, and then rule V3 if we lead. Call this again whenever the member becomes able to
    /// sign or holds more blocks, since a view change may be waiting for either.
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

    /// Sends our VIEW-CHANGE for the present view, if it has been signed.
    pub fn send_view_change(&self, ctx: &mut Ctx) {
        let Some((signed, lock)) = self.view_changes.statements.get(&self.me) else { return };
        if signed.view == self.view() {
            let (signed, lock) = (signed.clone(), lock.clone().map(Verified::into_inner));
            ctx.effects.messages.push((Recipient::AllMembers, ToMember::ViewChange { signed, lock }));
        }
    }

    /// Verifies and stores another member's VIEW-CHANGE.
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

    /// Checks a VIEW-CHANGE's signature, and that its lock is from an earlier view (rule V2).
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

    /// Checks that `proof` is a valid quorum certificate for exactly the claimed lock.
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

    /// Rules V3 and V4, for the leader: sends the NEW-VIEW and begins the view, if 2f+1 usable statements have
    /// arrived.
    fn try_new_view(&mut self, ctx: &mut Ctx) {
        if self.leader() != self.me || !self.is_changing_view() || !self.may_vote(ctx) {
            return;
        }
        let view = self.view();
        let is_usable = |lock: &Lock| lock.as_ref().is_none_or(|lock| !ctx.blocks.lacks(lock));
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

    /// Rule V3, for the other members: verifies a NEW-VIEW, and begins the view on its base. Returns false if the
    /// NEW-VIEW is for a view that we have already begun or left.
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
        self.view_changes.last_new_view = changes.into_iter().collect();
        self.compare_new_view_with_last_commits(ctx);
        self.begin_on(ctx, base, false);
        Ok(true)
    }

    /// Begins the present view on the highest lock of its NEW-VIEW. Without a lock, the base is the header that the
    /// epoch builds on.
    fn begin_on(&mut self, ctx: &mut Ctx, base: Lock, may_propose: bool) {
        self.begin_view(
            ctx,
            base.as_ref().map_or(self.start, |base| BlockId::from(&base.header)),
            may_propose,
        );
        if let Some(base) = base {
            self.on_quorum_cert(ctx, &base);
        }
    }

    /// Starts voting from the present tip: at the start of an epoch, or after a restart. Set `may_propose` only if the
    /// member is certain to have proposed nothing in this view.
    pub fn resume(&mut self, ctx: &mut Ctx, may_propose: bool) {
        if let Some(tip) = self.state.tip {
            self.begin_view(ctx, tip, may_propose);
        }
    }

    /// Sets the tip to `base`, logs that, and starts voting.
    pub(super) fn begin_view(&mut self, ctx: &mut Ctx, base: BlockId, may_propose: bool) {
        self.state.tip = Some(base);
        self.persist(ctx);
        let should_propose = may_propose && self.leader() == self.me && self.may_vote(ctx);
        ctx.effects.events.push(Event::BeganView { view: self.view(), base, should_propose });
        self.prepare(ctx);
    }

    /// The latest VIEW-CHANGE that we have from a member. After a restart, that member compares it with its log (rule R2).
    pub fn view_change_of(&self, member: ServerId) -> Option<ViewChange> {
        self.view_changes.statements.get(&member).map(|(signed, _)| signed.clone())
    }

    /// The locks that we must choose a base from, if we are the leader of a view that has not begun. Their blocks
    /// must be fetched (rule V4).
    pub fn candidate_bases(&self) -> impl Iterator<Item = &VerifiedQuorumCert> {
        let is_ours_to_begin = self.is_changing_view() && self.leader() == self.me;
        let statements = self.view_changes.statements.values();
        statements
            .filter(move |(signed, _)| is_ours_to_begin && signed.view == self.view())
            .filter_map(|(_, lock)| lock.as_ref())
    }
}
