//! The work that the reads of all rings together give a server.

use std::time::Duration;

use keel_machine::Instant;

const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Crowd {
    pub period_ends: Instant,
    /// This period's work, counted in small reads.
    pub work: u64,
}

impl Crowd {
    pub fn advance(&mut self, now: Instant) {
        if now >= self.period_ends {
            *self = Self { period_ends: now + PERIOD, work: 0 };
        }
    }
}
