//! Grace: the time for which a leader may be late before we complain (rule L6). It is a token bucket of time.
//!
//! Lateness spends grace, and grace is earned back far more slowly. So a brief stall does not cost a leader its
//! place, but no leader can be slow for long.

use std::time::Duration;

use keel_machine::Instant;

/// An extra charge at the end of each spell of lateness, so that a leader that is often a little late soon has no
/// grace left.
const SPELL: Duration = Duration::from_millis(50);

pub(super) struct Grace {
    full: Duration,
    /// Earning back one second of grace takes this many seconds.
    earned_one_in: u32,
    left: Duration,
    was_late: bool,
    as_of: Instant,
}

impl Grace {
    pub fn new(now: Instant, full: Duration, earned_one_in: u32) -> Self {
        Self { full, earned_one_in, left: full, was_late: false, as_of: now }
    }

    /// Accounts for the time since the last call. `lateness` is how far the leader is past its deadline now.
    pub fn spend(&mut self, now: Instant, lateness: Duration) {
        let passed = now.since(std::mem::replace(&mut self.as_of, now));
        let was_late = std::mem::replace(&mut self.was_late, !lateness.is_zero());
        if !lateness.is_zero() {
            self.left = self.left.saturating_sub(passed.min(lateness));
        } else if was_late {
            self.left = self.left.saturating_sub(SPELL);
        } else if self.left < self.full {
            self.left = (self.left + passed / self.earned_one_in).min(self.full);
        }
    }

    pub fn left(&self) -> Duration {
        self.left
    }

    pub fn refill(&mut self) {
        self.left = self.full;
        self.was_late = false;
    }
}
