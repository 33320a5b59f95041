//! Which view to ask for. Leaders follow a fixed order, so choosing one means skipping to its view.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{ServerId, View};

use super::Seat;
use crate::step::Step;

/// The home member must have kept up for this long before it is asked to lead again. One that was paused
/// says that it is fit while it is still working through what it missed.
const HOME_PROBATION: Duration = Duration::from_secs(2);

/// Any other is preferred if it has kept up for this long.
const STEADY: Duration = Duration::from_millis(500);

impl Seat {
    /// The next view whose leader is fit, not on the bench, and keeping up. Failing that, the best there is.
    pub(super) fn next_good_view(&self, step: &Step) -> View {
        let now = step.instant();
        let flaws = |view: &View| {
            let leader = self.term.committee.leader(*view).server;
            let level_for = if leader == self.me { Some(STEADY) } else { self.peers.level_for(now, leader) };
            (level_for.is_none(), self.is_barred(now, leader), level_for < Some(STEADY))
        };
        self.coming_views().min_by_key(flaws).unwrap_or(self.term.view().next())
    }

    /// The home member's next view, if it is time for it to lead again.
    pub(super) fn home_view(&self, step: &Step) -> Option<View> {
        let (now, home) = (step.instant(), self.term.committee.members[0].server);
        let fit = home == self.me || self.peers.level_for(now, home) >= Some(HOME_PROBATION);
        let settled = self.term.promise.tip.is_some() && self.watch.undisturbed_for(now) > HOME_PROBATION;
        let due = fit && settled && !self.is_barred(now, home);
        self.coming_views().find(|view| due && self.term.committee.leader(*view).server == home)
    }

    pub(super) fn is_barred(&self, now: Instant, server: ServerId) -> bool {
        self.bench.holds(now, server) || self.is_convicted(server)
    }

    /// One view for each member but the present leader.
    fn coming_views(&self) -> impl Iterator<Item = View> {
        let views = std::iter::successors(Some(self.term.view().next()), |view| Some(view.next()));
        views.take(self.term.committee.members.len() - 1)
    }
}
