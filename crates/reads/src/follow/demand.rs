//! Counts a ring's reads at this server, to decide two things.
//!
//! - Whether the ring is read enough to be worth following. That is how a hot ring spreads to more secondaries, and
//!   how a secondary drops a ring that it is no longer asked for. A stray read does not start a state transfer.
//! - Whether this server is *crowded*: the ring is read so much that its readers should spread over more
//!   secondaries.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::PublicKey;

const PERIOD: Duration = Duration::from_secs(1);
const READS_A_PERIOD: u32 = 16;
/// A secondary is crowded above this many small reads of one ring in a period. That is a small part of what one
/// core can serve.
const CROWDED: u64 = 4000;
/// Sending this much content counts as one more read.
const BYTES_A_READ: u64 = 32 * 1024;
/// One in this many of the excess reads gets a report of crowding. A busy client then hears at once, at little
/// cost.
const ADVICE_SPACING: u64 = 16;
/// How long a ring is still followed after its demand has ended.
const LINGER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Demand {
    period_ends: Instant,
    reads: u32,
    /// This period's work, counted in small reads.
    work: u64,
    /// The first user who read content in this period. That user's bytes are not counted as work. Each user keeps to
    /// one secondary, so a single download cannot spread, and would only move to a cold cache.
    first_downloader: Option<PublicKey>,
    until: Instant,
}

impl Demand {
    /// Counts a read. Returns whether to tell the reader that we are crowded.
    pub fn count_read(&mut self, now: Instant, user: PublicKey, bytes: u64) -> bool {
        if now >= self.period_ends {
            (self.period_ends, self.reads, self.work) = (now + PERIOD, 0, 0);
            self.first_downloader = None;
        }
        self.reads = self.reads.saturating_add(1);
        if self.reads >= READS_A_PERIOD {
            self.insist(now);
        }
        let before = self.work;
        let is_first_downloader = bytes > 0 && *self.first_downloader.get_or_insert(user) == user;
        self.work += 1 + if is_first_downloader { 0 } else { bytes / BYTES_A_READ };
        self.work > CROWDED && self.work / ADVICE_SPACING > before / ADVICE_SPACING
    }

    /// Keeps the ring followed for another [`LINGER`]. A child's request does this at once, whatever the number of
    /// reads.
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

    /// How many readers are told of crowding in one second of these reads, which this many users make in turn.
    fn advised(reads: u64, bytes: u64, users: u64) -> usize {
        let mut demand = Demand::default();
        let is_advised = |nth: &u64| {
            let now = Instant(Duration::from_micros(nth * 1_000_000 / reads));
            demand.count_read(now, PublicKey([(nth % users) as u8; 32]), bytes)
        };
        (0..reads).filter(is_advised).count()
    }

    #[test]
    fn a_secondary_is_crowded_by_many_small_reads_or_by_few_large_ones() {
        assert_eq!([advised(4000, 0, 10), advised(100, 1 << 20, 10)], [0, 0]);
        assert_eq!(advised(5600, 0, 10), 100);
        assert!(advised(200, 1 << 20, 10) > 0);
    }

    #[test]
    fn one_users_download_is_not_sent_away_from_a_warm_cache() {
        assert_eq!(advised(2000, 1 << 20, 1), 0);
        assert!(advised(2000, 1 << 20, 2) > 0);
    }
}
