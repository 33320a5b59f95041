//! How long a leader may be late with the requests beyond users' guaranteed shares.
//!
//! A burst meets a small window and cold connections, and for a moment an honest leader looks slow.
//! Deposing it would make things worse, for its successor's connections are colder still. So it has a
//! little credit, which it spends while it is late and earns back far more slowly.

use std::time::Duration;

use keel_machine::Instant;

const FULL: Duration = Duration::from_millis(1000);

/// A leader can be late for one part in this many of the time, which stays out of the slowest 1%.
const EARNED_ONE_IN: u32 = 200;

pub(super) struct Credit {
    left: Duration,
    as_of: Instant,
}

impl Credit {
    pub fn full(now: Instant) -> Self {
        Self { left: FULL, as_of: now }
    }

    /// Accounts for the time since the last call, in which the leader came to be this late.
    pub fn covers(&mut self, now: Instant, lateness: Duration) -> bool {
        let passed = now.since(std::mem::replace(&mut self.as_of, now));
        self.left = (self.left + passed / EARNED_ONE_IN).min(FULL).saturating_sub(passed.min(lateness));
        lateness.is_zero() || !self.left.is_zero()
    }
}
