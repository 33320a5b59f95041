//! Chooses among the sources of a map's nodes by how late their answers come.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::ServerId;

/// A source whose answers take longer than this beyond its round trip is left for any that may be twice as quick.
pub const SLUGGISH: Duration = Duration::from_millis(500);

/// The last delay of each source that has been timed.
#[derive(Default)]
pub struct Delays(BTreeMap<ServerId, Duration>);

impl Delays {
    pub fn note(&mut self, source: ServerId, delay: Duration) {
        self.0.insert(source, delay);
    }

    /// The least delay of these sources. One that has not been timed has none.
    pub fn least<'a>(&self, sources: impl Iterator<Item = &'a ServerId>) -> Option<Duration> {
        sources.map(|source| self.of(source)).min()
    }

    fn of(&self, source: &ServerId) -> Duration {
        self.0.get(source).copied().unwrap_or_default()
    }

    /// The sources that no other is much quicker than. One that has not been timed counts as quick.
    pub fn quick(&self, sources: &[ServerId]) -> Vec<ServerId> {
        let most = self.least(sources.iter()).unwrap_or_default().saturating_mul(2).max(SLUGGISH);
        sources.iter().copied().filter(|source| self.of(source) <= most).collect()
    }
}
