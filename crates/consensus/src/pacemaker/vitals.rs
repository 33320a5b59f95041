//! What this server knows of the other primaries' processes, whatever the ring: when each was last heard, and how late it
//! says that it wakes. [`super::silence`] and [`super::health`] draw the conclusions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;
use keel_wire::consensus::Pulse;

/// A wait for a core that is shorter than this costs less than a leader far from home would.
const LEAST_STALL: Duration = Duration::from_millis(20);

/// One stall counts for no more than this, so that it takes several to make a server ail.
const MOST_STALL: Duration = Duration::from_millis(110);

/// Lateness is averaged over about this many heartbeats.
const BEATS: u32 = 50;

/// What is handled this soon after a connection has closed was sent before that.
const LAST_WORDS: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Vitals {
    /// How late we wake for our heartbeats, on average.
    lateness: Duration,
    /// The same, without the stalls that an overload explains.
    unexplained: Duration,
    /// The servers that we have promised a pulse between two heartbeats.
    pub pulsed: BTreeSet<ServerId>,
    /// Whether we have told our readers to go elsewhere.
    pub sends_readers_away: bool,
    others: BTreeMap<ServerId, Signs>,
}

/// One server's signs of life.
#[derive(Clone, Copy, Default)]
pub(super) struct Signs {
    /// When any message last came.
    pub heard: Instant,
    /// When its connection closed, unless it has been heard since.
    pub closed: Option<Instant>,
    /// Whether it has promised us a pulse between two heartbeats.
    pub is_quick: bool,
    pub lateness: Duration,
}

impl Vitals {
    /// Records that this server did not run for this long, when a heartbeat was due.
    pub fn on_own_beat(&mut self, stall: Duration, is_explained: bool) {
        let stall = if stall < LEAST_STALL { Duration::ZERO } else { stall.min(MOST_STALL) };
        self.lateness = (self.lateness * (BEATS - 1) + stall) / BEATS;
        self.unexplained = (self.unexplained * (BEATS - 1) + stall * u32::from(!is_explained)) / BEATS;
    }

    pub fn on_message(&mut self, now: Instant, from: ServerId) {
        let signs = self.others.entry(from).or_default();
        if signs.closed.is_none_or(|closed| now.since(closed) > LAST_WORDS) {
            (signs.heard, signs.closed) = (now, None);
        }
    }

    pub fn on_pulse(&mut self, from: ServerId, pulse: Pulse) {
        let signs = self.others.entry(from).or_default();
        signs.is_quick = pulse.is_quick;
        signs.lateness = Duration::from_micros(pulse.lateness_us.into());
    }

    pub fn on_closed(&mut self, now: Instant, server: ServerId) {
        self.others.entry(server).or_default().closed = Some(now);
    }

    pub fn own_lateness(&self) -> Duration {
        self.lateness
    }

    pub(super) fn unexplained_lateness(&self) -> Duration {
        self.unexplained
    }

    pub(super) fn of(&self, server: ServerId) -> Signs {
        self.others.get(&server).copied().unwrap_or_default()
    }
}
