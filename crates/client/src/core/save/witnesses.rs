//! Which members a client makes the witnesses of its updates to one ring.
//!
//! The nearest member is the quickest witness, but may be the leader's accomplice. If the leader lies, one of any f
//! other members is honest. Each witness costs a copy of the content, though, and a single late update seldom has a liar
//! behind it: a new connection is enough. So the client takes f only once a second update is late.
//!
//! Until then it changes its witness, if the first update needed its retry. A slow leader makes updates late whoever the witness
//! is, and must not drive the client from an honest one to its accomplice.
//!
//! A leader may lead several rings, and so may its accomplice. So what one ring has taught holds for all.
//!
//! A [cheap](is_cheap) update always has f, so it never waits for a retry.

use std::ops::Range;
use std::time::Duration;

use keel_machine::Instant;

use super::turns::Turns;

/// The client returns to the nearest member alone once no update has been late for this long.
const WARY_FOR: Duration = Duration::from_secs(60);

const CHEAP_BYTES: u64 = 8 * 1024;
const MANY_UPDATES: usize = 64;

/// Whether one more copy of an update costs only a few packets, where there is room for them. A client that seldom saves
/// would also pay for a connection.
pub(super) fn is_cheap(now: Instant, content_bytes: u64, turns: &Turns) -> bool {
    content_bytes <= CHEAP_BYTES
        && turns.wanted() < MANY_UPDATES
        && turns.is_answered_within(now, WARY_FOR / 20)
}

#[derive(Default)]
pub(crate) struct Witnesses {
    /// When the first of the late updates began. That update's further retries show nothing new.
    first_began: Instant,
    wary_until: Instant,
    /// Whether another update has been late since.
    was_late_again: bool,
    /// Whether the nearest witness seems to have done nothing for a late update.
    has_failed: bool,
}

impl Witnesses {
    /// An update that `began` then is late.
    pub fn on_late(&mut self, now: Instant, began: Instant) {
        if now >= self.wary_until {
            *self = Self { first_began: began, ..Self::default() };
        }
        self.was_late_again |= began != self.first_began;
        self.wary_until = now + WARY_FOR;
    }

    /// An update has its outcome, this long after its first retry. No retry brings one sooner than the `network` allows.
    pub fn on_outcome(&mut self, after_retry: Duration, network: Duration) {
        self.has_failed |= after_retry >= network;
    }

    /// Until when updates need f witnesses, if two have been late.
    pub fn needs_all_until(&self) -> Option<Instant> {
        self.was_late_again.then_some(self.wary_until)
    }

    /// The witnesses' places among the members other than the leader, nearest first.
    pub fn places(&self, now: Instant, faults: usize) -> Range<usize> {
        if now >= self.wary_until || faults <= 1 {
            0..1
        } else if self.was_late_again {
            0..faults
        } else if self.has_failed {
            1..2
        } else {
            0..1
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: Duration = Duration::from_millis(150);

    #[test]
    fn a_witness_is_kept_if_the_late_update_did_not_need_its_retry() {
        let (mut witnesses, at) = (Witnesses::default(), |ms| Instant(Duration::from_millis(ms)));
        witnesses.on_late(at(251), at(1));
        witnesses.on_outcome(NETWORK / 2, NETWORK);
        assert_eq!(witnesses.places(at(400), 2), 0..1);
    }

    #[test]
    fn one_late_spell_changes_the_witness_and_a_second_brings_in_f_of_them() {
        let (mut witnesses, at) = (Witnesses::default(), |seconds| Instant(Duration::from_secs(seconds)));
        assert_eq!(witnesses.places(at(1), 2), 0..1);
        witnesses.on_late(at(2), at(1));
        witnesses.on_late(at(3), at(1));
        witnesses.on_outcome(Duration::from_secs(1), NETWORK);
        assert_eq!([1, 2].map(|faults| witnesses.places(at(4), faults)), [0..1, 1..2]);
        witnesses.on_late(at(5), at(4));
        assert_eq!([64, 65].map(|seconds| witnesses.places(at(seconds), 2)), [0..2, 0..1]);
        witnesses.on_late(at(70), at(69));
        witnesses.on_outcome(NETWORK, NETWORK);
        assert_eq!(witnesses.places(at(71), 2), 1..2);
    }

    #[test]
    fn a_busy_client_takes_f_witnesses_as_soon_as_two_of_its_open_updates_are_late() {
        let (mut witnesses, at) = (Witnesses::default(), |ms| Instant(Duration::from_millis(ms)));
        witnesses.on_late(at(400), at(1));
        witnesses.on_late(at(401), at(2));
        assert_eq!(witnesses.places(at(402), 2), 0..2);
    }
}
