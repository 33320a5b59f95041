//! A ring whose leader sat on a save until the other members were told.
//!
//! Such a save costs the network twice over, so it must stay among the slowest 1%. Suspicion that lapses with
//! time is not enough: a client that seldom saves would be caught out again and again. So the ring's saves go to
//! every member until many have been quick. That holds whoever leads it, since the next may be an accomplice.

use std::time::Duration;

use keel_machine::Instant;

use super::lateness::follow;

const QUICK_SAVES: u32 = 200;

/// None counts before this, or a busy client would be done while the leader was still lying low.
const LEAST_TIME: Duration = Duration::from_secs(5);

/// Roomy, because showing every save to every member is itself a load.
const QUICK: Duration = Duration::from_millis(100);

pub(crate) struct Probation {
    since: Instant,
    sat_on: Duration,
    usual: Duration,
    quick_saves: u32,
}

impl Probation {
    /// Each of these durations is a save's excess.
    pub fn after(now: Instant, sat_on: Duration) -> Self {
        Self { since: now, sat_on, usual: Duration::ZERO, quick_saves: 0 }
    }

    /// Returns whether it is over. It also is if telling the others turns out not to help, as with a slow
    /// signer, or if honest leaders are as late: `shared` is the delay that f+1 of them have shown.
    pub fn is_served_by(&mut self, now: Instant, excess: Duration, shared: Duration) -> bool {
        self.usual = follow(self.usual, excess);
        self.quick_saves += u32::from(excess <= shared.max(QUICK) && now.since(self.since) >= LEAST_TIME);
        self.quick_saves >= QUICK_SAVES || self.usual > self.sat_on * 2 / 3 || shared > self.sat_on / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many saves with this excess it takes, if a thousand are enough.
    fn served_after(excess_ms: u64, shared_ms: u64) -> Option<u32> {
        let [sat_on, excess, shared] = [600, excess_ms, shared_ms].map(Duration::from_millis);
        let mut probation = Probation::after(Instant::default(), sat_on);
        (1..1000).find(|_| probation.is_served_by(Instant(LEAST_TIME), excess, shared))
    }

    #[test]
    fn only_quick_saves_count() {
        assert_eq!(served_after(10, 0), Some(QUICK_SAVES));
        assert_eq!(served_after(150, 0), None);
    }

    #[test]
    fn a_delay_that_is_not_the_leaders_doing_soon_ends_it() {
        assert!(served_after(600, 0).is_some_and(|saves| saves < 30));
        assert_eq!(served_after(10, 400), Some(1));
    }
}
