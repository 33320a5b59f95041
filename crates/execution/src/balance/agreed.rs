//! The figures that the catalog takes to be true, given one report from each of 2f+1 or more members, of whom f may
//! lie.

use keel_proof::balance::{Load, Observation, median};
use keel_proof::{Committee, ServerId};

pub(super) struct Agreed<'a> {
    reports: Vec<&'a Observation>,
    faults: usize,
}

impl<'a> Agreed<'a> {
    /// `None` with too few reports.
    pub fn of(catalog: &Committee, reports: Vec<&'a Observation>) -> Option<Self> {
        (reports.len() >= catalog.quorum()).then(|| Self { reports, faults: catalog.faults() })
    }

    /// The median of the ring's reported loads. `None` unless 2f+1 members have measured the ring in this epoch.
    pub fn load(&self, ring: &Committee) -> Option<Load> {
        let measurements = self.reports.iter().filter_map(|report| report.rings.get(&ring.ring));
        let loads = Vec::from_iter(
            measurements
                .filter(|measurement| measurement.epoch == ring.epoch)
                .map(|measurement| measurement.load),
        );
        let updates_per_s = median(loads.iter().map(|load| load.updates_per_s))?;
        let bytes = median(loads.iter().map(|load| load.bytes))?;
        (loads.len() > 2 * self.faults).then_some(Load { updates_per_s, bytes })
    }

    /// The median of the server's reported free space. A report without the server counts as 0.
    pub fn free_bytes(&self, server: ServerId) -> u64 {
        let reported = self.reports.iter().map(|report| report.free_bytes.get(&server).copied().unwrap_or(0));
        median(reported).unwrap_or(0)
    }

    /// Whether 2f+1 members say that the server is silent. If f+1 were enough, the liars would need only one honest
    /// member with a broken link.
    pub fn is_silent(&self, server: ServerId) -> bool {
        self.reports.iter().filter(|report| report.silent.contains(&server)).count() > 2 * self.faults
    }

    /// Whether f+1 members, and so an honest member, say that the epoch chains of this server's rings are too long.
    pub fn has_long_history(&self, server: ServerId) -> bool {
        self.reports.iter().filter(|report| report.long_histories.contains(&server)).count() > self.faults
    }

    /// Whether f+1 members, and so an honest member, say that the server is not silent.
    pub fn is_heard(&self, server: ServerId) -> bool {
        self.reports.iter().filter(|report| !report.silent.contains(&server)).count() > self.faults
    }
}
