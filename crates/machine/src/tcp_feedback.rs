//! The connections write the figures, and the machines read them to pace blocks and answers to reads. The figures
//! decide only when a message is sent, so a wrong figure can cost time but not safety.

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
    /// Since the figure was last taken.
    delivered_bulk_bytes: u64,
    /// The queueing delay of votes and heartbeats, which a primary sends ten times a second or more, whether or not it leads.
    queueing_of_votes: BTreeMap<ServerId, VoteDelay>,
    nearby_round_trip: Option<Duration>,
    probes: BTreeMap<ServerId, LinkProbe>,
}

/// What TCP showed at the end of the padding that opens a connection. The padding ends with a burst of 768 KiB.
#[derive(Clone, Copy, Debug)]
pub struct LinkProbe {
    /// The rate that was delivered. The link's rate is at least this, and on a narrow link it is about twice this.
    pub bytes_per_s: u64,
    pub queueing: Duration,
}

#[derive(Default)]
struct VoteDelay {
    latest: Duration,
    /// Since the figures were last taken.
    shortest: Option<Duration>,
}

impl TcpFeedback {
    pub fn record(&self, to: ServerId, queueing: Duration, newly_delivered_bytes: u64) {
        let mut figures = self.0.lock();
        figures.queueing.insert(to, queueing);
        figures.delivered_bytes += newly_delivered_bytes;
    }

    pub fn record_bulk(&self, newly_delivered_bytes: u64) {
        self.0.lock().delivered_bulk_bytes += newly_delivered_bytes;
    }

    /// The bytes of bulk that other servers have acknowledged since the last call.
    pub fn take_delivered_bulk(&self) -> u64 {
        std::mem::take(&mut self.0.lock().delivered_bulk_bytes)
    }

    pub fn record_probe(&self, to: ServerId, probe: LinkProbe) {
        self.0.lock().probes.insert(to, probe);
    }

    /// The highest rate to these servers, with the (f+1)th longest queueing delay. `None` until f+1 have been probed.
    pub fn probe(&self, servers: impl Iterator<Item = ServerId>, faults: usize) -> Option<LinkProbe> {
        let figures = self.0.lock();
        let mut probes = Vec::from_iter(servers.filter_map(|server| figures.probes.get(&server).copied()));
        probes.sort_unstable_by_key(|probe| probe.queueing);
        let bytes_per_s = probes.iter().map(|probe| probe.bytes_per_s).max()?;
        Some(LinkProbe { bytes_per_s, ..probes.into_iter().nth_back(faults)? })
    }

    /// The same over all other primaries, with the median delay.
    pub fn median_probe(&self) -> Option<LinkProbe> {
        let servers = Vec::from_iter(self.0.lock().probes.keys().copied());
        self.probe(servers.iter().copied(), servers.len() / 2)
    }

    /// The (f+1)th longest queueing delay to these servers. Neither f liars nor f distant bottlenecks can raise it.
    pub fn queueing(&self, servers: impl Iterator<Item = ServerId>, faults: usize) -> Duration {
        let figures = self.0.lock();
        let mut delays = Vec::from_iter(servers.filter_map(|server| figures.queueing.get(&server).copied()));
        delays.sort_unstable();
        delays.into_iter().nth_back(faults).unwrap_or_default()
    }

    pub fn record_votes(&self, to: ServerId, queueing: Duration) {
        let mut figures = self.0.lock();
        let delay = figures.queueing_of_votes.entry(to).or_default();
        *delay = VoteDelay {
            latest: queueing,
            shortest: Some(delay.shortest.map_or(queueing, |shortest| shortest.min(queueing))),
        };
    }

    /// The connection has closed, and its last figure must not count for ever.
    pub fn forget_votes(&self, to: ServerId) {
        self.0.lock().queueing_of_votes.remove(&to);
    }

    /// The median, over the other primaries, of the shortest delay since the last call. A queue that stands on this
    /// server's own link delays every vote to all of them. A receiver that is short of cores acknowledges only some late.
    pub fn take_queueing_of_votes(&self) -> Duration {
        let take = |delay: &mut VoteDelay| delay.shortest.take().unwrap_or(delay.latest);
        let mut delays = Vec::from_iter(self.0.lock().queueing_of_votes.values_mut().map(take));
        delays.sort_unstable();
        delays.get(delays.len() / 2).copied().unwrap_or_default()
    }

    pub fn record_nearby_download(&self, round_trip: Duration) {
        self.0.lock().nearby_round_trip = Some(round_trip);
    }

    /// The latest round trip of a download at this server's own site, if there has been one since the last call. The
    /// queue on this server's own link is no longer than that.
    pub fn take_nearby_round_trip(&self) -> Option<Duration> {
        self.0.lock().nearby_round_trip.take()
    }

    /// The bytes of proposals that all other primaries together have acknowledged since this server started.
    pub fn delivered_bytes(&self) -> u64 {
        self.0.lock().delivered_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_counts_only_if_every_vote_to_most_primaries_meets_it() {
        let (tcp, ms) = (TcpFeedback::default(), Duration::from_millis);
        for (server, delay_ms) in [(1, 2), (1, 40), (2, 900), (3, 50), (3, 3), (3, 30)] {
            tcp.record_votes(ServerId(server), ms(delay_ms));
        }
        assert_eq!([tcp.take_queueing_of_votes(), tcp.take_queueing_of_votes()], [ms(3), ms(40)]);
    }
}
