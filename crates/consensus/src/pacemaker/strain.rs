//! Whether the members are overloaded (rule L10). That takes our own measurement, and the word of f+1 others. So no
//! leader's word, and no f liars' word, is enough.
//!
//! The [measured delay](super::delay) covers a hiccup. In an overload it is too little: saves then wait in many queues,
//! one after another, and for longer than a measurement is remembered. Every leader would miss its deadlines, and each
//! change of view would add to the load. So the allowance grows for as long as the delay stays high.

use std::time::Duration;

use keel_machine::Instant;

/// A measured delay of this much on a save is an overload. Leaders fill their windows up to this delay and no further.
const OVERLOADED_AT: Duration = super::MOST_DELAY_TO_FILL;

/// The most strain, which is also the most that it adds to a deadline.
const MOST: Duration = Duration::from_secs(4);

/// Strain fades this many times more slowly than it grows, since a backlog outlasts the delay that caused it.
const FADES: u32 = 2;

/// One measurement counts for at most this long, so that a single pause is not taken for a long overload.
const LONGEST_STEP: Duration = Duration::from_millis(250);

/// The time for which the measured delay has lately been high.
#[derive(Clone, Copy, Default)]
pub(super) struct Strain {
    level: Duration,
    as_of: Instant,
}

impl Strain {
    /// `reported` is the delay that f+1 other members report. Without theirs, the fault may be in our own link or disk.
    pub fn measure(&mut self, now: Instant, own: Duration, reported: Duration) {
        let passed = now.since(std::mem::replace(&mut self.as_of, now));
        self.level = if own >= OVERLOADED_AT && reported >= OVERLOADED_AT / 2 {
            (self.level + passed.min(LONGEST_STEP)).min(MOST)
        } else {
            self.level.saturating_sub(passed / FADES)
        };
    }

    pub fn is_overloaded(self) -> bool {
        !self.level.is_zero()
    }

    /// What to add to the deadlines of blocks and requests.
    pub fn allowance(self) -> Duration {
        self.level
    }
}
