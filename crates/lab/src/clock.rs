//! The run's clock: microseconds from the start of the measured run, which every process and machine agrees on.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

pub const SECOND: i64 = 1_000_000;

/// Reads the wall clock only once and is monotonic after that, so a step of the wall clock cannot reorder a
/// history.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub start_unix_us: i64,
    made: Instant,
    made_us: i64,
}

impl Clock {
    pub fn starting_at(start_unix_us: i64) -> Self {
        Self { start_unix_us, made: Instant::now(), made_us: unix_us() - start_unix_us }
    }

    pub fn now(&self) -> i64 {
        self.made_us + self.made.elapsed().as_micros() as i64
    }

    /// Converts a time of the run. A time before this clock was made is taken as the moment at which it was made.
    pub fn instant(&self, at: i64) -> Instant {
        self.made + duration(at - self.made_us)
    }

    /// Sleeps until this time of the run, to within a millisecond or two.
    pub async fn reach(&self, at: i64) {
        tokio::time::sleep_until(self.instant(at).into()).await;
    }
}

pub fn unix_us() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

pub fn micros(seconds: f64) -> i64 {
    (seconds * 1e6).round() as i64
}

pub fn seconds(micros: i64) -> f64 {
    micros as f64 / 1e6
}

/// Converts microseconds. A negative number gives zero.
pub fn duration(micros: i64) -> Duration {
    Duration::from_micros(micros.max(0) as u64)
}
