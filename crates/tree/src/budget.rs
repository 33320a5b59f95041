//! How fast a server gives to those who are catching up, so that they never hold up a save.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::Role;

const BYTES_A_MICROSECOND: u64 = 64;

/// A ring is weaker until its member is back, and a member slows down by itself when answers queue.
const BYTES_A_MICROSECOND_TO_PRIMARIES: u64 = 512;

/// What may be spent at once after a rest, as time.
const BURST: Duration = Duration::from_millis(20);

/// Spending runs up a debt, which time pays off.
#[derive(Default)]
pub struct Budget {
    paid_off: Instant,
}

impl Budget {
    pub fn opens(&self) -> Instant {
        Instant(self.paid_off.0.saturating_sub(BURST))
    }

    pub fn is_open(&self, now: Instant) -> bool {
        now >= self.opens()
    }

    pub fn spend(&mut self, now: Instant, bytes: usize, to: Role) {
        let rate = if to == Role::Primary { BYTES_A_MICROSECOND_TO_PRIMARIES } else { BYTES_A_MICROSECOND };
        self.paid_off = self.paid_off.max(now) + Duration::from_micros(bytes as u64 / rate);
    }
}
