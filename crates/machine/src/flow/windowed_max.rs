//! The largest of the recent measurements of some duration.

use std::time::Duration;

use crate::Instant;

/// A measurement is remembered for the rest of its period, and for the whole of the next period.
#[derive(Clone, Copy, Default)]
pub struct WindowedMax<const PERIOD_MS: u128> {
    period: u128,
    this: Duration,
    last: Duration,
}

impl<const PERIOD_MS: u128> WindowedMax<PERIOD_MS> {
    pub fn note(&mut self, now: Instant, figure: Duration) {
        *self = self.at(now);
        self.this = self.this.max(figure);
    }

    pub fn lately(self, now: Instant) -> Duration {
        let Self { this, last, .. } = self.at(now);
        this.max(last)
    }

    fn at(self, now: Instant) -> Self {
        let period = now.0.as_millis() / PERIOD_MS;
        match period.saturating_sub(self.period) {
            0 => self,
            1 => Self { period, this: Duration::ZERO, last: self.this },
            _ => Self { period, ..Self::default() },
        }
    }
}
