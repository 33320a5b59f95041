//! The room that one sender's connections have in one ring's pool. While it is full they are not read (rule L10).
//! A *sender* is the [group](keel_machine::admission::Account::group) of accounts that a connection is charged to.
//!
//! A client that keeps to the rate does not fill it. Whatever else is sent waits in the sender's own sockets, where it costs
//! us nothing. So nobody need be found guilty of ignoring the rate.

use std::time::Duration;

use keel_execution::ENTRY_WEIGHT;
use keel_machine::Instant;
use keel_machine::flow::Rate;

use super::TARGET;

/// The room of connections that have had nothing certified. It is more than a leader's first window, and grows as fast.
const FIRST: f64 = 512.0 * ENTRY_WEIGHT as f64;

/// The least to which it shrinks.
const LEAST: f64 = 32.0 * ENTRY_WEIGHT as f64;

/// By how many seconds a full room may make the bystanders later than usual.
const TOLERATED_S: f64 = 0.025;

#[derive(Default)]
pub(super) struct Room {
    settled: Rate,
    /// A lower size, since bystanders were late while it was full.
    shrunk: Option<f64>,
    /// If it has been found full since the last look: whether it held most of the pool.
    was_full: Option<bool>,
    last_full: Option<Instant>,
}

impl Room {
    pub fn on_settled(&mut self, now: Instant, weight: usize) {
        self.settled.add(now, weight);
    }

    /// Whether it takes another update, now that the pool holds `held` of these connections and `rest` of others.
    pub fn is_open(&mut self, now: Instant, on_time: Duration, held: usize, rest: usize) -> bool {
        let size = self.shrunk.map_or_else(|| self.whole(now, on_time), |shrunk| shrunk.max(rest as f64));
        let is_full = held as f64 >= size;
        if is_full {
            (self.was_full, self.last_full) = (Some(held > rest), Some(now));
        }
        !is_full
    }

    fn whole(&self, now: Instant, on_time: Duration) -> f64 {
        FIRST + self.settled.per_second(now) * (on_time + 4 * TARGET).as_secs_f64()
    }

    /// Whether its updates wait for each other, and so are no bystanders.
    pub fn is_crowded(&self) -> bool {
        self.shrunk.is_some() || self.was_full.is_some()
    }

    /// Whether it has lately been full at its whole size. The pool then shows enough of a backlog, and the stamps only
    /// show the rest of the same one.
    pub fn has_spilled(&self, now: Instant) -> bool {
        self.shrunk.is_none() && self.last_full.is_some_and(|at| now.since(at) < 4 * TARGET)
    }

    pub fn can_shrink(&self) -> bool {
        self.shrunk.map_or(self.was_full.is_some(), |size| size > LEAST)
    }

    /// Connections that hold most of a pool get only what they can have without making the bystanders late.
    pub fn adjust(&mut self, now: Instant, passed: Duration, on_time: Duration, bystanders_late_s: f64) {
        let headroom = (TOLERATED_S / bystanders_late_s.max(TOLERATED_S / 2.0)).max(0.25);
        let factor = match self.was_full.take() {
            Some(true) if headroom < 1.0 => headroom,
            Some(_) => headroom.max(1.0).powf(0.25),
            None => 2.0,
        };
        let whole = self.whole(now, on_time);
        let size = self.shrunk.unwrap_or(whole) * factor.powf(passed.div_duration_f64(TARGET).min(1.0));
        self.shrunk = Some(size.max(LEAST)).filter(|size| *size < whole);
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        !self.is_crowded() && self.settled.per_second(now) < ENTRY_WEIGHT as f64
    }
}

/// How the updates fare whose senders have room, in all rings. The times are in seconds beyond each ring's usual one.
#[derive(Default)]
pub(super) struct Bystanders {
    /// The sum and the number of the times since the last look.
    fresh: (f64, u32),
    lately: f64,
    /// The part that no smaller room has mended.
    excused: f64,
}

impl Bystanders {
    pub fn on_settled(&mut self, held_for: Duration, usual: Duration) {
        self.fresh = (self.fresh.0 + held_for.as_secs_f64() - usual.as_secs_f64(), self.fresh.1 + 1);
    }

    /// Returns how late they are.
    pub fn look(&mut self, passed: Duration, can_be_mended: bool) -> f64 {
        let (sum, count) = std::mem::take(&mut self.fresh);
        self.lately += match count {
            0 => (self.excused - self.lately) * passed.div_duration_f64(TARGET * 4).min(1.0),
            _ => (sum / f64::from(count) - self.lately) / 2.0,
        };
        let (late, seconds) = (self.lately - self.excused, passed.as_secs_f64().min(1.0));
        let most_rise = if can_be_mended { 0.0 } else { seconds * TOLERATED_S };
        self.excused += (late * seconds).min(most_rise);
        late
    }
}
