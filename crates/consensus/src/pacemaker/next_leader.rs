//! Which view to ask for. Leaders rotate in a fixed order, so a member chooses a leader by asking for that leader's
//! next view.
//!
//! The *home member* is the committee's first member. It is at the site of most of the ring's users, so the ring
//! returns the lead to it whenever it can.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{ServerId, View};

use super::health::Health;
use super::{Ctx, Pacemaker};

/// The home member must have kept up for this long before it is asked to lead again. A member that was paused says
/// that it is fit while it is still working through the messages that it missed.
const HOME_PROBATION: Duration = Duration::from_secs(2);

/// In choosing any other leader, a member that has kept up for this long is preferred.
const STEADY: Duration = Duration::from_millis(500);

/// The first ban of a leader that was down or resigned. It is short, since the member must show itself fit again in
/// any case. It doubles only up to [`NEGLIGENT_BAN`], so that a healthy home is not exiled for its hiccups.
pub(super) const ABSENT_BAN: Duration = Duration::from_secs(3);

/// The first ban of a leader that was running and did not serve. It is long, since each new try costs a few slow
/// saves.
pub(super) const NEGLIGENT_BAN: Duration = Duration::from_secs(55);

pub(super) const LONGEST_BAN: Duration = Duration::from_secs(24 * 3600);

/// For this long after we have complained of a leader, we prefer other servers as the next leader of any ring. Two
/// liars could otherwise hand their rings to each other, and each would use up a fresh grace there.
pub(super) const SUSPECTED_FOR: Duration = Duration::from_secs(10);

/// What speaks against a leader, the worst first.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Flaws {
    is_unfit: bool,
    is_banned: bool,
    /// In another ring.
    is_suspected: bool,
    is_unwell: bool,
    trails: bool,
}

impl Pacemaker {
    /// The nearest coming view with the best leader.
    pub(super) fn next_good_view(&self, ctx: &Ctx) -> View {
        self.coming_views().min_by_key(|view| self.flaws(ctx, *view)).unwrap_or(self.view.next())
    }

    pub(super) fn has_a_sound_heir(&self, ctx: &Ctx) -> bool {
        self.coming_views().any(|view| self.flaws(ctx, view) == Flaws::default())
    }

    fn flaws(&self, ctx: &Ctx, view: View) -> Flaws {
        let leader = self.committee.leader(view).server;
        let kept_up_for =
            if leader == self.me { Some(STEADY) } else { self.peers.kept_up_for(ctx.now, leader) };
        Flaws {
            is_unfit: kept_up_for.is_none() || self.is_silent(ctx, leader),
            is_banned: self.is_banned(ctx, leader),
            is_suspected: ctx.suspects.contains(ctx.now, leader),
            is_unwell: self.health_of(ctx, leader) != Health::Well,
            trails: kept_up_for < Some(STEADY),
        }
    }

    /// The home member's next view, if it is time for the home member to lead again.
    pub(super) fn home_view(&self, ctx: &Ctx) -> Option<View> {
        self.home_view_if_well(ctx).filter(|view| {
            let home = self.committee.leader(*view).server;
            self.health_of(ctx, home) == Health::Well && !self.is_silent(ctx, home)
        })
    }

    fn home_view_if_well(&self, ctx: &Ctx) -> Option<View> {
        let home = self.committee.members[0].server;
        let is_fit = home == self.me || self.peers.kept_up_for(ctx.now, home) >= Some(HOME_PROBATION);
        let is_settled = !self.is_changing_view && self.clocks.undisturbed_for(ctx.now) > HOME_PROBATION;
        if !is_fit || !is_settled || self.is_banned(ctx, home) {
            return None;
        }
        self.next_view_of(home)
    }

    /// `None` if this server leads now, or is no member.
    fn next_view_of(&self, server: ServerId) -> Option<View> {
        self.coming_views().find(|view| self.committee.leader(*view).server == server)
    }

    /// Asks for the leader under which the handover was certified. An epoch's first view is fixed when its handover
    /// is proposed, and that view's leader may have been replaced since. The members then need not wait for it to
    /// fail again.
    pub fn on_handover_certified_under(&mut self, now: Instant, leader: ServerId) {
        self.carried_view = self.next_view_of(leader);
        self.clocks.check_now(now);
    }

    /// Whether this server should be skipped as leader: it was deposed lately, or is proven to have lied.
    pub fn is_banned(&self, ctx: &Ctx, server: ServerId) -> bool {
        self.deposed.contains(ctx.now, server) || ctx.convicted.contains(&server)
    }

    /// Bans the leader that view `next` replaces, unless the change only returns the lead to the home member or
    /// takes in a stray member. Returns whether the leader was banned.
    pub(super) fn judge_outgoing_leader(&mut self, ctx: &Ctx, next: View) -> bool {
        let (leader, successor) = (self.leader(), self.committee.leader(next).server);
        let is_going_home = successor == self.committee.members[0].server
            && self.home_view_if_well(ctx).is_some()
            && !self.leader_fell_silent(ctx.now);
        let is_deposed = !self.takes_in_strays(ctx, next) && !is_going_home && ctx.is_caught_up;
        if is_deposed {
            let was_absent = self.charges.has_resigned
                || leader == self.me
                || self.leader_fell_silent(ctx.now)
                || self.peers.fit_for(ctx.now, leader).is_none();
            let was_negligent = !was_absent || self.charges.has_cheated;
            let last_term = self.deposed.latest(leader).map_or(Duration::ZERO, |ban| ban.term);
            let terms = if was_negligent {
                NEGLIGENT_BAN..=LONGEST_BAN
            } else {
                ABSENT_BAN..=NEGLIGENT_BAN.max(last_term)
            };
            self.deposed.ban_doubling(ctx.now, leader, terms);
            self.clocks.on_leader_failed(self.committee.faults(), was_negligent);
        }
        is_deposed
    }

    /// The next views, one for each member but the present leader.
    fn coming_views(&self) -> impl Iterator<Item = View> {
        let views = std::iter::successors(Some(self.view.next()), |view| Some(view.next()));
        views.take(self.committee.members.len() - 1)
    }
}
