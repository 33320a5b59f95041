//! The connections write the figures, and the consensus part reads them to pace its blocks. The figures decide only
//! when a block is sent, so a wrong figure can cost time but not safety.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_proof::ServerId;
use parking_lot::Mutex;

/// Clones share the figures.
#[derive(Clone, Default)]
pub struct TcpFeedback(Arc<Mutex<Figures>>);

#[derive(Default)]
struct Figures {
    /// For each other primary, the queueing delay: the recent round trip minus the shortest round trip.
    queueing: BTreeMap<ServerId, Duration>,
    delivered_bytes: u64,
}

impl TcpFeedback {
    pub fn record(&self, to: ServerId, queueing: Duration, newly_delivered_bytes: u64) {
        let mut figures = self.0.lock();
        figures.queueing.insert(to, queueing);
        figures.delivered_bytes += newly_delivered_bytes;
    }

    /// The (f+1)th longest queueing delay to these servers. Neither f liars nor f distant bottlenecks can raise it.
    pub fn queueing(&self, servers: impl Iterator<Item = ServerId>, faults: usize) -> Duration {
        let figures = self.0.lock();
        let mut delays = Vec::from_iter(servers.filter_map(|server| figures.queueing.get(&server).copied()));
        delays.sort_unstable();
        delays.into_iter().nth_back(faults).unwrap_or_default()
    }

    /// The bytes that all other primaries together have acknowledged since this server started.
    pub fn delivered_bytes(&self) -> u64 {
        self.0.lock().delivered_bytes
    }
}
