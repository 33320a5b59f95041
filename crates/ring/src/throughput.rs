//! Whether this server is working at capacity, judged from what a leader cannot fake without doing the
//! work: the batches that are certified, and how long our own votes take to sync and sign.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;

/// The work a second that every primary is expected to manage, over all its rings. Below it, being busy
/// is no excuse for a leader, so it must be well above an ordinary peak and its bursts.
const CAPACITY: u64 = 11_000;

/// Content counts as one more update for each this many bytes.
const BYTES_PER_UPDATE: u64 = 16 * 1024;

const PERIOD: Duration = Duration::from_millis(250);

/// An overloaded server works in fits and starts, so the verdict outlasts a slow period.
const HOLD: Duration = Duration::from_secs(2);

/// Votes that usually take this much longer than the operator allowed for show a server that cannot keep up.
const STRAIN: Duration = Duration::from_millis(40);

/// At most this many of the leaders that one server follows can be liars.
const LIARS: usize = 2;

#[derive(Default)]
pub(crate) struct Throughput {
    period_start: Instant,
    work: u64,
    busy_until: Instant,
    usual_excess: Duration,
    /// When each leader was last found late.
    late: BTreeMap<ServerId, Instant>,
}

impl Throughput {
    pub fn count(&mut self, now: Instant, updates: usize, bytes: usize) {
        if now.since(self.period_start) > PERIOD {
            (self.period_start, self.work) = (now, 0);
        }
        self.work += updates as u64 + bytes as u64 / BYTES_PER_UPDATE;
        if self.work * 1000 >= CAPACITY * PERIOD.as_millis() as u64 {
            self.busy_until = now + HOLD;
        }
    }

    pub fn sealed(&mut self, now: Instant, excess: Duration) {
        self.usual_excess = (self.usual_excess * 15 + excess.min(STRAIN * 4)) / 16;
        if self.usual_excess > STRAIN {
            self.busy_until = now + HOLD;
        }
    }

    /// Notes a late leader. If more are late than can be liars, the fault is ours or the network's.
    pub fn is_alone_in_being_late(&mut self, now: Instant, leader: ServerId) -> bool {
        self.late.insert(leader, now);
        self.late.retain(|_, at| now.since(*at) <= PERIOD * 2);
        self.late.len() <= LIARS
    }

    pub fn at_capacity(&self, now: Instant) -> bool {
        now < self.busy_until
    }
}
