//! Bringing back a member that entered a view which the others never did.
//!
//! It heard enough complaints, and then they lapsed. It cannot go back, so the ring would run with one
//! voter fewer until its next change of view. Instead the others skip to their leader's next view. A liar
//! can claim to be a stray, so each member's turns are spaced out as a deposed leader's are, and one
//! that was lately caught lying gets none: the change of view would hold up every save for its sake.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{ServerId, View};

use super::Seat;
use super::bench::Bench;
use crate::step::Step;

/// Until then, it may only be the first into a view that everyone is about to enter.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Strays {
    since: Option<Instant>,
    /// An honest member can stray twice in one bad spell, so its first turn is free.
    fetched_once: BTreeSet<ServerId>,
    fetched: Bench,
}

impl Seat {
    /// The view to ask for, if a stray has waited long enough.
    pub(super) fn view_for_strays(&mut self, step: &Step) -> Option<View> {
        let now = step.instant();
        // The view that takes them in has the same leader.
        let led = self.term.leader() == self.me || self.peers.fit_for(now, self.term.leader()).is_some();
        let any = led && self.term.promise.tip.is_some() && !self.strays_now(step).is_empty();
        self.strays.since = any.then(|| self.strays.since.unwrap_or(now));
        (now.since(self.strays.since?) >= PATIENCE).then(|| self.leaders_next_view())
    }

    /// Returns whether the ring enters `next` only to take in strays.
    pub(super) fn fetches_strays(&mut self, step: &Step, next: View) -> bool {
        let fetches = self.strays.since.take().is_some() && next == self.leaders_next_view();
        for stray in self.strays_now(step).into_iter().filter(|_| fetches) {
            if !self.strays.fetched_once.insert(stray) {
                self.strays.fetched.depose(step.instant(), stray, false);
            }
        }
        fetches
    }

    pub(super) fn strays_now(&self, step: &Step) -> Vec<ServerId> {
        let now = step.instant();
        let views = self.term.view().next()..=self.leaders_next_view();
        let ahead = self.others().filter(|server| views.contains(&self.term.changes.entered(*server)));
        ahead
            .filter(|server| !step.liars.contains(now, *server))
            .filter(|server| {
                self.peers.fit_for(now, *server).is_some() && !self.strays.fetched.holds(now, *server)
            })
            .collect()
    }

    fn leaders_next_view(&self) -> View {
        View(self.term.view().0.saturating_add(self.term.committee.members.len() as u64))
    }
}
