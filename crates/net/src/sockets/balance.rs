//! Moves connections for batches off a loop that is full, and back once it has room for them.
//!
//! A side thread then does their system calls, TLS and decoding, at the price of waking another thread for each pass. That
//! pays only if a core is to spare. So a thread counts as full by the processor time that it gets, and later if it often waits
//! for a core. Connections for votes never move.

use std::cmp::Reverse;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use keel_wire::Lane;
use mio::unix::SourceFd;
use rustix::time::{ClockId, clock_gettime};

use super::threads::Duty;
use super::{Id, Sockets};

/// A loop that uses more of a core than this gives connections away, until they amount to [`MOVED_AT_ONCE`].
const FULL: f64 = 0.6;
const MOVED_AT_ONCE: f64 = 0.15;

/// The same for a loop that waits for a core for more than [`CROWDED`] of its time.
const FULL_IF_CROWDED: f64 = 0.9;
const CROWDED: f64 = 0.1;

/// A helper gives all its connections back if it and the loop together use less of a core than this.
const ROOMY: f64 = 0.55;

/// The start of the period over which a thread's load is being measured.
pub(super) struct Period {
    began: Instant,
    processor_time: Duration,
    waited: Duration,
}

impl Period {
    pub fn beginning(now: Instant) -> Self {
        Self {
            began: now,
            waited: time_waited().unwrap_or_default(),
            processor_time: clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
        }
    }

    /// A helper's period is long, so that a pause in the load moves nothing.
    pub fn end(&self, duty: Duty) -> Instant {
        self.began + if duty == Duty::Helper { Duration::from_secs(2) } else { Duration::from_millis(250) }
    }
}

/// How long this thread has waited for a core in all its life, as Linux tells it.
fn time_waited() -> Option<Duration> {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    counts.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

impl Sockets {
    pub(super) fn balance(&mut self, now: Instant) {
        if self.duty == Duty::Bulk || now < self.period.end(self.duty) {
            return;
        }
        let last = std::mem::replace(&mut self.period, Period::beginning(now));
        let share = |time: Duration| time.div_duration_f64(now - last.began);
        let load = share(self.period.processor_time.saturating_sub(last.processor_time));
        let used = std::mem::take(&mut self.used);
        let is_crowded = share(self.period.waited.saturating_sub(last.waited)) > CROWDED;
        self.is_full = load > if is_crowded { FULL_IF_CROWDED } else { FULL };
        let Some(threads) = self.threads.upgrade() else { return };
        if self.duty == Duty::Loop {
            *threads.load_of_loop.lock() = load;
        }
        match self.duty {
            Duty::Loop if self.is_full => {
                let movable = used.into_iter().filter(|(id, _)| self.is_movable(*id));
                let chosen = heaviest(movable.map(|(id, time)| (id, share(time))).collect());
                self.give_away(chosen, Duty::Helper);
            }
            Duty::Helper if load + *threads.load_of_loop.lock() < ROOMY => {
                let all = self.slots.keys().copied().filter(|id| self.is_movable(*id)).collect();
                self.give_away(all, Duty::Loop);
            }
            _ => {}
        }
    }

    fn is_movable(&self, id: Id) -> bool {
        self.slots
            .get(&id)
            .is_some_and(|slot| slot.connection.terms.lane == Lane::Batches && slot.held.is_none())
    }

    fn give_away(&mut self, ids: Vec<Id>, to: Duty) {
        let Some(threads) = self.threads.upgrade() else { return };
        let mut connections = Vec::new();
        for slot in Vec::from_iter(ids.into_iter().filter_map(|id| self.remove(id))) {
            match self.poll.registry().deregister(&mut SourceFd(&slot.connection.socket.as_raw_fd())) {
                Ok(()) => connections.push(slot.connection),
                Err(error) => slot.connection.end(error.into()),
            }
        }
        if !connections.is_empty() {
            threads.pass_on(connections, to);
        }
    }

    #[cfg(test)]
    pub(crate) fn give_all_away(&mut self) -> usize {
        let all = Vec::from_iter(self.slots.keys().copied().filter(|id| self.is_movable(*id)));
        let count = all.len();
        self.give_away(all, Duty::Helper);
        count
    }
}

/// The connections with the largest shares of the time, which together have [`MOVED_AT_ONCE`].
fn heaviest(mut shares: Vec<(Id, f64)>) -> Vec<Id> {
    shares.sort_unstable_by_key(|(_, share)| Reverse(share.to_bits()));
    let mut moved = 0.0;
    let is_needed = |(_, share): &(Id, f64)| {
        moved += share;
        moved - share < MOVED_AT_ONCE
    };
    shares.into_iter().take_while(is_needed).map(|(id, _)| id).collect()
}
