//! Which ranges of final blocks a member that is far behind has asked for, and which peer to ask next.
//!
//! A range is named by heights and ends in a certificate, so it can be checked without the blocks above it. Ranges are
//! therefore fetched oldest first and several at once, and each becomes final as soon as it is executed. Memory is
//! bounded by [`RANGES_AHEAD`], however far behind the member is.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Certificate, Height, ServerId, Verified};

/// The most ranges that may be outstanding, counting both those that are requested and those that have arrived and
/// are not yet final.
pub(crate) const RANGES_AHEAD: usize = 16;

/// A range is sized to hold up to this many bytes. The size doubles while ranges come promptly, and halves otherwise.
const MOST_BYTES: usize = 2 * 1024 * 1024;
const LEAST_BYTES: usize = 32 * 1024;

/// A peer with outstanding requests counts as failed once it has sent no range for this long. If all of them are that
/// slow, our own link is to blame, and they are given twice as long.
const PATIENCE: Duration = Duration::from_secs(2);

/// A replay is given up if nothing has become final for this long.
const STALLED: Duration = Duration::from_secs(30);

/// The leader counts as this many times slower than it is, since every proposal needs its link.
const LEADER_PENALTY: u32 = 4;

pub(crate) struct Ranges {
    /// The outstanding ranges, by the height just below each range's first block.
    ranges: BTreeMap<Height, Range>,
    /// The size of a block, going by the last range.
    block_bytes: usize,
    /// How much to ask for at once, and the most that the room for orphans allows.
    range_bytes: usize,
    most_bytes: usize,
    patience: Duration,
    sources: BTreeMap<ServerId, Source>,
    final_height: Height,
    /// For how long that has stood still, as of this time.
    stalled: (Duration, Instant),
}

struct Range {
    up_to: Height,
    from: ServerId,
    asked: Instant,
    /// `None` until the range has arrived.
    certificate: Option<Verified<Certificate>>,
}

#[derive(Default)]
struct Source {
    /// How long the peer's last range took to arrive, or [`PATIENCE`] after a failure.
    took: Option<Duration>,
    /// When the peer last sent a range.
    answered: Instant,
    /// A peer that has failed is not asked again until the final height has advanced.
    failure: Option<Failure>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Failure {
    /// The peer has answered, and not with the blocks.
    Denied,
    /// It may do better if it is asked again.
    Passing,
}

/// A live member that may be asked.
pub(crate) struct Peer {
    pub server: ServerId,
    pub round_trip: Duration,
    pub leads: bool,
}

impl Ranges {
    /// Begins with small ranges, since nothing is known of the link. `room` is that for the ring's orphans.
    pub fn small(now: Instant, room: usize) -> Self {
        Self {
            ranges: BTreeMap::new(),
            block_bytes: LEAST_BYTES,
            range_bytes: LEAST_BYTES,
            most_bytes: (room / RANGES_AHEAD / 2).clamp(LEAST_BYTES, MOST_BYTES),
            patience: PATIENCE,
            sources: BTreeMap::new(),
            final_height: Height(0),
            stalled: (Duration::ZERO, now),
        }
    }

    /// Begins after a full answer of this many blocks, with this many bytes.
    pub fn like(now: Instant, room: usize, blocks: usize, bytes: usize) -> Self {
        let small = Self::small(now, room);
        Self { block_bytes: bytes / blocks.max(1), range_bytes: small.most_bytes, ..small }
    }

    /// Whether a replay still has a chance. If every peer has failed and none has denied, they are all tried again.
    pub fn go_on_replaying(&mut self, now: Instant) -> bool {
        let has = |failure| self.sources.values().any(|source| source.failure == Some(failure));
        if !self.can_advance() && has(Failure::Denied) {
            return false;
        }
        if !self.can_advance() && has(Failure::Passing) {
            self.sources.values_mut().for_each(|source| source.failure = None);
            self.patience = (self.patience * 2).min(STALLED);
        }
        // A longer step is a pause of this process.
        let (stalled, last) = self.stalled;
        self.stalled = (stalled + now.since(last).min(PATIENCE), now);
        stalled < STALLED
    }

    /// Notes that we are held up ourselves.
    pub fn excuse_delay(&mut self, now: Instant) {
        self.stalled = (Duration::ZERO, now);
    }

    /// Whether the range that is next to become final has been asked for.
    pub fn can_advance(&self) -> bool {
        self.ranges.first_key_value().is_some_and(|(above, _)| *above <= self.final_height)
    }

    /// Chooses the lowest range up to `top` that has not been requested, and the peer that should answer soonest.
    /// Returns that peer, the height just below the range, and the range's last height.
    pub fn ask(&mut self, now: Instant, top: Height, peers: &[Peer]) -> Option<(ServerId, Height, Height)> {
        let (above, next) = self.first_gap().filter(|(above, _)| *above < top)?;
        let blocks = (self.range_bytes / self.block_bytes.max(1)).max(1);
        let up_to = Height(above.0 + blocks as u64).min(top).min(next);
        let from = peers.iter().filter_map(|peer| Some((self.expected_wait(peer)?, peer.server))).min()?.1;
        self.ranges.insert(above, Range { up_to, from, asked: now, certificate: None });
        Some((from, above, up_to))
    }

    /// The lowest gap between the outstanding ranges, as the height just below it and its last height. `None` if
    /// [`RANGES_AHEAD`] ranges come before the gap.
    fn first_gap(&self) -> Option<(Height, Height)> {
        let mut covered = self.final_height;
        for (&above, range) in self.ranges.iter().take(RANGES_AHEAD) {
            if above > covered {
                return Some((covered, above));
            }
            covered = covered.max(range.up_to);
        }
        (self.ranges.len() < RANGES_AHEAD).then_some((covered, Height(u64::MAX)))
    }

    /// How long this peer would take to send one more range. `None` for a peer that has failed.
    fn expected_wait(&self, peer: &Peer) -> Option<Duration> {
        let source = self.sources.get(&peer.server);
        let took = source.and_then(|source| source.took).unwrap_or(peer.round_trip);
        let owed = self.ranges.values().filter(|range| range.is_owed_by(peer.server)).count() as u32;
        let penalty = if peer.leads { LEADER_PENALTY } else { 1 };
        source.is_none_or(|source| source.failure.is_none()).then(|| took * (owed + 1) * penalty)
    }

    pub fn expects(&self, from: ServerId, above: Height) -> bool {
        self.ranges.get(&above).is_some_and(|range| range.is_owed_by(from))
    }

    /// Records the arrival of a range. It may end lower or higher than was requested, since it must end at a
    /// certificate that the peer has.
    pub fn on_arrived(
        &mut self,
        now: Instant,
        above: Height,
        certificate: Verified<Certificate>,
        bytes: usize,
    ) {
        let Some(range) = self.ranges.get_mut(&above) else { return };
        range.up_to = certificate.header.height;
        range.certificate = Some(certificate);
        self.block_bytes = bytes / (range.up_to.0 - above.0) as usize;
        let took = now.since(range.asked);
        if took < PATIENCE / 2 {
            self.range_bytes = (self.range_bytes * 2).min(self.most_bytes);
        } else if took > PATIENCE {
            self.range_bytes = (self.range_bytes / 2).max(LEAST_BYTES);
        }
        let source = self.sources.entry(range.from).or_default();
        (source.took, source.answered) = (Some(took), now);
    }

    /// Marks a peer as failed, and forgets its outstanding ranges so that they are requested from others.
    pub fn on_failed(&mut self, peer: ServerId, failure: Failure) {
        self.ranges.retain(|_, range| !range.is_owed_by(peer));
        let source = self.sources.entry(peer).or_default();
        (source.took, source.failure) = (Some(PATIENCE), Some(failure));
    }

    pub fn fail_silent_peers(&mut self, now: Instant) {
        let answered = |peer| self.sources.get(&peer).map(|source| source.answered).unwrap_or_default();
        let is_late = |range: &&Range| {
            range.certificate.is_none() && now.since(range.asked.max(answered(range.from))) > self.patience
        };
        for peer in Vec::from_iter(self.ranges.values().filter(is_late).map(|range| range.from)) {
            self.on_failed(peer, Failure::Passing);
        }
    }

    /// The certificate of the range that is next to become final, if that range has arrived.
    pub fn next_certificate(&self) -> Option<&Verified<Certificate>> {
        self.ranges.values().next().filter(|_| self.can_advance())?.certificate.as_ref()
    }

    /// Removes the range of [`Self::next_certificate`], and returns the peer that sent it.
    pub fn remove_next(&mut self) -> Option<ServerId> {
        self.ranges.pop_first().map(|(_, range)| range.from)
    }

    pub fn on_finalized(&mut self, now: Instant, height: Height) {
        if std::mem::replace(&mut self.final_height, height) < height {
            self.ranges.retain(|_, range| range.up_to > height);
            self.sources.values_mut().for_each(|source| source.failure = None);
            self.stalled = (Duration::ZERO, now);
        }
    }
}

impl Range {
    fn is_owed_by(&self, peer: ServerId) -> bool {
        self.from == peer && self.certificate.is_none()
    }
}
