//! An exponentially weighted moving average of some amount a second.

use std::time::Duration;

use crate::Instant;

/// The average is over about this long.
const MEMORY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
pub struct Rate {
    value: f64,
    as_of: Instant,
}

impl Rate {
    pub fn add(&mut self, now: Instant, amount: usize) {
        *self = Self { value: self.per_second(now) + amount as f64 / MEMORY.as_secs_f64(), as_of: now };
    }

    pub fn per_second(&self, now: Instant) -> f64 {
        self.value * (-now.since(self.as_of).div_duration_f64(MEMORY)).exp()
    }
}
