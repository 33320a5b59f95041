//! Whether a server still deserves to be asked first.
//!
//! One that misses more questions than [`Hedges`](crate::Hedges) can pay for is doubted, however many it answers
//! in between. It is then passed over but for a probe now and then, and the first that it answers ends the doubt.
//! Its record outlasts the doubt, so one that goes on dropping some is passed over at once, and for longer.

use std::time::Duration;

use crate::Instant;
use crate::flow::hedges::PRICE;

/// One slow moment fails the few questions that are in flight, and must not move a site's traffic.
const FORGIVEN: u32 = 3 * PRICE;
const WORST: u32 = 6 * PRICE;
/// Short, since the one that stands in is often a member of the ring.
const FIRST_AVOIDANCE: Duration = Duration::from_millis(50);
const LONGEST_AVOIDANCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct PeerHealth {
    /// In answers.
    debt: u32,
    doubted_since: Option<Instant>,
    /// Since it was last out of debt.
    avoidances: u32,
    avoided_until: Instant,
}

impl PeerHealth {
    pub fn is_doubted(&self) -> bool {
        self.doubted_since.is_some()
    }

    /// Whether it is doubted, or would be at its next miss.
    pub fn is_poor(&self) -> bool {
        self.is_doubted() || self.debt > FORGIVEN
    }

    pub fn is_avoided(&self, now: Instant) -> bool {
        self.is_doubted() && now < self.avoided_until
    }

    pub fn asked(&mut self, now: Instant) {
        if self.is_doubted() && !self.is_avoided(now) {
            self.avoid(now);
        }
    }

    /// It would not answer, or another server that was asked later did better.
    pub fn missed(&mut self, now: Instant) {
        self.debt = (self.debt + PRICE).min(WORST);
        if self.debt > FORGIVEN {
            self.doubt(now);
        }
    }

    /// Passes the server over whatever its record, as when it has gone silent.
    pub fn doubt(&mut self, now: Instant) {
        if !self.is_doubted() {
            self.doubted_since = Some(now);
            self.avoid(now);
        }
    }

    /// It was the first to answer a question that was `asked` of it then.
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

    /// Of 10,000 questions, one each millisecond, how many go to a server that misses one in `every`.
    fn put_to(every: u32) -> u32 {
        let (mut standing, mut put) = (PeerHealth::default(), 0);
        for now in (0..10_000).map(|ms| Instant(Duration::from_millis(ms))) {
            if !standing.is_avoided(now) {
                standing.asked(now);
                put += 1;
                if put % every == 0 { standing.missed(now) } else { standing.answered(now) }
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
