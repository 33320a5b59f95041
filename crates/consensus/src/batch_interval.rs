//! How far apart a server spaces its blocks and its syncs.
//!
//! Each block, and each signature that follows a sync, is work for every member, secondary and client, however
//! little it holds. Spacing them out saves that work, and delays a save by half the spacing on average. The spacing
//! grows with the number of busy rings. So a server with one busy ring hardly waits, and a server with many keeps
//! its total rate about constant.
//!
//! That rate is too high for a small or shared machine, whose threads then queue and make its votes late. So a server
//! that lags spaces its blocks further: over all its busy rings, it has about one block in the time by which its votes
//! are usually late.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::RingId;

const PERIOD: Duration = Duration::from_millis(500);

/// A ring with this many updates in a period would fill nearly every block, and counts as one busy ring. A ring
/// with fewer counts as a fraction.
const BUSY: u32 = 100;

pub(crate) const LEAST_BLOCK_SPACING: Duration = Duration::from_millis(3);
const MOST_BLOCK_SPACING: Duration = Duration::from_millis(40);
const LEAST_SYNC_SPACING: Duration = Duration::from_millis(1);
const MOST_SYNC_SPACING: Duration = Duration::from_millis(5);

/// What each busy ring adds to the spacing, on a server that does not lag.
const BLOCK_SPACING_EACH: Duration = Duration::from_micros(1400);
const SYNC_SPACING_EACH: Duration = Duration::from_micros(600);

/// The usual lag is an average over about this many signatures, which take up to a second under load.
const AVERAGED_LAGS: u32 = 128;

#[derive(Default)]
pub(crate) struct BatchInterval {
    period_start: Instant,
    updates: BTreeMap<RingId, u32>,
    /// The number of busy rings in the last period, multiplied by [`BUSY`].
    busy_rings: u32,
    usual_lag: Duration,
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

    /// A signature came this much later than the configured times allow. The spacing of syncs explains some of that,
    /// and one long stall counts for little.
    pub fn note_lag(&mut self, lateness: Duration) {
        let lag = lateness.saturating_sub(self.sync_spacing()).min(MOST_BLOCK_SPACING);
        self.usual_lag = (self.usual_lag * (AVERAGED_LAGS - 1) + lag) / AVERAGED_LAGS;
    }

    pub fn block_spacing(&self) -> Duration {
        self.for_each_busy_ring(self.usual_lag.max(BLOCK_SPACING_EACH))
            .clamp(LEAST_BLOCK_SPACING, MOST_BLOCK_SPACING)
    }

    pub fn sync_spacing(&self) -> Duration {
        self.for_each_busy_ring(SYNC_SPACING_EACH).clamp(LEAST_SYNC_SPACING, MOST_SYNC_SPACING)
    }

    fn for_each_busy_ring(&self, time: Duration) -> Duration {
        time * self.busy_rings / BUSY
    }
}
