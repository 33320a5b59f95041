//! Rule L12: a leader that has gone is replaced without grace.
//!
//! A leader with saves to order promises a message every 50 ms. A member that has heard nothing for [`QUIET`], or whose
//! connection from the leader has closed, tells the others. One lost packet silences a link for as long, so such a *doubt* is
//! weaker than a complaint: it counts only for a member that has not heard the leader since, and doubts it too. The leader
//! must thus be silent to 2f+1 members at the same time.
//!
//! The leader may speak again just as the first member leaves the view. The lapsed doubts then count, so that none strays.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{ServerId, View};

use super::view_sync::COMPLAINT_LIFE;
use super::{Ctx, Effect, Pacemaker};
use crate::timers::HEARTBEAT;

/// The members' measured delay may lengthen this.
const QUIET: Duration = Duration::from_millis(100);

/// The view that each member last asked for because the leader was silent, and when.
#[derive(Default)]
pub(super) struct Doubts(BTreeMap<ServerId, (View, Instant)>);

impl Doubts {
    /// The view that this member has asked for since then, or view 0.
    pub fn since(&self, since: Instant, member: ServerId) -> View {
        self.0.get(&member).filter(|(_, at)| *at >= since).map_or(View(0), |(view, _)| *view)
    }
}

impl Pacemaker {
    pub fn on_doubt(&mut self, ctx: &mut Ctx, from: ServerId, view: View) {
        if view > self.view {
            self.charges.doubts.0.insert(from, (view, ctx.now));
            self.consider_leaving(ctx);
        }
    }

    /// Tells the others, once in each spell, if the leader is silent. Otherwise returns when it would be.
    pub(super) fn listen_to_leader(&mut self, ctx: &mut Ctx) -> Option<Instant> {
        let silent_from = self.silent_from(ctx, self.leader())?.max(self.judged_from());
        if ctx.now < silent_from {
            return Some(silent_from);
        }
        if !self.doubts_now(ctx) {
            let view = self.next_good_view(ctx);
            ctx.effects.push(Effect::Doubt(view));
            self.on_doubt(ctx, self.me, view);
        }
        None
    }

    pub(super) fn is_silent(&self, ctx: &Ctx, server: ServerId) -> bool {
        self.silent_from(ctx, server).is_some_and(|from| from <= ctx.now)
    }

    /// `None` for a server that owes us only heartbeats.
    fn silent_from(&self, ctx: &Ctx, server: ServerId) -> Option<Instant> {
        let signs = ctx.vitals.of(server);
        if signs.closed.is_some() || !signs.is_quick {
            return signs.closed;
        }
        // Between distant members, a leader that only hiccups is heard again while the doubts travel. Near ones wait instead.
        let wait = QUIET.saturating_sub(self.save_time(ctx));
        Some(signs.heard + QUIET.max(HEARTBEAT / 2 + self.clocks.delay()) + wait)
    }

    /// Whether we have doubted the leader, and have not heard it since.
    pub(super) fn doubts_now(&self, ctx: &Ctx) -> bool {
        self.charges.doubts.since(self.silence_began(ctx), self.me) > self.view
    }

    fn silence_began(&self, ctx: &Ctx) -> Instant {
        (ctx.vitals.of(self.leader()).heard + Duration::from_nanos(1)).max(lately(ctx.now))
    }

    /// The doubts that have come since this time count as complaints.
    pub(super) fn doubts_count_from(&self, ctx: &Ctx) -> Option<Instant> {
        if !self.strays(ctx).is_empty() {
            Some(lately(ctx.now))
        } else if self.doubts_now(ctx) {
            Some(self.silence_began(ctx))
        } else {
            None
        }
    }

    /// Whether an honest member has lately found the leader silent.
    pub(super) fn leader_fell_silent(&self, now: Instant) -> bool {
        let doubters =
            self.committee.servers().filter(|it| self.charges.doubts.since(lately(now), *it) > self.view);
        doubters.count() > self.committee.faults()
    }
}

fn lately(now: Instant) -> Instant {
    Instant(now.0.saturating_sub(COMPLAINT_LIFE))
}
