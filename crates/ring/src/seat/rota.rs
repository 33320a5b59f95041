//! Which view to ask for. Leaders follow a fixed order, so choosing one means skipping to its view.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{ServerId, View};

use super::Seat;
use crate::step::Step;

/// The home member must have kept up for this long before it is asked to lead again. One that was paused
/// says that it is fit while it is still working through what it missed.
const HOME_PROBATION: Duration = Duration::from_secs(2);

impl Seat {
    /// The next view whose leader is fit and not on the bench; failing that, fit; failing that, the next.
    pub(super) fn next_good_view(&self, step: &Step) -> View {
        let now = step.instant();
        let leader = |view: &View| self.term.committee.leader(*view).server;
        let fit = |view: &View| leader(view) == self.me || self.peers.fit_for(now, leader(view)).is_some();
        let good = self.coming_views().find(|view| fit(view) && !self.is_barred(now, leader(view)));
        good.or_else(|| self.coming_views().find(fit)).unwrap_or(self.term.view().next())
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
