//! How far apart a server spaces its blocks and its syncs.
//!
//! Each block, and each signature that follows a sync, is work for every member, secondary and client, however
//! little it holds. Spacing them out saves that work, and delays a save by half the spacing on average. The spacing
//! grows with the number of busy rings. So a server with one busy ring hardly waits, and a server with many keeps
//! its total rate about constant.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::RingId;

const PERIOD: Duration = Duration::from_millis(500);

/// A ring with this many updates in a period would fill nearly every block, and counts as one busy ring. A ring
/// with fewer counts as a fraction.
const BUSY: u32 = 100;

pub(crate) const LEAST_BLOCK_SPACING: Duration = Duration::from_millis(3);

/// The spacing for each busy ring, followed by the least and the most spacing.
const BLOCK_SPACING: [Duration; 3] =
    [Duration::from_micros(1400), LEAST_BLOCK_SPACING, Duration::from_millis(20)];
const SYNC_SPACING: [Duration; 3] =
    [Duration::from_micros(600), Duration::from_millis(1), Duration::from_millis(5)];

#[derive(Default)]
pub(crate) struct BatchInterval {
    period_start: Instant,
    updates: BTreeMap<RingId, u32>,
    /// The number of busy rings in the last period, multiplied by [`BUSY`].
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
