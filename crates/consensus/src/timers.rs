//! When a server runs its rings' timers, and sends its heartbeats.
//!
//! Heartbeats fall on the wall clock's tenths of a second, as empty blocks fall on its seconds, and the timers run with
//! them. So an idle server wakes once for all three. While any ring is not settled, or a pulse is owed, the timers also run
//! in between.

use std::time::Duration;

use keel_machine::{Instant, Now};

/// The time between two heartbeats.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(100);

/// How often the timers run while a ring is not settled.
const UNSETTLED: Duration = Duration::from_millis(50);

pub(crate) struct Timers {
    last_run: Instant,
    next_heartbeat: Instant,
    /// When the heartbeats last went to every peer, those that may rest too.
    pub last_beat_for_all: Instant,
    /// Whether any ring has been found unsettled since the last run.
    pub is_unsettled: bool,
    /// When the machine was last called. `None` before its first call.
    last_call: Option<Instant>,
    /// The longest time without a call since the next heartbeat fell due.
    stall: Duration,
}

impl Timers {
    pub fn new(now: Instant) -> Self {
        Self {
            last_run: now,
            next_heartbeat: now,
            last_beat_for_all: now,
            is_unsettled: false,
            last_call: None,
            stall: Duration::ZERO,
        }
    }

    /// A loop that is merely full still calls the machine all the time. So a gap between two calls, while a heartbeat is
    /// due, is time in which the server did not run.
    pub fn on_call(&mut self, now: Instant) {
        if let Some(last) = self.last_call.replace(now) {
            self.stall = self.stall.max(now.since(last.max(self.next_heartbeat)));
        }
    }

    pub fn take_stall(&mut self) -> Duration {
        std::mem::take(&mut self.stall)
    }

    pub fn due(&self) -> Instant {
        let between = self.last_run + UNSETTLED;
        if self.is_unsettled && between + UNSETTLED / 5 < self.next_heartbeat {
            between
        } else {
            self.next_heartbeat
        }
    }

    /// Notes that the timers run now. Returns whether heartbeats are due too.
    pub fn run(&mut self, now: Now) -> bool {
        (self.last_run, self.is_unsettled) = (now.instant, false);
        let is_beat = self.next_heartbeat <= now.instant;
        if is_beat {
            // The two clocks drift, so this run may be a little before its tenth.
            let early = HEARTBEAT / 20;
            let past = Duration::from_micros((now.time + early).0 % HEARTBEAT.as_micros() as u64);
            self.next_heartbeat = now.instant + (HEARTBEAT + early - past);
        }
        is_beat
    }
}
