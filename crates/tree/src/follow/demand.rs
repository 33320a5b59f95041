//! Whether a ring is read here enough to be worth following. This is how a hot ring spreads, and how a
//! ring moves off a secondary that its readers shun. A stray read does not start a copy.

use std::time::Duration;

use keel_machine::Instant;

const PERIOD: Duration = Duration::from_secs(1);
const READS_A_PERIOD: u32 = 16;
const LINGER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Demand {
    period_ends: Instant,
    reads: u32,
    until: Instant,
}

impl Demand {
    pub fn count_read(&mut self, now: Instant) {
        if now >= self.period_ends {
            (self.period_ends, self.reads) = (now + PERIOD, 0);
        }
        self.reads = self.reads.saturating_add(1);
        if self.reads >= READS_A_PERIOD {
            self.insist(now);
        }
    }

    /// A child has demand enough of its own.
    pub fn insist(&mut self, now: Instant) {
        self.until = now + LINGER;
    }

    pub fn lasts(&self, now: Instant) -> bool {
        now < self.until
    }
}
