//! What TCP's acknowledgements show of the connections that carry this server's proposals.
//!
//! The connections write the figures, and the ring's machine reads them to pace its blocks. They decide only when a
//! block is sent, so a wrong figure costs time and nothing else.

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
    /// For each other primary, the recent round trip to that primary less the shortest.
    queueing: BTreeMap<ServerId, Duration>,
    delivered_bytes: u64,
}

impl TcpFeedback {
    pub fn record(&self, to: ServerId, queueing: Duration, newly_delivered_bytes: u64) {
        let mut figures = self.0.lock();
        figures.queueing.insert(to, queueing);
        figures.delivered_bytes += newly_delivered_bytes;
    }

    /// The f+1-th longest queueing delay to these servers. Neither f liars nor f distant bottlenecks can raise it.
    pub fn queueing(&self, servers: impl Iterator<Item = ServerId>, faults: usize) -> Duration {
        let figures = self.0.lock();
        let mut delays = Vec::from_iter(servers.filter_map(|server| figures.queueing.get(&server).copied()));
        delays.sort_unstable();
        delays.into_iter().nth_back(faults).unwrap_or_default()
    }

    /// To all other primaries together, since the server started.
    pub fn delivered_bytes(&self) -> u64 {
        self.0.lock().delivered_bytes
    }
}
