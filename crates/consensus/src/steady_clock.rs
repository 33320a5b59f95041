//! The wall clock that a member stamps and judges headers by (rule H6).
//!
//! A bad time source can put all the members' wall clocks ahead at once, but not their monotonic clocks. So a member
//! whose wall clock jumps ahead goes on for a while as if it had not. The jump may also be right, since a monotonic
//! clock stands still while its machine is suspended, and so the doubt always ends.

use std::time::Duration;

use keel_machine::{Instant, Now};
use keel_proof::Time;

/// A smaller jump is believed at once. If it is wrong, the ring later waits for that long.
const JUMP: Duration = Duration::from_secs(20);

/// The longest doubt. If all the members were suspended together, they refuse requests for this long.
const DOUBT: Duration = Duration::from_secs(120);

/// A ring whose newest header is within this much of a clock is going by that clock.
const CURRENT: Duration = Duration::from_secs(10);

pub(crate) struct SteadyClock {
    /// The last reading that was believed.
    believed: Now,
    /// When the wall clock jumped, and its latest reading, while it is in doubt.
    doubted: Option<(Instant, Now)>,
}

impl SteadyClock {
    pub fn new(now: Now) -> Self {
        Self { believed: now, doubted: None }
    }

    /// The reading to go by, given the clocks' own.
    pub fn read(&mut self, now: Now) -> Now {
        let steady = self.steady(now.instant);
        if now.time.since(steady) <= JUMP {
            *self = Self::new(now);
            return now;
        }
        self.doubted = Some((self.doubted.map_or(now.instant, |(since, _)| since), now));
        Now { time: steady, ..now }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubted.is_some()
    }

    /// Ends the doubt once it has lasted too long, or the rings no longer go by the steady time. `certified` is the
    /// time of each ring's newest certified header.
    pub fn review(&mut self, mut certified: impl Iterator<Item = Time>) {
        let Some((since, now)) = self.doubted else { return };
        let steady = self.steady(now.instant);
        let is_borne_out = certified.any(|time| time.since(steady).max(steady.since(time)) <= CURRENT);
        if !is_borne_out || now.instant.since(since) >= DOUBT {
            *self = Self::new(now);
        }
    }

    fn steady(&self, instant: Instant) -> Time {
        self.believed.time + instant.since(self.believed.instant)
    }
}
