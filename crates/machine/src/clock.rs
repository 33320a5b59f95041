//! The time, which a machine is given as an argument because it reads no clock.

use std::ops::Add;
use std::time::Duration;

use keel_proof::Time;

/// A reading of both of the server's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// The monotonic clock, for timers.
    pub instant: Instant,
    /// The wall clock, for timestamps, expiry and staleness. It may be wrong, and may jump.
    pub time: Time,
}

/// A monotonic time, measured from some fixed moment in this process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub Duration);

impl Instant {
    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}
