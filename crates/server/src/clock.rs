//! The clock that the machines are given: the time since the server started, and the wall clock.

use std::time::Instant;

use keel_machine::Now;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    pub origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn now(self) -> Now {
        Now { instant: self.instant(), time: keel_net::now() }
    }

    pub fn instant(self) -> keel_machine::Instant {
        keel_machine::Instant(self.origin.elapsed())
    }
}
