//! Time as an argument.

use std::ops::Add;
use std::time::Duration;

use keel_proof::Time;

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// For timers. It never goes back.
    pub instant: Instant,
    /// For stamps, expiry and staleness. It may be skewed, and may jump.
    pub time: Time,
}

/// The time since some fixed moment of this process.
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
