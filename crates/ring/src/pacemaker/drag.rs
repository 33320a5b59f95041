//! How much slower things are than the operator said, by this server's own measurements. A leader is
//! not blamed for that much.
//!
//! - Our own part: how late our timers, our execution and our votes are. A ring can be no faster than its
//!   quorum, so when it is slow for want of cores or disks, some of those whose complaints are needed know it.
//! - The network's part: how late the echoes of our pulses are. They queue wherever votes do.
//!
//! A leader has no say in the first, but by making us do real work. In the second, f members can only
//! choose among the honest ones' figures.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Worst};
use keel_proof::{Committee, ServerId};
use keel_wire::ring::Echo;

/// Whatever is measured, a leader gets no more than this.
const MOST: Duration = Duration::from_secs(1);

/// It is remembered for long enough to outlast the saves that it delayed.
type Lateness = Worst<400>;

/// A server whose own work is usually this late cannot keep up.
const STRAIN: Duration = Duration::from_millis(40);

/// An overloaded server works in fits and starts, so the verdict outlasts a good moment.
const STRAIN_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Drag {
    own: Lateness,
    usual: Duration,
    strained_until: Instant,
    paths: BTreeMap<ServerId, Path>,
}

#[derive(Default)]
struct Path {
    /// What the other's clock read in its last pulse, and when that came.
    heard: (u64, Instant),
    lateness: Lateness,
}

impl Drag {
    /// Something of our own is this late.
    pub fn lag(&mut self, now: Instant, lateness: Duration) {
        self.own.note(now, lateness);
        self.usual = (self.usual * 15 + lateness.min(STRAIN * 4)) / 16;
        if self.usual > STRAIN {
            self.strained_until = now + STRAIN_LASTS;
        }
    }

    pub fn is_strained(&self, now: Instant) -> bool {
        now < self.strained_until
    }

    pub fn echo_for(&self, now: Instant, to: ServerId) -> Echo {
        let wound_on = |path: &Path| path.heard.0.saturating_add(micros(now.since(path.heard.1)));
        Echo { mine: micros(now.0), yours: self.paths.get(&to).map(wound_on) }
    }

    /// `round_trip` is the configured one.
    pub fn hear(&mut self, now: Instant, from: ServerId, echo: Echo, round_trip: Duration) {
        let path = self.paths.entry(from).or_default();
        path.heard = (echo.mine, now);
        if let Some(sent) = echo.yours {
            path.lateness.note(now, now.since(Instant(Duration::from_micros(sent)) + round_trip));
        }
    }

    /// What it may add to a save, which takes two votes and two round trips.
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
