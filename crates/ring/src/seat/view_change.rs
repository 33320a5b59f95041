//! Changing the view.
//!
//! - V1. A member leaves its view when 2f+1 members have lately asked to, and enters the highest that f+1
//!   of them asked for. That lies between two honest wishes, so a liar cannot pick itself as leader. It also
//!   enters a view that f+1 have entered. Nobody moves on alone, so views never run away.
//! - V2. On entering, it stops voting in lower views, syncs that, and signs its lock.
//! - V3. The leader shows 2f+1 such statements. The highest lock among them is the view's base.
//! - V4. The leader counts a statement only once it holds the chain of its lock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Instant, Notice};
use keel_proof::{Ballot, Claim, Invalid, Quorum, Seal, ServerId, Verified, View};
use keel_wire::ring::{NewView, ToMember, ViewChange};

use super::Seat;
use crate::record::Tip;
use crate::step::Step;

/// A view change is sent again this often until the view begins.
const REPEAT: Duration = Duration::from_millis(300);

type Lock = Option<Verified<Arc<Quorum>>>;

#[derive(Default)]
pub(super) struct Changes {
    /// The highest view that each member says it has entered.
    entered: BTreeMap<ServerId, View>,
    /// Each member's latest statement, verified.
    statements: BTreeMap<ServerId, (ViewChange, Lock)>,
    /// The lock that we are signing for the current view, once we are.
    pledged: Option<Lock>,
    repeat_at: Instant,
    /// If we began the current view, for members that come late.
    new_view: Option<NewView>,
    /// What the last view that another member began rests on.
    pub basis: BTreeMap<ServerId, ViewChange>,
}

impl Changes {
    pub fn statement_of(&self, server: ServerId) -> Option<ViewChange> {
        self.statements.get(&server).map(|(signed, _)| signed.clone())
    }

    pub fn entered(&self, server: ServerId) -> View {
        self.entered.get(&server).copied().unwrap_or_default()
    }

    pub fn locks_for(&self, view: View) -> impl Iterator<Item = &Verified<Arc<Quorum>>> {
        self.statements
            .values()
            .filter(move |(signed, _)| signed.view == view)
            .filter_map(|(_, lock)| lock.as_ref())
    }
}

impl Seat {
    pub(super) fn note_entered(&mut self, step: &mut Step, server: ServerId, view: View) {
        if view > self.term.changes.entered(server) {
            self.term.changes.entered.insert(server, view);
            self.consider_leaving(step);
        }
    }

    /// Rule V1.
    pub(super) fn consider_leaving(&mut self, step: &mut Step) {
        let committee = &self.term.committee;
        let backed_by = |count: usize, view_of: &dyn Fn(ServerId) -> View| {
            let mut views: Vec<_> = committee.servers().map(view_of).collect();
            views.sort_unstable();
            views[views.len() - count]
        };
        let entered = |server| self.term.changes.entered(server);
        let asked = |server| self.watch.complaint(step.instant(), server).max(entered(server));
        let leaving = backed_by(committee.quorum(), &asked) > self.term.view();
        let view = backed_by(committee.faults() + 1, if leaving { &asked } else { &entered });
        if view > self.term.view() {
            self.enter_view(step, view);
            self.tick_view_change(step);
        }
    }

    pub(super) fn enter_view(&mut self, step: &mut Step, view: View) {
        assert!(view > self.term.view(), "views only rise");
        let is_willing = self.membership.stopping || self.home_view(step) == Some(view);
        let gives_way = self.term.leader() == self.me && is_willing;
        self.judge_outgoing_leader(step, view);
        let term = &mut self.term;
        term.tally.drop_views_below(term.view());
        term.promise.view = view;
        term.promise.tip = None;
        term.proposed.clear();
        term.lead = None;
        term.changes.entered.insert(self.me, view);
        term.changes.pledged = None;
        term.changes.new_view = None;
        self.log_promise(step);
        if gives_way && self.term.leader() != self.me {
            self.send_ahead(step);
        }
    }

    /// Rule V2, and its repeats.
    pub(super) fn tick_view_change(&mut self, step: &mut Step) {
        if self.term.promise.tip.is_some() || !self.may_vote(step) {
            return;
        }
        if self.term.changes.pledged.is_none() {
            self.term.changes.pledged = Some(self.term.lock.clone());
            let lock = self.term.lock.as_ref().map(|lock| lock.ballot());
            self.pledge(step, Claim::ViewChange { view: self.term.view(), lock });
        } else if self.term.changes.repeat_at <= step.instant() {
            self.send_view_change(step);
        }
        self.try_new_view(step);
    }

    pub(super) fn announce_view_change(
        &mut self,
        step: &mut Step,
        view: View,
        lock: Option<Ballot>,
        seal: Seal,
    ) {
        if let Some(proof) = self.term.changes.pledged.clone().filter(|_| view == self.term.view()) {
            self.term.changes.statements.insert(self.me, (ViewChange { view, lock, seal }, proof));
            self.send_view_change(step);
            self.try_new_view(step);
        }
    }

    fn send_view_change(&mut self, step: &mut Step) {
        self.term.changes.repeat_at = step.instant() + REPEAT;
        if let Some((signed, lock)) =
            self.term.changes.statements.get(&self.me).filter(|(it, _)| it.view == self.term.view())
        {
            self.broadcast(
                step,
                ToMember::ViewChange { signed: signed.clone(), lock: lock.clone().map(Verified::into_inner) },
            );
        }
    }

    pub(super) fn on_view_change(
        &mut self,
        step: &mut Step,
        from: ServerId,
        signed: ViewChange,
        lock: Option<Arc<Quorum>>,
    ) -> Result<(), Invalid> {
        let view = signed.view;
        let known = self.term.changes.statements.get(&from).map(|(known, _)| known.view);
        if known < Some(view) {
            self.check_view_change(step, from, &signed)?;
            let lock = self.check_lock(step, signed.lock, lock)?;
            self.term.changes.statements.insert(from, (signed, lock));
            self.note_entered(step, from, view);
            self.try_new_view(step);
        } else if let Some(new_view) = self.term.changes.new_view.clone().filter(|ours| ours.view >= view) {
            self.send(step, from, ToMember::NewView(new_view));
        }
        Ok(())
    }

    pub(super) fn check_view_change(
        &self,
        step: &Step,
        from: ServerId,
        signed: &ViewChange,
    ) -> Result<(), Invalid> {
        if signed.lock.is_some_and(|lock| lock.position.view >= signed.view) {
            return Err(Invalid::Malformed("a view change with a lock from the view that it enters"));
        }
        let statement =
            self.term.committee.statement(Claim::ViewChange { view: signed.view, lock: signed.lock });
        step.context.verifier.seal(&self.term.committee.member(from)?.voting, &statement, &signed.seal)
    }

    fn check_lock(
        &self,
        step: &Step,
        claimed: Option<Ballot>,
        proof: Option<Arc<Quorum>>,
    ) -> Result<Lock, Invalid> {
        if claimed != proof.as_ref().map(|proof| proof.ballot()) {
            return Err(Invalid::Malformed("a lock without its proof"));
        }
        proof.map(|proof| step.context.verifier.quorum(&self.term.committee, proof)).transpose()
    }

    /// Rules V3 and V4, for the leader.
    pub(super) fn try_new_view(&mut self, step: &mut Step) {
        let view = self.term.view();
        if self.term.leader() != self.me || self.term.promise.tip.is_some() || !self.may_vote(step) {
            return;
        }
        let usable = |lock: &Lock| lock.as_ref().is_none_or(|lock| !self.lacks_chain_of(lock));
        let statements = self.term.changes.statements.iter();
        let counted: Vec<_> =
            statements.filter(|(_, (signed, lock))| signed.view == view && usable(lock)).collect();
        if counted.len() < self.term.committee.quorum() {
            return;
        }
        let base = counted.iter().filter_map(|(_, (_, lock))| lock.clone()).max_by_key(|lock| lock.ballot());
        let changes = counted.iter().map(|(server, (signed, _))| (**server, signed.clone())).collect();
        let new_view = NewView { view, changes, base: base.clone().map(Verified::into_inner) };
        self.broadcast(step, ToMember::NewView(new_view.clone()));
        self.term.changes.new_view = Some(new_view);
        self.begin_on(step, base, true);
    }

    /// Rule V3, for the others.
    pub(super) fn on_new_view(
        &mut self,
        step: &mut Step,
        from: ServerId,
        new_view: NewView,
    ) -> Result<(), Invalid> {
        let NewView { view, changes, base } = new_view;
        // Anyone can gather the statements, and could begin the view on a base that its leader lacks.
        if self.term.committee.leader(view).server != from {
            return Err(Invalid::Malformed("a new view from a member that does not lead it"));
        }
        if view < self.term.view() || view == self.term.view() && self.term.promise.tip.is_some() {
            return Ok(());
        }
        self.term.committee.check_signers(changes.iter().map(|(server, _)| *server))?;
        for (server, signed) in &changes {
            if signed.view != view {
                return Err(Invalid::Malformed("a new view that rests on another view's statements"));
            }
            self.check_view_change(step, *server, signed)?;
        }
        let base = self.check_lock(step, changes.iter().filter_map(|(_, signed)| signed.lock).max(), base)?;
        if view > self.term.view() {
            self.enter_view(step, view);
        }
        self.term.changes.basis = changes.into_iter().collect();
        self.examine_view(step);
        self.begin_on(step, base, false);
        if let Some(base) = self.term.promise.tip {
            self.fetch_base(step, base);
        }
        Ok(())
    }

    fn begin_on(&mut self, step: &mut Step, base: Lock, lead: bool) {
        self.begin_view(step, base.as_ref().map_or(self.term.start, |base| Tip::from(&base.head)), lead);
        if let Some(base) = base {
            self.learn(step, &base);
        }
    }

    /// Starts voting from `tip`. The view's leader leads only if `may_lead`: only if it is certain to
    /// have proposed nothing in this view yet.
    pub(super) fn begin_view(&mut self, step: &mut Step, tip: Tip, may_lead: bool) {
        self.term.promise.tip = Some(tip);
        self.log_promise(step);
        let (epoch, view, leader) = (self.term.committee.epoch, self.term.view(), self.term.leader());
        step.out.push(Action::Notice(Notice::View { ring: self.ring(), epoch, view, leader }));
        if may_lead && leader == self.me && self.may_vote(step) {
            self.take_the_lead(step, tip);
        }
        self.watch.view_began(step.instant());
        let led = std::mem::take(&mut self.watch.led);
        self.resubmit_all(step, led);
        self.prepare(step);
    }
}
