//! Whether a server should still be asked first.
//!
//! Each request that a server misses adds to its debt, and each that it answers pays a little back, at the rate at
//! which [`Hedges`](crate::Hedges) earns tokens. A server with too much debt is *doubted*. It is then skipped,
//! except for an occasional probe, until it answers a probe. The debt outlasts the doubt, so a server that goes on
//! dropping some requests is doubted again at once, and is skipped for longer each time.

use std::time::Duration;

use crate::Instant;
use crate::flow::hedges::TOKEN_PRICE;

/// The debt that a server may have without being doubted. One slow moment fails the few requests that are in
/// flight, and that must not move a whole site's traffic.
const TOLERATED_DEBT: u32 = 3 * TOKEN_PRICE;
/// The highest debt.
const MOST_DEBT: u32 = 6 * TOKEN_PRICE;
/// The first pause between probes. It is short because the substitute is often a member of the ring, which should
/// be spared the reads.
const FIRST_AVOIDANCE: Duration = Duration::from_millis(50);
const LONGEST_AVOIDANCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct PeerHealth {
    /// How many answers the server must give to make up for its misses.
    debt: u32,
    doubted_since: Option<Instant>,
    /// How many times the server has been skipped since it last had no debt. Each time doubles the pause.
    avoidances: u32,
    avoided_until: Instant,
}

impl PeerHealth {
    pub fn is_doubted(&self) -> bool {
        self.doubted_since.is_some()
    }

    /// Whether the server is doubted, or has enough debt to be doubted at its next miss.
    pub fn is_poor(&self) -> bool {
        self.is_doubted() || self.debt > TOLERATED_DEBT
    }

    /// Whether the server is doubted, and not yet due for a probe.
    pub fn is_avoided(&self, now: Instant) -> bool {
        self.is_doubted() && now < self.avoided_until
    }

    /// Records a request to the server. If the server is doubted, that was its probe, and the next pause begins.
    pub fn asked(&mut self, now: Instant) {
        if self.is_doubted() && !self.is_avoided(now) {
            self.avoid(now);
        }
    }

    /// Records that the server declined a request, or was beaten by a server that was asked later.
    pub fn missed(&mut self, now: Instant) {
        self.debt = (self.debt + TOKEN_PRICE).min(MOST_DEBT);
        if self.debt > TOLERATED_DEBT {
            self.doubt(now);
        }
    }

    /// Doubts the server whatever its debt, for example because it has gone silent.
    pub fn doubt(&mut self, now: Instant) {
        if !self.is_doubted() {
            self.doubted_since = Some(now);
            self.avoid(now);
        }
    }

    /// Records that the server was the first to answer a request, which was sent to it at `asked`.
    pub fn answered(&mut self, asked: Instant) {
        self.answered_late(asked);
        self.debt = self.debt.saturating_sub(1);
        if self.debt == 0 {
            self.avoidances = 0;
        }
    }

    /// As [`Self::answered`], but the answer was too slow to make up for a miss.
    pub fn answered_late(&mut self, asked: Instant) {
        self.doubted_since.take_if(|since| *since <= asked);
    }

    fn avoid(&mut self, now: Instant) {
        self.avoided_until = now + (FIRST_AVOIDANCE * (1 << self.avoidances.min(8))).min(LONGEST_AVOIDANCE);
        self.avoidances = self.avoidances.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 10,000 requests, one each millisecond, how many go to a server that misses one in `every`.
    fn put_to(every: u32) -> u32 {
        let (mut health, mut put) = (PeerHealth::default(), 0);
        for now in (0..10_000).map(|ms| Instant(Duration::from_millis(ms))) {
            if !health.is_avoided(now) {
                health.asked(now);
                put += 1;
                if put % every == 0 { health.missed(now) } else { health.answered(now) }
            }
        }
        put
    }

    #[test]
    fn a_server_that_drops_some_is_passed_over_like_one_that_drops_all() {
        for every in [1, 2, 10] {
            assert!(put_to(every) / every < 16, "one in {every}");
        }
    }

    #[test]
    fn a_rare_miss_costs_a_server_nothing() {
        assert_eq!(put_to(20), 10_000);
    }
}
