//! The scrub: slowly reading back every kept chunk, and then every ring's Merkle map, so that damage is repaired
//! before anyone needs the bytes.
//!
//! The chunks are read in the order in which they lie on the disk, by the store's background thread. A round may take a
//! month, so the position is stored on the disk, and the scrub resumes there after a restart.
//!
//! A leaver deletes its copy on our word, so we first read back the chunks of its ring (rule M3). That *read-back* is a
//! quicker round over only those chunks, during which the scrub waits. The same note says how far each ring has been
//! read back.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::{Action, Event, Instant, Notice, Part, PrefetchClass, RareEvent, Scrubbed, Write};
use keel_proof::content::ChunkId;
use keel_proof::state::{Bookmark, State};
use keel_proof::{Blob, Epoch, EpochChain, KeyRange, RingId, encode};

use crate::aside::Aside;
use crate::ctx::Ctx;
use crate::periods::Periods;

/// The pause after a step is at least the time for this many bytes.
const LEAST_STEP_BYTES: u64 = 16 * 1024 * 1024 / 20;
const STEP_ENTRIES: usize = 256;

/// Each node of the map takes a read of the device to itself, which costs as much as this many times its bytes in a pack.
const NODE_COST: u64 = 32;

/// The delay before the first step, so that the scrub does not compete with startup.
const AFTER_START: Duration = Duration::from_secs(5);
/// How often the position is stored.
const STORE_EVERY: Duration = Duration::from_secs(10);

pub struct Scrub {
    position: Position,
    /// The position that is stored on the disk, and when it may next be updated.
    stored: (Position, Instant),
    /// For each ring, the epoch before which all its content has been read back.
    read_back: BTreeMap<RingId, Epoch>,
    /// The rings of the read-back that is under way, and its place on the disk.
    reading: (Rings, Option<Blob>),
    /// The rings that wait for the next read-back.
    waiting: Rings,
    step: Option<Aside<Step>>,
    /// When the last step began, and when the next may.
    last_step: Instant,
    next_step: Instant,
    /// The end of the pause between two rounds.
    rests_until: Instant,
    periods: Periods,
}

/// Rings to read back, each with the epoch that its state had reached.
type Rings = BTreeMap<RingId, (Epoch, KeyRange)>;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Position {
    /// At the first chunk. Format 8 named a chunk, as it went in the order of their ids.
    Chunks(Option<ChunkId>),
    /// At this bookmark in this ring's map. If we do not hold the ring, at the start of the next ring's map.
    Map(RingId, Bookmark),
    /// At this place among the chunks, in the disk's own terms.
    Disk(Blob),
}

const START: Position = Position::Chunks(None);

/// What one step has read.
enum Step {
    Chunks(Scrubbed),
    ReadBack(Scrubbed),
    /// The bytes and the next bookmark, or `None` if a node is damaged.
    Map(RingId, Option<(usize, Option<Bookmark>)>),
}

impl Scrub {
    pub fn resuming(now: Instant, note: Option<Blob>, periods: Periods) -> Self {
        let note = note.and_then(|note| borsh::from_slice(&note).ok());
        let (position, read_back) = note.unwrap_or((START, BTreeMap::new()));
        Self {
            read_back,
            stored: (position.clone(), now + STORE_EVERY),
            position,
            reading: Default::default(),
            waiting: Rings::new(),
            step: None,
            last_step: now,
            next_step: now,
            rests_until: now + AFTER_START,
            periods,
        }
    }

    /// Returns the rings whose read-back has just ended.
    pub fn poll(&mut self, now: Instant, ctx: &mut Ctx, out: &mut Vec<Action>) -> Vec<RingId> {
        let ended = Aside::finish(&mut self.step).map(|step| self.take_in(now, step, ctx, out));
        if self.deadline().is_some_and(|at| at <= now) {
            (self.step, self.last_step) = (Some(self.begin_step(ctx, out)), now);
        }
        ended.unwrap_or_default()
    }

    fn begin_step(&mut self, ctx: &Ctx, out: &mut Vec<Action>) -> Aside<Step> {
        let class = PrefetchClass::Background;
        if self.reading.0.is_empty() {
            self.reading = (std::mem::take(&mut self.waiting), None);
        }
        if !self.reading.0.is_empty() {
            let ranges = Vec::from_iter(self.reading.0.values().map(|(_, range)| range.clone()));
            let place = self.reading.1.clone();
            return Aside::start(class, out, move |disk| Step::ReadBack(disk.scrub(place, &ranges)));
        }
        let place = match self.position.clone() {
            Position::Chunks(_) => None,
            Position::Disk(place) => Some(place),
            Position::Map(ring, from) => {
                let state = ctx.seats.get(ring).map(|snapshot| snapshot.state.clone());
                let read = move |state: State| state.read_back(&from, STEP_ENTRIES).ok();
                return Aside::start(class, out, move |_| {
                    Step::Map(ring, state.map_or(Some((0, None)), read))
                });
            }
        };
        // Reading a damaged chunk drops it from the store. So skip chunks that belong to none of our rings, which
        // we could not fetch again.
        let committees =
            ctx.seats.rings().filter_map(|ring| Some(ctx.seats.get(ring)?.epoch_chain.committee()));
        let ours = committees.filter(|committee| committee.member(ctx.seats.me).is_ok());
        let ranges = Vec::from_iter(ours.map(|committee| committee.range.clone()));
        Aside::start(class, out, move |disk| Step::Chunks(disk.scrub(place, &ranges)))
    }

    fn take_in(&mut self, now: Instant, step: Step, ctx: &mut Ctx, out: &mut Vec<Action>) -> Vec<RingId> {
        if let Step::Chunks(Scrubbed { damaged, .. }) | Step::ReadBack(Scrubbed { damaged, .. }) = &step {
            for chunk in damaged {
                let Some(ring) = ctx.seats.ring_of(chunk.project) else { continue };
                out.push(Action::Notice(Notice::Rare(ring, RareEvent::ChunkDamaged)));
                ctx.replace_damaged(now, ring, *chunk);
            }
        }
        let bytes;
        (self.position, bytes) = match step {
            Step::ReadBack(scrubbed) => return self.on_read_back(now, scrubbed, out),
            Step::Chunks(Scrubbed { next, bytes, .. }) => {
                (next.map_or(Position::Map(RingId::CATALOG, Bookmark::default()), Position::Disk), bytes)
            }
            Step::Map(ring, read) => {
                // The reads part repairs the map with a state transfer, which checks every node, so we can skip the
                // rest of this map.
                out.extend(read.is_none().then_some(Action::Tell(Part::Reads, Event::Damaged(ring))));
                let (bytes, rest) = read.unwrap_or_default();
                let later =
                    ctx.seats.rings().find(|other| *other > ring).map(|ring| (ring, Bookmark::default()));
                let next = rest.map(|rest| (ring, rest)).or(later);
                (next.map_or(START, |(ring, from)| Position::Map(ring, from)), bytes as u64 * NODE_COST)
            }
        };
        self.pace(bytes, self.periods.scrub_bytes_per_second.get());
        let finished = self.position == START;
        self.rests_until = if finished { now + self.periods.rest } else { self.next_step };
        self.next_step = now;
        if self.position != self.stored.0 && (finished || self.stored.1 <= now) {
            self.stored = (self.position.clone(), now + STORE_EVERY);
            self.store(out);
        }
        Vec::new()
    }

    fn on_read_back(&mut self, now: Instant, scrubbed: Scrubbed, out: &mut Vec<Action>) -> Vec<RingId> {
        // ⚠ A chunk that could not be read is still listed, so we must not go past it.
        if scrubbed.has_unread {
            self.next_step = now + AFTER_START;
            return Vec::new();
        }
        self.pace(scrubbed.bytes, self.periods.refill_bytes_per_second.get());
        self.reading.1 = scrubbed.next;
        if self.reading.1.is_some() {
            return Vec::new();
        }
        let rings = std::mem::take(&mut self.reading.0);
        self.read_back.extend(rings.iter().map(|(ring, (epoch, _))| (*ring, *epoch)));
        self.store(out);
        rings.into_keys().collect()
    }

    fn pace(&mut self, bytes: u64, per_second: u64) {
        let seconds = bytes.max(LEAST_STEP_BYTES) as f64 / per_second as f64;
        self.next_step = self.last_step + Duration::from_secs_f64(seconds);
    }

    /// The epoch before which this ring's content has been read back, by itself or before it split off.
    pub fn read_back(&self, epoch_chain: &EpochChain) -> Epoch {
        let is_in_chain = |(ring, epoch): &(&RingId, &Epoch)| {
            epoch_chain.committee_at(**epoch).is_some_and(|it| it.ring == **ring)
        };
        self.read_back.iter().filter(is_in_chain).map(|(_, epoch)| *epoch).max().unwrap_or_default()
    }

    /// Asks for a read-back of a ring whose content from before this epoch is all on the disk.
    pub fn ask_to_read_back(&mut self, ring: RingId, epoch: Epoch, range: &KeyRange) {
        let covered = self.reading.0.get(&ring).map(|(epoch, _)| epoch).or(self.read_back.get(&ring));
        if covered != Some(&epoch) {
            self.waiting.insert(ring, (epoch, range.clone()));
        }
    }

    pub fn leave(&mut self, ring: RingId) {
        self.waiting.remove(&ring);
        self.reading.0.remove(&ring);
    }

    fn store(&self, out: &mut Vec<Action>) {
        out.push(Action::Write(Write::Scrubbed(encode(&(&self.position, &self.read_back)).into())));
    }

    /// Cuts short the pause between two rounds.
    pub fn expedite(&mut self, now: Instant) {
        if self.position == START {
            self.rests_until = self.rests_until.min(now + AFTER_START);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let is_awaited = !self.reading.0.is_empty() || !self.waiting.is_empty();
        self.step.is_none().then_some(if is_awaited { self.next_step } else { self.rests_until })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_back_does_not_end_past_a_chunk_that_could_not_be_read() {
        let (now, ring) = (Instant::default(), RingId(1));
        let mut scrub = Scrub::resuming(now, None, Periods::default());
        scrub.reading.0.insert(ring, (Epoch(2), KeyRange::born_in(ring)));
        for (has_unread, ended) in [(true, Vec::new()), (false, vec![ring])] {
            let last_step = Scrubbed { has_unread, ..Scrubbed::default() };
            assert_eq!(scrub.on_read_back(now, last_step, &mut Vec::new()), ended);
            assert!(scrub.read_back.keys().eq(&ended));
        }
    }

    /// These bytes are stored. If they must change, raise the data folder's format too.
    #[test]
    fn the_bytes_of_a_note() {
        let chunk = ChunkId { project: keel_proof::ProjectId(1), hash: keel_proof::Hash([2; 32]) };
        let map = Position::Map(RingId(3), Bookmark::default());
        for position in [Position::Chunks(Some(chunk)), map, Position::Disk(vec![6].into())] {
            let pinned = match position {
                Position::Chunks(_) => encode(&(0u8, 1u8, 1u128, [2u8; 32])),
                Position::Map(..) => encode(&(1u8, 3u64, 0u32, 0u32)),
                Position::Disk(_) => encode(&(2u8, 1u32, 6u8)),
            };
            let note = encode(&(position, BTreeMap::from([(RingId(4), Epoch(5))])));
            assert_eq!(note, [pinned, encode(&(1u32, 4u64, 5u64))].concat());
        }
    }
}
