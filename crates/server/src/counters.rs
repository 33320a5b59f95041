//! What a server counts, and what of it reaches the log.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_machine::{Notice, Peer};
use keel_net::Network;
use parking_lot::Mutex;

/// Of each kind, this many are logged, and then one in ever more. So no peer can fill the disk with logs.
const ALWAYS_LOGGED: u64 = 64;

/// Clones share one count.
#[derive(Clone)]
pub struct Counters {
    counts: Arc<Mutex<BTreeMap<String, u64>>>,
    network: Arc<Network>,
}

impl Counters {
    pub(crate) fn new(network: Arc<Network>) -> Self {
        Self { counts: Arc::default(), network }
    }

    /// What has never happened is left out.
    pub fn snapshot(&self) -> BTreeMap<String, u64> {
        let mut counts = self.counts.lock().clone();
        counts.insert("bytes_sent".into(), self.network.meter().sent());
        counts.insert("save_content_bytes_sent".into(), self.network.meter().save_content_sent());
        counts.insert("bytes_received".into(), self.network.meter().received());
        counts.insert("clients".into(), self.network.clients() as u64);
        counts.insert("connections".into(), self.network.meter().connections());
        counts
    }

    /// Gives the new count.
    pub(crate) fn count(&self, name: &str) -> u64 {
        let mut counts = self.counts.lock();
        let count = counts.entry(name.to_owned()).or_default();
        *count += 1;
        *count
    }

    pub(crate) fn note(&self, notice: &Notice) {
        let worth_logging = |name: &str| {
            let count = self.count(name);
            count <= ALWAYS_LOGGED || count.is_power_of_two()
        };
        match notice {
            Notice::View { ring, epoch, view, leader } => {
                self.count("views");
                tracing::info!(%ring, %epoch, %view, %leader, "began a view");
            }
            Notice::FirstVote(ring, epoch) => tracing::info!(%ring, %epoch, "voting"),
            Notice::Misbehaved { peer: Peer::Server(server), why } if worth_logging("misbehaved") => {
                tracing::warn!(%server, "sent something invalid: {why}");
            }
            Notice::Misbehaved { peer: Peer::Client(_), why } if worth_logging("bad_requests") => {
                tracing::warn!("a client sent something invalid: {why}");
            }
            Notice::FailedChallenge(ring, server)
                if worth_logging(&format!("failed_challenges.{server}")) =>
            {
                tracing::warn!(%ring, %server, "could not show a chunk that it must keep");
            }
            Notice::Rare(ring, what) if worth_logging(&format!("rare.{what}")) => {
                tracing::info!(%ring, "{what}")
            }
            _ => {}
        }
    }
}
