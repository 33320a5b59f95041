//! Rule L11: a server whose host takes its cores away should not lead. A quorum hides a slow voter, but every save waits
//! for the leader.
//!
//! Each server says how late it wakes on average, and is compared with the (f+1)th worst of the others, whose figure is at
//! most an honest member's. So when all are noisy nobody ails. Peaks would not do: noisy servers take turns to have the worst.
//!
//! An overloaded ring's leader has the longest passes, and so would its heir. So a server gives nothing up for the stalls of an
//! overload that found it well. It still reports them, or those that name no rate would look sick beside it.
//!
//! The figure is only a claim. A liar that claims sickness does not lead, and one that claims health keeps every deadline.

use std::time::Duration;

use keel_proof::ServerId;

use super::{Ctx, Pacemaker};

/// A server ails above this many times the others' lateness, plus this much.
const AILS_ABOVE: (u32, Duration) = (3, Duration::from_millis(4));

/// It is well again below this, which takes five seconds after one long stall.
const WELL_BELOW: (u32, Duration) = (2, Duration::from_micros(800));

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Well,
    /// It keeps the lead if it has it, and is not given it.
    Doubtful,
    Ailing,
}

impl Pacemaker {
    /// Rule L14. A server that is cut off is the best that its readers have, however late it wakes.
    pub fn health_for_readers(&self, ctx: &Ctx) -> Health {
        if self.has_quorum(ctx.now) { self.own_health(ctx) } else { Health::Well }
    }

    /// Our health without the stalls that an overload explains. It decides whether we give any work up.
    pub fn own_health(&self, ctx: &Ctx) -> Health {
        self.compare(ctx, self.me, ctx.vitals.unexplained_lateness())
    }

    /// A server's health as all members see it. It decides whether the server is given the lead.
    pub(super) fn health_of(&self, ctx: &Ctx, server: ServerId) -> Health {
        self.compare(ctx, server, self.lateness_of(ctx, server))
    }

    fn compare(&self, ctx: &Ctx, server: ServerId, lateness: Duration) -> Health {
        if lateness <= WELL_BELOW.1 {
            return Health::Well;
        }
        let others = self.committee.servers().filter(|it| *it != server);
        let mut others = Vec::from_iter(others.map(|it| self.lateness_of(ctx, it)));
        others.sort_unstable();
        let usual = others.into_iter().nth_back(self.committee.faults()).unwrap_or_default();
        if lateness > usual * AILS_ABOVE.0 + AILS_ABOVE.1 {
            Health::Ailing
        } else if lateness > usual * WELL_BELOW.0 + WELL_BELOW.1 {
            Health::Doubtful
        } else {
            Health::Well
        }
    }

    fn lateness_of(&self, ctx: &Ctx, member: ServerId) -> Duration {
        if member == self.me { ctx.vitals.own_lateness() } else { ctx.vitals.of(member).lateness }
    }
}
