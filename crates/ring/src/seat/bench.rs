//! Deposed leaders sit out, for a period that doubles each time.
//!
//! This is each member's own opinion, and only steers which view it asks for. So members need not
//! agree on it, and it outlives the epoch.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;

/// For a leader that was down or resigned. It must show itself fit again in any case.
const ABSENT: Duration = Duration::from_secs(3);

/// For a leader that was there and did not serve. Each try that it gets costs a few slow saves.
const NEGLIGENT: Duration = Duration::from_secs(55);

const LONGEST: Duration = Duration::from_secs(24 * 3600);

/// A clean record for this many times its last period starts the doubling afresh.
const FORGIVEN_AFTER: u32 = 8;

#[derive(Clone, Default)]
pub(super) struct Bench(BTreeMap<ServerId, Benched>);

#[derive(Clone)]
struct Benched {
    until: Instant,
    period: Duration,
}

impl Bench {
    pub fn depose(&mut self, now: Instant, server: ServerId, absent: bool) {
        let last = self.0.get(&server).filter(|last| now.since(last.until) < last.period * FORGIVEN_AFTER);
        let doubled = last.map_or(Duration::ZERO, |last| last.period * 2);
        let period = doubled.clamp(if absent { ABSENT } else { NEGLIGENT }, LONGEST);
        self.0.insert(server, Benched { until: now + period, period });
    }

    pub fn holds(&self, now: Instant, server: ServerId) -> bool {
        self.0.get(&server).is_some_and(|benched| now < benched.until)
    }
}
