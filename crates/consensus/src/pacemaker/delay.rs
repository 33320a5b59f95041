//! How much slower this server and the network are than configured, by this server's own measurements. That much
//! delay is not held against a leader (rule L4). It has two parts:
//!
//! - Our own lag: how late our timers and our votes are, and how long our workers and our disk's reads take. A ring can be
//!   no faster than its quorum. So when a ring is short of cores or disks, some of the members whose complaints are
//!   needed will measure that.
//! - The network's delay: how late the echoes of our heartbeats are. Heartbeats queue wherever votes do. We take
//!   the (f+1)th worst path, so neither the leader's own link nor f liars can raise the figure.
//!
//! There is no cap. Whatever an honest member measures, f liars could make the ring wait for that member anyway.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Committee, ServerId};
use keel_wire::consensus::Pulse;

/// The least time for which a lateness is remembered, which outlasts the saves that it delayed.
const MEMORY: Duration = Duration::from_millis(400);

/// The worst of the recent latenesses of something. A long delay leaves a backlog, so it is remembered up to three times as long.
#[derive(Clone, Copy, Default)]
pub(super) struct Lateness {
    period_ends: Instant,
    this: Duration,
    last: Duration,
}

impl Lateness {
    pub fn note(&mut self, now: Instant, lateness: Duration) {
        *self = self.at(now);
        self.this = self.this.max(lateness);
    }

    pub fn lately(self, now: Instant) -> Duration {
        let Self { this, last, .. } = self.at(now);
        this.max(last)
    }

    fn at(self, now: Instant) -> Self {
        let period_ends = self.period_ends + MEMORY + self.this.min(2 * MEMORY);
        if now < self.period_ends {
            self
        } else if now < period_ends {
            Self { period_ends, this: Duration::ZERO, last: self.this }
        } else {
            Self { period_ends: now + MEMORY, ..Self::default() }
        }
    }
}

/// No peak excuses a request for longer than this after it has passed.
const PEAKS_KEPT_FOR: Duration = Duration::from_secs(2);

/// The recent delays that no later one has matched, oldest and so highest first.
#[derive(Default)]
pub(super) struct Peaks(VecDeque<(Instant, Duration)>);

impl Peaks {
    pub fn note(&mut self, now: Instant, delay: Duration) {
        while self.0.pop_front_if(|(at, _)| now.since(*at) > PEAKS_KEPT_FOR).is_some() {}
        while self.0.pop_back_if(|(_, peak)| *peak <= delay).is_some() {}
        self.0.push_back((now, delay));
    }

    pub fn worst_since(&self, since: Instant) -> Duration {
        self.0.iter().find(|(at, _)| *at >= since).map_or(Duration::ZERO, |(_, peak)| *peak)
    }
}

#[derive(Default)]
pub(crate) struct MeasuredDelay {
    own: Lateness,
    /// The part of our own lag that is the disk's.
    disk: Lateness,
    /// What we measure of the round trip to each other primary.
    paths: BTreeMap<ServerId, Path>,
}

#[derive(Default)]
struct Path {
    /// What the peer's clock read in its last heartbeat, and when that heartbeat came.
    heard: (u64, Instant),
    lateness: Lateness,
}

impl MeasuredDelay {
    /// Records that one of our timers or votes was this late.
    pub fn lag(&mut self, now: Instant, lateness: Duration) {
        self.own.note(now, lateness);
    }

    /// Records that a sync is this much later than our timers are.
    pub fn disk_lag(&mut self, now: Instant, lateness: Duration) {
        self.disk.note(now, lateness);
    }

    /// The clock readings for a heartbeat to this peer: our own, and the peer's last reading plus the time since it
    /// arrived. From the second, the peer can compute the round trip.
    pub fn echo_for(&self, now: Instant, to: ServerId) -> Pulse {
        let wound_on = |path: &Path| path.heard.0.saturating_add(micros(now.since(path.heard.1)));
        Pulse { mine: micros(now.0), yours: self.paths.get(&to).map(wound_on), ..Pulse::default() }
    }

    /// Measures the round trip from a peer's heartbeat. `round_trip` is what the configuration says it should be.
    pub fn hear(&mut self, now: Instant, from: ServerId, echo: Pulse, round_trip: Duration) {
        let path = self.paths.entry(from).or_default();
        path.heard = (echo.mine, now);
        if let Some(sent) = echo.yours {
            path.lateness.note(now, now.since(Instant(Duration::from_micros(sent)) + round_trip));
        }
    }

    pub fn own_lag(&self, now: Instant) -> Duration {
        self.own.lately(now)
    }

    /// Whether our syncs alone delay a save by more than a leader may fill its window for.
    pub fn disk_is_full(&self, now: Instant) -> bool {
        self.disk.lately(now) * 2 > super::MOST_DELAY_TO_FILL
    }

    /// What the delay may add to a save, which takes two votes and two round trips.
    pub fn on_a_save(&self, now: Instant, committee: &Committee) -> Duration {
        let heard = committee.servers().filter_map(|server| self.paths.get(&server));
        let mut paths: Vec<_> = heard.map(|path| path.lateness.lately(now)).collect();
        paths.sort_unstable();
        let network = paths.into_iter().nth_back(committee.faults()).unwrap_or_default();
        (self.own.lately(now) + network) * 2
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
