//! The scrub: slowly reading back every kept chunk, and then every ring's Merkle map, so that damage is repaired
//! before anyone needs the bytes.
//!
//! A round may take a month, so the position is stored on the disk, and the scrub resumes there after a restart.
//! The same note says how far each ring has been read back for its leavers, which takes long too.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::{Action, Disk, Event, Instant, Notice, Part, RareEvent, Write};
use keel_proof::content::ChunkId;
use keel_proof::state::Bookmark;
use keel_proof::{Epoch, EpochChain, RingId, encode};

use crate::ctx::Ctx;
use crate::periods::Periods;

/// A step ends at whichever of these limits it reaches first. The pause after a step is at least the time for
/// `STEP_BYTES`.
const STEP_BYTES: u64 = 16 * 1024 * 1024 / 20;
const STEP_CHUNKS: usize = 16;
const STEP_ENTRIES: usize = 256;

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
    next_step: Instant,
    periods: Periods,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Position {
    /// After this chunk.
    Chunks(Option<ChunkId>),
    /// At this bookmark in this ring's map. If we do not hold the ring, at the start of the next ring's map.
    Map(RingId, Bookmark),
}

const START: Position = Position::Chunks(None);

impl Scrub {
    pub fn new(now: Instant, disk: &dyn Disk, periods: Periods) -> Self {
        let note = disk.scrubbed().and_then(|note| borsh::from_slice(&note).ok());
        let (position, read_back) = note.unwrap_or((START, BTreeMap::new()));
        Self {
            read_back,
            stored: (position.clone(), now + STORE_EVERY),
            position,
            next_step: now + AFTER_START,
            periods,
        }
    }

    pub fn poll(&mut self, now: Instant, ctx: &mut Ctx, out: &mut Vec<Action>) {
        if now < self.next_step {
            return;
        }
        let bytes;
        (self.position, bytes) = match &self.position {
            Position::Chunks(after) => read_chunks(now, *after, ctx, out),
            Position::Map(ring, from) => read_map(*ring, from, ctx, out),
        };
        let pause = bytes.max(STEP_BYTES) as f64 / self.periods.scrub_bytes_per_second.get() as f64;
        let finished = self.position == START;
        self.next_step = now + if finished { self.periods.rest } else { Duration::from_secs_f64(pause) };
        if self.position != self.stored.0 && (finished || self.stored.1 <= now) {
            self.stored = (self.position.clone(), now + STORE_EVERY);
            self.store(out);
        }
    }

    /// The epoch before which this ring's content has been read back, by itself or before it split off.
    pub fn read_back(&self, epoch_chain: &EpochChain) -> Epoch {
        let is_in_chain = |(ring, epoch): &(&RingId, &Epoch)| {
            epoch_chain.committee_at(**epoch).is_some_and(|it| it.ring == **ring)
        };
        self.read_back.iter().filter(is_in_chain).map(|(_, epoch)| *epoch).max().unwrap_or_default()
    }

    pub fn on_read_back(&mut self, ring: RingId, epoch: Epoch, out: &mut Vec<Action>) {
        self.read_back.insert(ring, epoch);
        self.store(out);
    }

    fn store(&self, out: &mut Vec<Action>) {
        out.push(Action::Write(Write::Scrubbed(encode(&(&self.position, &self.read_back)).into())));
    }

    /// Cuts short the pause between two rounds.
    pub fn expedite(&mut self, now: Instant) {
        if self.position == START {
            self.next_step = self.next_step.min(now + AFTER_START);
        }
    }

    pub fn deadline(&self) -> Instant {
        self.next_step
    }
}

/// Checks the next chunks. Returns the next position, and the number of bytes read.
fn read_chunks(
    now: Instant,
    after: Option<ChunkId>,
    ctx: &mut Ctx,
    out: &mut Vec<Action>,
) -> (Position, u64) {
    let (mut next, mut bytes) = (Position::Map(RingId::CATALOG, Bookmark::default()), 0);
    for (chunk, kept) in ctx.local_chunks.disk.kept_after(after, STEP_CHUNKS) {
        if bytes >= STEP_BYTES {
            break;
        }
        next = Position::Chunks(Some(chunk));
        // Reading a damaged chunk drops it from the store. So skip chunks that belong to none of our rings, which
        // we could not fetch again.
        let Some(ring) = ctx.seats.ring_of(chunk.project) else { continue };
        bytes += kept.size;
        if !ctx.local_chunks.disk.is_sound(&chunk) {
            out.push(Action::Notice(Notice::Rare(ring, RareEvent::ChunkDamaged)));
            ctx.replace_damaged(now, ring, chunk);
        }
    }
    (next, bytes)
}

fn read_map(ring: RingId, from: &Bookmark, ctx: &Ctx, out: &mut Vec<Action>) -> (Position, u64) {
    let later = ctx.seats.rings().find(|other| *other > ring);
    let next_ring = later.map_or(START, |ring| Position::Map(ring, Bookmark::default()));
    match ctx.seats.get(ring).map(|snapshot| snapshot.state.read_back(from, STEP_ENTRIES)) {
        Some(Ok((bytes, rest))) => (rest.map_or(next_ring, |rest| Position::Map(ring, rest)), bytes as u64),
        // The reads part repairs the map with a state transfer, which checks every node, so we can skip the rest of
        // this map.
        Some(Err(_)) => {
            out.push(Action::Tell(Part::Reads, Event::Damaged(ring)));
            (next_ring, 0)
        }
        None => (next_ring, 0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These bytes are stored. If they must change, raise the data folder's format too.
    #[test]
    fn the_bytes_of_a_note() {
        let chunk = ChunkId { project: keel_proof::ProjectId(1), hash: keel_proof::Hash([2; 32]) };
        for position in [Position::Chunks(Some(chunk)), Position::Map(RingId(3), Bookmark::default())] {
            let pinned = match position {
                Position::Chunks(_) => encode(&(0u8, 1u8, 1u128, [2u8; 32])),
                Position::Map(..) => encode(&(1u8, 3u64, 0u32, 0u32)),
            };
            let note = encode(&(position, BTreeMap::from([(RingId(4), Epoch(5))])));
            assert_eq!(note, [pinned, encode(&(1u32, 4u64, 5u64))].concat());
        }
    }
}
