//! Moving to a new view together. A complaint asks for a view, and its sender goes on voting in the present one.
//!
//! Rule V1: a member leaves its view when 2f+1 members have lately complained, and enters the highest view that f+1
//! of them ask for. That view lies between the choices of two honest members, so a liar cannot pick itself as
//! leader. A member also enters a view that f+1 members have entered. No member moves on alone, so none can run far
//! ahead.
//!
//! A *stray* is a member that has entered a view which the others never did: it heard enough complaints, and those
//! then expired. It cannot go back, so the others take it in by skipping to their present leader's next view. A
//! liar can claim to be a stray. So each member is taken in ever more rarely, and never if it was lately caught
//! lying.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::flow::BanList;
use keel_machine::{Instant, RareEvent};
use keel_proof::{ServerId, View};

use super::next_leader::{LONGEST_BAN, NEGLIGENT_BAN};
use super::{Ctx, Effect, Pacemaker};

/// How long a complaint counts.
pub(super) const COMPLAINT_LIFE: Duration = Duration::from_millis(1500);

/// How often a member says again what may have been lost: its complaint, and its last word in a view that has certified nothing.
const REPEAT_AFTER: Duration = Duration::from_millis(200);

/// A member counts as a stray only after this long. Before that, it may just be the first to enter a view that all
/// are about to enter.
const STRAY_AFTER: Duration = Duration::from_secs(2);

/// A member joins in once f+1 starved members have complained of one leader for this long in all. That total fades
/// this many times more slowly than it grows, so a leader gains little by contenting them now and then.
const SECOND_AFTER: Duration = Duration::from_secs(2);
const DISCONTENT_FADES: u32 = 20;

#[derive(Default)]
pub(super) struct ViewSync {
    /// When each member last said that it is starved.
    starved: BTreeMap<ServerId, Instant>,
    /// For how long f+1 of those have complained in this view, and when that was last counted.
    discontent: (Duration, Instant),
    /// The view that each member last asked for, and when.
    complaints: BTreeMap<ServerId, (View, Instant)>,
    /// The highest view that each member says it has entered.
    entered: BTreeMap<ServerId, View>,
    next_repeat: Instant,
    /// Since when there have been strays.
    strays_since: Option<Instant>,
    /// The members that have been taken in as strays before. An honest member can stray twice in one bad spell, so
    /// the first time earns no ban.
    taken_in_once: BTreeSet<ServerId>,
    /// The members that will not be taken in again for a while.
    taken_in: BanList,
}

impl ViewSync {
    pub fn on_epoch(&mut self) {
        self.complaints.clear();
        self.starved.clear();
        self.entered.clear();
    }

    pub fn on_entered_view(&mut self, now: Instant, me: ServerId, view: View) {
        self.discontent = (Duration::ZERO, now);
        self.entered.insert(me, view);
        self.next_repeat = now + REPEAT_AFTER;
    }

    fn entered(&self, member: ServerId) -> View {
        self.entered.get(&member).copied().unwrap_or_default()
    }

    /// The view that this member has lately asked for, or view 0 if it has not complained.
    fn complaint(&self, now: Instant, member: ServerId) -> View {
        let recent = self.complaints.get(&member).filter(|(_, at)| now.since(*at) <= COMPLAINT_LIFE);
        recent.map_or(View(0), |(view, _)| *view)
    }
}

impl Pacemaker {
    pub fn on_complaint(&mut self, ctx: &mut Ctx, from: ServerId, view: View) {
        if view <= self.view {
            return;
        }
        self.view_sync.complaints.insert(from, (view, ctx.now));
        // A leader resigns by asking for the very next view. If it asks for a later one, it only wants to return
        // the lead to the home member.
        if from == self.leader() && from != self.me && view == self.view.next() && ctx.may_vote {
            self.charges.has_resigned = true;
            self.complain(ctx, self.next_good_view(ctx));
        }
        self.consider_leaving(ctx);
    }

    pub fn on_member_entered(&mut self, ctx: &mut Ctx, member: ServerId, view: View) {
        if view > self.view_sync.entered(member) {
            self.view_sync.entered.insert(member, view);
            self.consider_leaving(ctx);
        }
    }

    /// Rule V1.
    pub(super) fn consider_leaving(&self, ctx: &mut Ctx) {
        // The highest view that at least `count` members are at or past.
        let backed_by = |count: usize, view_of: &dyn Fn(ServerId) -> View| {
            let mut views: Vec<_> = self.committee.servers().map(view_of).collect();
            views.sort_unstable();
            views[views.len() - count]
        };
        let entered = |member| self.view_sync.entered(member);
        let doubts_count_from = self.doubts_count_from(ctx);
        let asked = |member| {
            let doubt = doubts_count_from.map_or(View(0), |from| self.charges.doubts.since(from, member));
            self.view_sync.complaint(ctx.now, member).max(doubt).max(entered(member))
        };
        let leaving = backed_by(self.committee.quorum(), &asked) > self.view;
        let view = backed_by(self.committee.faults() + 1, if leaving { &asked } else { &entered });
        if view > self.view {
            if self.doubts_now(ctx) && !self.is_complaining(ctx.now) {
                ctx.effects.push(Effect::Rare(RareEvent::ComplainedLeaderGone));
            }
            ctx.effects.push(Effect::EnterView(view));
        }
    }

    /// Asks for this view, unless we have only just complained.
    pub(super) fn complain(&mut self, ctx: &mut Ctx, view: View) {
        let last = self.view_sync.complaints.get(&self.me);
        if last.is_none_or(|(asked, at)| *asked <= self.view || ctx.now.since(*at) >= REPEAT_AFTER) {
            ctx.effects.push(Effect::Complain(view));
            self.on_complaint(ctx, self.me, view);
        }
    }

    pub(super) fn is_complaining(&self, now: Instant) -> bool {
        self.view_sync.complaint(now, self.me) > self.view
    }

    /// The other members that have lately complained of the present leader.
    pub(super) fn complainers(&self, now: Instant) -> impl Iterator<Item = ServerId> + '_ {
        self.others().filter(move |member| self.view_sync.complaint(now, *member) > self.view)
    }

    pub fn on_starved(&mut self, now: Instant, from: ServerId) {
        self.view_sync.starved.insert(from, now);
    }

    /// Rule L9: whether to join in the others' complaints, though the leader serves us well. Otherwise a leader could keep
    /// its place by serving just one honest member. A leader that is only a little late for them is not worth a change of
    /// view, so they must also be starved.
    pub(super) fn should_second(&mut self, now: Instant) -> bool {
        let is_starved = |member: &ServerId| {
            self.view_sync.starved.get(member).is_some_and(|at| now.since(*at) <= COMPLAINT_LIFE)
        };
        let is_honest = self.complainers(now).filter(is_starved).count() > self.committee.faults();
        let ViewSync { discontent: (total, as_of), .. } = &mut self.view_sync;
        let passed = now.since(std::mem::replace(as_of, now)).min(COMPLAINT_LIFE);
        *total = if is_honest { *total + passed } else { total.saturating_sub(passed / DISCONTENT_FADES) };
        is_honest && *total >= SECOND_AFTER && self.leader() != self.me
    }

    pub(super) fn repeat_last_word(&mut self, ctx: &mut Ctx) {
        if (self.is_changing_view || !self.clocks.has_certified()) && self.view_sync.next_repeat <= ctx.now {
            let delay = ctx.delay.on_a_save(ctx.now, &self.committee).min(COMPLAINT_LIFE);
            self.view_sync.next_repeat = ctx.now + REPEAT_AFTER + delay;
            ctx.effects.push(Effect::Repeat);
        }
    }

    /// Whether too few members have entered our view for its leader to begin it.
    pub(super) fn is_changing_view_alone(&self) -> bool {
        let entered = self.others().filter(|member| self.view_sync.entered(*member) >= self.view);
        self.is_changing_view && 1 + entered.count() < self.committee.quorum()
    }

    /// The view to ask for, if a stray has waited long enough: the present leader's next view.
    pub(super) fn view_for_strays(&mut self, ctx: &Ctx) -> Option<View> {
        let is_led = self.leader() == self.me || self.peers.fit_for(ctx.now, self.leader()).is_some();
        if !is_led || self.is_changing_view || self.strays(ctx).is_empty() {
            self.view_sync.strays_since = None;
            return None;
        }
        let since = *self.view_sync.strays_since.get_or_insert(ctx.now);
        (ctx.now.since(since) >= STRAY_AFTER).then(|| self.leaders_next_view())
    }

    /// Returns whether the ring enters view `next` only to take in strays, and records those strays if so.
    pub(super) fn takes_in_strays(&mut self, ctx: &Ctx, next: View) -> bool {
        if self.view_sync.strays_since.take().is_none() || next != self.leaders_next_view() {
            return false;
        }
        for stray in self.strays(ctx) {
            if !self.view_sync.taken_in_once.insert(stray) {
                self.view_sync.taken_in.ban_doubling(ctx.now, stray, NEGLIGENT_BAN..=LONGEST_BAN);
            }
        }
        true
    }

    /// The strays that we are willing to take in.
    pub fn strays(&self, ctx: &Ctx) -> Vec<ServerId> {
        let views = self.view.next()..=self.leaders_next_view();
        self.others()
            .filter(|member| views.contains(&self.view_sync.entered(*member)))
            .filter(|member| self.peers.fit_for(ctx.now, *member).is_some())
            .filter(|member| !ctx.liars.contains(ctx.now, *member))
            .filter(|member| !self.view_sync.taken_in.contains(ctx.now, *member))
            .collect()
    }

    fn leaders_next_view(&self) -> View {
        View(self.view.0.saturating_add(self.committee.members.len() as u64))
    }
}
