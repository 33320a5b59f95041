//! How far apart a server spaces its blocks and its syncs.
//!
//! Each block, and each signature that follows a sync, is work for every member, secondary and client,
//! however little it holds. Spacing them out costs a save half the spacing. So a server with one busy
//! ring hardly waits, and one with many keeps its total about constant.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::RingId;

const PERIOD: Duration = Duration::from_millis(500);

/// A ring with this many updates in a period would fill nearly every block. One with fewer counts in part.
const BUSY: u32 = 100;

pub(crate) const LEAST_BLOCK_SPACING: Duration = Duration::from_millis(3);

/// For each busy ring, and the least and the most in all.
const BLOCK_SPACING: [Duration; 3] =
    [Duration::from_micros(1400), LEAST_BLOCK_SPACING, Duration::from_millis(20)];
const SYNC_SPACING: [Duration; 3] =
    [Duration::from_micros(600), Duration::from_millis(1), Duration::from_millis(5)];

#[derive(Default)]
pub(crate) struct BatchInterval {
    period_start: Instant,
    updates: BTreeMap<RingId, u32>,
    /// In the last period, in units of one [`BUSY`]th of a ring.
    busy_rings: u32,
}

impl BatchInterval {
    pub fn count(&mut self, now: Instant, ring: RingId, updates: usize) {
        if now.since(self.period_start) > PERIOD {
            self.period_start = now;
            self.busy_rings = std::mem::take(&mut self.updates).into_values().sum();
        }
        let count = self.updates.entry(ring).or_default();
        *count = (*count + updates as u32).min(BUSY);
    }

    pub fn block_spacing(&self) -> Duration {
        self.spacing(BLOCK_SPACING)
    }

    pub fn sync_spacing(&self) -> Duration {
        self.spacing(SYNC_SPACING)
    }

    fn spacing(&self, [each, least, most]: [Duration; 3]) -> Duration {
        (each * self.busy_rings / BUSY).clamp(least, most)
    }
}
