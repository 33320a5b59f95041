//! How quickly a gateway's updates to one ring may grow (rule L10).
//!
//! Its callers do not wait for each other, and a rate comes only when an overload is some tenths of a second old. So a
//! gateway earns what it sends: two updates for each outcome. That never holds a steady load back, however late its
//! outcomes are, unless they stop for over a second.

use std::time::Duration;

use keel_machine::Instant;
use keel_machine::flow::Rate;

/// So many updates may be open whatever has been earned.
const FREE: usize = 64;

/// What is earned and not spent is kept up to the outcomes of this many seconds.
const KEPT_S: f64 = 1.0;

#[derive(Default)]
pub(super) struct Ramp {
    earned: usize,
    outcomes: Rate,
}

impl Ramp {
    pub fn has_room(&self, open: usize) -> bool {
        open < FREE || self.earned > 0
    }

    /// An update is sent, beside this many open ones.
    pub fn on_sent(&mut self, now: Instant, open: usize, network: Duration) {
        // What was earned fades with the load, but not in a stall.
        if open == 0 {
            self.earned = self.earned.min(self.most(now, network));
        } else if open >= FREE {
            self.earned = self.earned.saturating_sub(1);
        }
    }

    pub fn on_outcome(&mut self, now: Instant, network: Duration) {
        self.outcomes.add(now, 1);
        self.earned = (self.earned + 2).min(self.most(now, network));
    }

    fn most(&self, now: Instant, network: Duration) -> usize {
        (self.outcomes.per_second(now) * (network.as_secs_f64() + KEPT_S)) as usize
    }
}
