//! A histogram of how much later the shaper delivered packets than their links required.

use std::collections::BTreeMap;
use std::time::Duration;

const BUCKET_US: u64 = 100;

/// Packets by their lateness in microseconds, rounded up to a whole bucket.
#[derive(Default)]
pub struct Lateness(BTreeMap<u64, u64>);

impl Lateness {
    pub fn count(&mut self, late: Duration, packets: usize) {
        *self.0.entry((late.as_micros() as u64).next_multiple_of(BUCKET_US)).or_default() += packets as u64;
    }

    pub fn add(&mut self, other: Self) {
        other.0.into_iter().for_each(|(late_us, packets)| *self.0.entry(late_us).or_default() += packets);
    }

    pub fn packets(&self) -> u64 {
        self.0.values().sum()
    }

    /// A percentile by nearest rank. It is 0 if there were no packets.
    pub fn percentile_ms(&self, percent: u64) -> f64 {
        let (rank, mut seen) = ((self.packets() * percent).div_ceil(100), 0);
        let reached = self.0.iter().find(|(_, packets)| {
            seen += **packets;
            seen >= rank
        });
        reached.map_or(0.0, |(late_us, _)| *late_us as f64 / 1e3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_packet_of_a_burst_counts() {
        let mut lateness = Lateness::default();
        lateness.count(Duration::from_micros(30), 98);
        lateness.count(Duration::from_millis(7), 1);
        lateness.count(Duration::from_millis(40), 1);
        assert_eq!([50, 99, 100].map(|percent| lateness.percentile_ms(percent)), [0.1, 7.0, 40.0]);
    }
}
