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

/// A peer's range is asked of another once it has sent none for this long, or for twice as long as its last one took. If
/// all peers are that slow, they are given twice as long. An answer is taken however late it comes.
const PATIENCE: Duration = Duration::from_secs(2);

/// A replay is given up once it has waited this long for its peers, and none has sent a range.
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
    /// For how long we have waited in vain, as of this time.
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
    /// How long the peer's last range took to arrive, and at least [`PATIENCE`] after a failure.
    took: Option<Duration>,
    /// When the peer last sent a range, and for how long it had been silent by then.
    answered: Option<(Instant, Duration)>,
    /// The ranges that we no longer expect of the peer, though it may still be reading them, and when each was asked for.
    written_off: BTreeMap<Height, Instant>,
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

    /// Whether a replay still has a chance. Once every peer has failed, those that were only slow are tried again, unless the
    /// others have denied, and they are at most `faults` that have never sent a range.
    pub fn go_on_replaying(&mut self, now: Instant, faults: usize) -> bool {
        if !self.can_advance() {
            let is_denied = self.sources.values().any(|source| source.failure == Some(Failure::Denied));
            let slow =
                Vec::from_iter(self.sources.values_mut().filter(|it| it.failure == Some(Failure::Passing)));
            if is_denied && slow.len() <= faults && slow.iter().all(|source| source.answered.is_none()) {
                return false;
            }
            if !slow.is_empty() {
                self.patience = (self.patience * 2).min(STALLED);
            }
            slow.into_iter().for_each(|source| source.failure = None);
        }
        let (stalled, last) = self.stalled;
        let is_executing = self.next_certificate().is_some();
        // A longer step is a pause of this process.
        let waited = if is_executing { Duration::ZERO } else { now.since(last).min(PATIENCE) };
        self.stalled = (stalled + waited, now);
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

    /// Whether this peer was asked for that range, and has not answered.
    pub fn expects(&self, from: ServerId, above: Height) -> bool {
        self.ranges.get(&above).is_some_and(|range| range.is_owed_by(from))
            || self.sources.get(&from).is_some_and(|source| source.written_off.contains_key(&above))
    }

    /// Records the arrival of a range, and returns whether it is still needed. It may end lower or higher than was
    /// requested, since it must end at a certificate that the peer has.
    pub fn on_arrived(
        &mut self,
        now: Instant,
        (from, above): (ServerId, Height),
        certificate: Verified<Certificate>,
        bytes: usize,
    ) -> bool {
        let is_awaited = self.write_off(above);
        let is_needed = is_awaited || self.first_gap().is_some_and(|(covered, _)| covered == above);
        let source = self.sources.entry(from).or_default();
        let asked = source.written_off.remove(&above).unwrap_or(now);
        let took = now.since(asked);
        source.took = Some(took);
        source.answered = Some((now, now.since(source.silent_since(asked))));
        if took < PATIENCE / 2 {
            self.range_bytes = (self.range_bytes * 2).min(self.most_bytes);
        } else if took > PATIENCE {
            self.range_bytes = (self.range_bytes / 2).max(LEAST_BYTES);
        }
        // The next range counts once it is final. A liar could send it with a bad block again and again.
        if above != self.final_height {
            self.excuse_delay(now);
        }
        if !is_needed {
            return false;
        }
        let up_to = certificate.header.height;
        self.block_bytes = bytes / (up_to.0 - above.0) as usize;
        self.ranges.insert(above, Range { up_to, from, asked, certificate: Some(certificate) });
        true
    }

    /// Stops waiting for a range from the peer that owes it. Returns whether any did.
    fn write_off(&mut self, above: Height) -> bool {
        let owed = self.ranges.extract_if(above..=above, |_, range| range.certificate.is_none()).next();
        let Some((_, range)) = owed else { return false };
        let written_off = &mut self.sources.entry(range.from).or_default().written_off;
        written_off.entry(above).or_insert(range.asked);
        if written_off.len() > 2 * RANGES_AHEAD {
            written_off.pop_first();
        }
        true
    }

    /// Marks a peer as failed, so that its outstanding ranges are requested from others.
    pub fn on_failed(&mut self, peer: ServerId, failure: Failure) {
        let owed = self.ranges.iter().filter(|(_, range)| range.is_owed_by(peer));
        for above in Vec::from_iter(owed.map(|(above, _)| *above)) {
            self.write_off(above);
        }
        self.sources.entry(peer).or_default().fail(failure);
    }

    /// Has the lowest range asked of another peer, if its own is late. The rest wait their turn, since slow disks would only
    /// be slower for reading each range twice.
    pub fn fail_silent_peers(&mut self, now: Instant) {
        let Some((&above, &Range { from, asked, certificate: None, .. })) = self.ranges.first_key_value()
        else {
            return;
        };
        let source = self.sources.entry(from).or_default();
        let pace = source.answered.map_or(Duration::ZERO, |(_, silence)| silence);
        if now.since(source.silent_since(asked)) > self.patience.max(pace * 2).min(STALLED) {
            source.fail(Failure::Passing);
            self.write_off(above);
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

impl Source {
    fn fail(&mut self, failure: Failure) {
        if failure == Failure::Denied {
            self.written_off.clear();
        }
        self.took = self.took.max(Some(PATIENCE));
        self.failure = Some(failure);
    }

    /// Since when the peer has owed us a range that was asked for then, and has sent no other.
    fn silent_since(&self, asked: Instant) -> Instant {
        self.answered.map_or(asked, |(at, _)| at.max(asked))
    }
}

impl Range {
    fn is_owed_by(&self, peer: ServerId) -> bool {
        self.from == peer && self.certificate.is_none()
    }
}
