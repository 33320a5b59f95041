//! How much slower this server and the network are than configured, by this server's own measurements. That much
//! delay is not held against a leader (rule L4). It has two parts:
//!
//! - Our own lag: how late our timers and our votes are. A ring can be no faster than its quorum. So when a ring is
//!   short of cores or disks, some of the members whose complaints are needed will measure that.
//! - The network's delay: how late the echoes of our heartbeats are. Heartbeats queue wherever votes do. We take
//!   the (f+1)th worst path, so neither the leader's own link nor f liars can raise the figure.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, WindowedMax};
use keel_proof::{Committee, ServerId};
use keel_wire::consensus::Echo;

/// The most delay that a leader is allowed, whatever is measured.
const MOST: Duration = Duration::from_secs(1);

/// Lateness is remembered for long enough to outlast the saves that it delayed.
type Lateness = WindowedMax<400>;

#[derive(Default)]
pub(crate) struct MeasuredDelay {
    own: Lateness,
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

    /// The clock readings for a heartbeat to this peer: our own, and the peer's last reading plus the time since it
    /// arrived. From the second, the peer can compute the round trip.
    pub fn echo_for(&self, now: Instant, to: ServerId) -> Echo {
        let wound_on = |path: &Path| path.heard.0.saturating_add(micros(now.since(path.heard.1)));
        Echo { mine: micros(now.0), yours: self.paths.get(&to).map(wound_on) }
    }

    /// Measures the round trip from a peer's heartbeat. `round_trip` is what the configuration says it should be.
    pub fn hear(&mut self, now: Instant, from: ServerId, echo: Echo, round_trip: Duration) {
        let path = self.paths.entry(from).or_default();
        path.heard = (echo.mine, now);
        if let Some(sent) = echo.yours {
            path.lateness.note(now, now.since(Instant(Duration::from_micros(sent)) + round_trip));
        }
    }

    /// What our own lag adds to a save.
    pub fn own_lag_on_a_save(&self, now: Instant) -> Duration {
        self.own.lately(now) * 2
    }

    /// What the delay may add to a save, which takes two votes and two round trips.
    pub fn on_a_save(&self, now: Instant, committee: &Committee) -> Duration {
        let heard = committee.servers().filter_map(|server| self.paths.get(&server));
        let mut paths: Vec<_> = heard.map(|path| path.lateness.lately(now)).collect();
        paths.sort_unstable();
        let network = paths.into_iter().nth_back(committee.faults()).unwrap_or_default();
        ((self.own.lately(now) + network) * 2).min(MOST)
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
