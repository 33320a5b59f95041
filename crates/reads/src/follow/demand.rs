//! Counts a ring's reads at this server, to decide two things.
//!
//! - What to ask of a parent. Any read makes a secondary follow the ring's headers promptly, and many make it replay the
//!   blocks. That is how a hot ring spreads to more secondaries, and how one drops a ring that it is no longer asked for.
//! - Whether this server is *crowded*: the ring is read so much that its readers should spread over more
//!   secondaries.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::PublicKey;
use keel_wire::reads::{Pace, Share, Wish};

use crate::crowd::Crowd;

/// A ring is replayed from this many reads a period. Otherwise most reads would fetch the map's upper nodes again.
const READS_A_PERIOD: u32 = 16;
/// A secondary is crowded above this many small reads of one ring in a period. That is a small part of what one
/// core can serve.
const CROWDED: u64 = 4000;
/// The same for all of a server's rings together. Only a ring with this share of those reads is then spread.
const SERVER_CROWDED: u64 = 2 * CROWDED;
const SPREAD_ONE_IN: u64 = 16;
/// Sending this much content counts as one more read.
const BYTES_A_READ: u64 = 32 * 1024;
/// One in this many of the excess reads gets a report of crowding. A busy client then hears at once, at little
/// cost.
const ADVICE_SPACING: u64 = 16;
/// How long a ring is still followed after its demand has ended.
const LINGER: Duration = Duration::from_secs(30);
/// The same for the prompt pace. The child of an idle ring asks more often than this.
const PROMPT_LINGER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Demand {
    period_ends: Instant,
    reads: u32,
    /// This period's work, counted in small reads.
    work: u64,
    /// The first user who read content in this period. That user's bytes are not counted as work. Each user keeps to
    /// one secondary, so a single download cannot spread, and would only move to a cold cache.
    first_downloader: Option<PublicKey>,
    /// Until when the ring is followed, followed promptly, and replayed.
    until: Instant,
    prompt_until: Instant,
    blocks_until: Instant,
}

impl Demand {
    /// Counts a read. Returns whether to tell the reader that we are crowded.
    pub fn count_read(&mut self, now: Instant, crowd: &mut Crowd, user: PublicKey, bytes: u64) -> bool {
        crowd.advance(now);
        if now >= self.period_ends {
            (self.period_ends, self.reads, self.work) = (crowd.period_ends, 0, 0);
            self.first_downloader = None;
        }
        self.reads = self.reads.saturating_add(1);
        let share = if self.reads >= READS_A_PERIOD { Share::Blocks } else { Share::Headers };
        self.insist(now, Wish { share, pace: Pace::Prompt });
        let before = self.work;
        let is_first_downloader = bytes > 0 && *self.first_downloader.get_or_insert(user) == user;
        self.work += 1 + if is_first_downloader { 0 } else { bytes / BYTES_A_READ };
        crowd.work += self.work - before;
        let is_crowded =
            self.work > CROWDED || crowd.work > SERVER_CROWDED && self.work > crowd.work / SPREAD_ONE_IN;
        is_crowded && self.work / ADVICE_SPACING > before / ADVICE_SPACING
    }

    /// Keeps the ring followed for another [`LINGER`], at least as a reader or a child needs it.
    pub fn insist(&mut self, now: Instant, wish: Wish) {
        self.until = now + LINGER;
        if wish.pace == Pace::Prompt {
            self.prompt_until = now + PROMPT_LINGER;
        }
        if wish.share == Share::Blocks {
            self.blocks_until = self.until;
        }
    }

    pub fn wish(&self, now: Instant) -> Wish {
        Wish {
            share: if now < self.blocks_until { Share::Blocks } else { Share::Headers },
            pace: if now < self.prompt_until { Pace::Prompt } else { Pace::Slow },
        }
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
        let (mut demand, mut crowd) = <(Demand, Crowd)>::default();
        let is_advised = |nth: &u64| {
            let now = Instant(Duration::from_micros(nth * 1_000_000 / reads));
            demand.count_read(now, &mut crowd, PublicKey([(nth % users) as u8; 32]), bytes)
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
    fn several_busy_rings_crowd_a_server_together_and_a_quiet_one_stays() {
        let (mut demands, mut crowd) = <([Demand; 4], Crowd)>::default();
        let mut advised = [false; 4];
        for nth in 0..10_000 {
            let ring = if nth % 100 == 0 { 3 } else { nth % 3 };
            advised[ring] |= demands[ring].count_read(Instant::default(), &mut crowd, PublicKey([0; 32]), 0);
        }
        assert_eq!(advised, [true, true, true, false]);
    }

    #[test]
    fn one_users_download_is_not_sent_away_from_a_warm_cache() {
        assert_eq!(advised(2000, 1 << 20, 1), 0);
        assert!(advised(2000, 1 << 20, 2) > 0);
    }
}
