//! Whether nodes are coming from the disk itself, and not from the kernel's cache. Only their time tells.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// The kernel's cache answers in a tenth of this, and few disks answer sooner.
const SLOW: Duration = Duration::from_micros(60);

/// This many slow reads in one second make that second and the next two cold. A few are just a busy machine.
const SLOW_READS: u64 = 200;
const COLD_SECONDS: u64 = 3;

pub struct Gauge {
    origin: Instant,
    /// In seconds from the origin, and how many slow reads it has had. A race only loses a count.
    second: AtomicU64,
    slow_reads: AtomicU64,
    cold_until: AtomicU64,
}

impl Gauge {
    pub fn new(origin: Instant) -> Self {
        let (second, slow_reads, cold_until) = Default::default();
        Self { origin, second, slow_reads, cold_until }
    }

    pub fn note_read(&self, began: Instant, ended: Instant) {
        if ended - began < SLOW {
            return;
        }
        let second = (ended - self.origin).as_secs();
        if self.second.swap(second, Relaxed) != second {
            self.slow_reads.store(0, Relaxed);
        }
        if self.slow_reads.fetch_add(1, Relaxed) >= SLOW_READS {
            self.cold_until.store(second + COLD_SECONDS, Relaxed);
        }
    }

    pub fn is_cold(&self, now: Instant) -> bool {
        (now - self.origin).as_secs() < self.cold_until.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_slow_reads_together_make_it_cold_and_only_for_a_while() {
        for (took, apart, is_cold) in
            [(SLOW, SLOW, true), (SLOW / 2, SLOW, false), (SLOW, 1000 * SLOW, false)]
        {
            let mut now = Instant::now();
            let gauge = Gauge::new(now);
            for _ in 0..2 * SLOW_READS {
                gauge.note_read(now, now + took);
                now += apart;
            }
            assert_eq!(gauge.is_cold(now), is_cold);
            assert!(!gauge.is_cold(now + Duration::from_secs(COLD_SECONDS)));
        }
    }
}
