//! Whether a ring is read here enough to be worth following. This is how a hot ring spreads, and how a
//! ring moves off a secondary that its readers shun. A stray read does not start a copy.
//!
//! Also whether the ring is read here so much that its readers should spread over more secondaries.

use std::time::Duration;

use keel_machine::Instant;

const PERIOD: Duration = Duration::from_secs(1);
const READS_A_PERIOD: u32 = 16;
/// A secondary is crowded beyond this many small reads of one ring, which is a small part of what one core serves.
const CROWDED: u64 = 4000;
/// Sending this much content counts as one more read.
const BYTES_A_READ: u64 = 32 * 1024;
/// One in so many of the further reads is told so. That teaches a busy client at once, and costs little.
const ADVICE_SPACING: u64 = 16;
const LINGER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Demand {
    period_ends: Instant,
    reads: u32,
    /// In small reads.
    work: u64,
    until: Instant,
}

impl Demand {
    /// Returns whether to tell the reader that we are crowded.
    pub fn count_read(&mut self, now: Instant, bytes: u64) -> bool {
        if now >= self.period_ends {
            (self.period_ends, self.reads, self.work) = (now + PERIOD, 0, 0);
        }
        self.reads = self.reads.saturating_add(1);
        if self.reads >= READS_A_PERIOD {
            self.insist(now);
        }
        let before = self.work;
        self.work += 1 + bytes / BYTES_A_READ;
        self.work > CROWDED && self.work / ADVICE_SPACING > before / ADVICE_SPACING
    }

    /// A child has demand enough of its own.
    pub fn insist(&mut self, now: Instant) {
        self.until = now + LINGER;
    }

    pub fn lasts(&self, now: Instant) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many readers are told of crowding in one second of these reads.
    fn advised(reads: u64, bytes: u64) -> usize {
        let mut demand = Demand::default();
        let times = (0..reads).map(|nth| Instant(Duration::from_micros(nth * 1_000_000 / reads)));
        times.filter(|now| demand.count_read(*now, bytes)).count()
    }

    #[test]
    fn a_secondary_is_crowded_by_many_small_reads_or_by_few_large_ones() {
        assert_eq!([advised(4000, 0), advised(100, 1 << 20)], [0, 0]);
        assert_eq!(advised(5600, 0), 100);
        assert!(advised(200, 1 << 20) > 0);
    }
}
