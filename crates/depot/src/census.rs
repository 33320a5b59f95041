//! Comparing a ring's chunks with its versions: fetch what is missing, then collect what nothing needs.
//!
//! ⚠ A chunk is discarded only if nothing can need it. Our own clock plays no part in any of these:
//!
//! - A version that lasts through the census is met by it, since a version only moves forward in its order.
//! - A save that rests on our receipt is stamped no later than the lease's end. So if the lease ended before
//!   the head at which the census began, the save is in that head's state.
//! - A block's own content is pinned from before it is written until after we were told of the block, or of
//!   a later head that rules it out. The blocks that we are told of during a census count as met.
//! - While a state is being copied, all of the ring's chunks are pinned.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Kept, Notice, Part, Snapshot, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::state::Bookmark;
use keel_proof::{Block, Hash, RingId, Time};
use keel_wire::admin::Stocktaking;

use crate::Periods;
use crate::gather::{Failure, Gathering, Progress, Shift, Terms};
use crate::yard::Yard;

const STEPS: usize = 256;

const SOON: Duration = Duration::from_secs(1);
const AFTER_FAILURE: Duration = Duration::from_secs(30);

/// A census is brought forward once the ring has dropped this fraction of what the last one counted.
const RELEASED_ONE_IN: u64 = 8;

pub struct Census {
    /// For each ring: the bytes that it had released when its last census began, and those that it counted.
    last: BTreeMap<RingId, (u64, u64)>,
    due: BTreeMap<RingId, Instant>,
    /// One ring at a time.
    pass: Option<Pass>,
    /// What passes found. It is told once what they fetched is synced.
    unsynced: BTreeMap<RingId, (Ticket, Stocktaking)>,
    next_tick: Instant,
    salt: Hash,
    periods: Periods,
}

struct Pass {
    ring: RingId,
    /// Of the certified head at which it began.
    time: Time,
    released: u64,
    /// `None` once every version has been met.
    bookmark: Option<Bookmark>,
    gatherings: VecDeque<Gathering>,
    needed: Needed,
    /// If anything is lacking, `needed` may be short.
    found: Stocktaking,
    swept_to: Option<ChunkId>,
}

/// A set of chunks, as 2^27 bits. It may hold some that were never put in, which only spares them
/// until a pass with another salt.
struct Needed {
    salt: Hash,
    pages: BTreeMap<[u8; 2], [u8; 256]>,
}

impl Census {
    pub fn new(salt: Hash, periods: Periods) -> Self {
        let (last, due, unsynced, next_tick) = Default::default();
        Self { last, due, pass: None, unsynced, next_tick, salt, periods }
    }

    /// For blocks that have become final. Their versions may lie behind a pass that is under way.
    pub fn take_in(&mut self, ring: RingId, blocks: &[Arc<Block>]) {
        let Some(pass) = self.pass.as_mut().filter(|pass| pass.ring == ring) else { return };
        for request in blocks.iter().flat_map(|block| &block.batch.entries).map(|entry| &entry.signed.request)
        {
            if let Some(content) = request.inline_content() {
                pass.needed.insert(&ChunkId { project: request.key.project, hash: content.root });
            }
        }
    }

    /// Releases the pins that have done their job, and sees whether a census would now be worth its cost.
    pub fn on_checkpoint(
        &mut self,
        now: Instant,
        ring: RingId,
        time: Time,
        yard: &Yard,
        out: &mut Vec<Action>,
    ) {
        let Some(snapshot) = yard.seats.get(ring) else { return };
        out.push(Action::Write(Write::Unpin(
            ring,
            time.min(snapshot.certificate.head.time) - self.periods.grace,
        )));
        if let (Some((before, counted)), Ok(released)) =
            (self.last.get(&ring), snapshot.state.released_bytes())
            && released.wrapping_sub(*before) > counted / RELEASED_ONE_IN
        {
            self.schedule(ring, now);
        }
    }

    /// For a ring with versions that we were never told of: a pass under way may have gone past them.
    pub fn start_over(&mut self, now: Instant, ring: RingId, out: &mut Vec<Action>) {
        self.retract(ring, out);
        self.pass.take_if(|pass| pass.ring == ring);
        self.schedule(ring, now + SOON);
    }

    /// For a ring in which some content could not be had, nor so leased.
    pub fn retry(&mut self, now: Instant, ring: RingId, out: &mut Vec<Action>) {
        self.retract(ring, out);
        if let Some(pass) = self.pass.as_mut().filter(|pass| pass.ring == ring) {
            pass.found.lacking += 1;
        }
        self.schedule(ring, now + AFTER_FAILURE.min(self.periods.rest));
    }

    pub fn poll(&mut self, now: Instant, yard: &mut Yard, out: &mut Vec<Action>) {
        if self.deadline().is_none_or(|at| now < at) {
            return;
        }
        self.next_tick = now + self.periods.tick;
        let Some(mut pass) = self.pass.take().or_else(|| self.begin(yard)) else { return };
        let Some(snapshot) = yard.seats.get(pass.ring).cloned() else { return };
        let (counting, whole) = (pass.count(now, &snapshot, yard, out), pass.found.lacking == 0);
        if !counting && pass.swept_to.is_none() {
            self.unsynced.insert(pass.ring, (yard.shelf.sync(out), pass.found));
            self.last.insert(pass.ring, (pass.released, pass.found.bytes));
        }
        if counting || (whole && pass.sweep(&snapshot, yard, out)) {
            self.pass = Some(pass);
        } else {
            self.schedule(
                pass.ring,
                now + if whole { self.periods.rest } else { AFTER_FAILURE.min(self.periods.rest) },
            );
        }
    }

    pub fn on_synced(&mut self, synced: Ticket, out: &mut Vec<Action>) {
        for (ring, (_, found)) in self.unsynced.extract_if(.., |_, (ticket, _)| *ticket <= synced) {
            out.push(Action::Tell(Part::Ring, Event::Counted(ring, Some(found))));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        match self.pass {
            Some(_) => Some(self.next_tick),
            None => self.due.values().min().map(|due| self.next_tick.max(*due)),
        }
    }

    fn retract(&mut self, ring: RingId, out: &mut Vec<Action>) {
        self.unsynced.remove(&ring);
        out.push(Action::Tell(Part::Ring, Event::Counted(ring, None)));
    }

    fn schedule(&mut self, ring: RingId, at: Instant) {
        self.due.entry(ring).and_modify(|due| *due = at.min(*due)).or_insert(at);
    }

    fn begin(&mut self, yard: &Yard) -> Option<Pass> {
        let ring = *self.due.iter().min_by_key(|(_, due)| **due)?.0;
        self.due.remove(&ring);
        self.last.remove(&ring);
        self.salt = Hash::of("keel/census/1", &self.salt);
        Some(Pass {
            ring,
            time: yard.seats.time(ring)?,
            released: yard.seats.get(ring)?.state.released_bytes().unwrap_or_default(),
            bookmark: Some(Bookmark::default()),
            gatherings: VecDeque::new(),
            needed: Needed { salt: self.salt, pages: BTreeMap::new() },
            found: Stocktaking {
                epoch: yard.seats.get(ring)?.lineage.committee().epoch,
                ..Stocktaking::default()
            },
            swept_to: None,
        })
    }
}

impl Pass {
    /// Gathers the next versions. False once there are no more.
    fn count(&mut self, now: Instant, snapshot: &Snapshot, yard: &mut Yard, out: &mut Vec<Action>) -> bool {
        if self.gatherings.is_empty() {
            let Some(bookmark) = self.bookmark.take() else { return false };
            let range = &snapshot.lineage.committee().range;
            let Ok((contents, next)) = snapshot.state.contents(range, &bookmark, STEPS / 2) else {
                self.found.lacking += 1;
                return false;
            };
            self.bookmark = next;
            let sizes = contents.iter().map(|(_, content)| content.size);
            self.found.bytes = sizes.fold(self.found.bytes, u64::saturating_add);
            let gather =
                |(project, content)| Gathering::new(self.ring, project, content, Terms::default()).ok();
            self.gatherings.extend(contents.into_iter().filter_map(gather));
        }
        let mut shift = Shift::of(STEPS);
        self.gatherings.retain_mut(|gathering| match gathering.advance(now, &mut shift, yard, out) {
            Ok(progress) => progress != Progress::Complete,
            Err(failure) => {
                self.found.lacking += u64::from(!matches!(failure, Failure::Malformed(_)));
                false
            }
        });
        shift.met.iter().for_each(|chunk| self.needed.insert(chunk));
        true
    }

    /// Looks at the next chunks on the disk. False once there are no more.
    fn sweep(&mut self, snapshot: &Snapshot, yard: &Yard, out: &mut Vec<Action>) -> bool {
        let range = &snapshot.lineage.committee().range;
        let start = ChunkId { project: range.start.project, hash: Hash::default() };
        let page = yard.shelf.disk.kept_after(self.swept_to.or(Some(start)), STEPS);
        // Another ring's versions may need the chunks of a project that the two rings share. Empty content
        // is named by versions, but has no piece for a walk to meet.
        let ours = page.iter().filter(|(chunk, kept)| range.encloses(chunk.project) && kept.size > 0);
        for (chunk, kept) in ours.filter(|(chunk, _)| !self.needed.contains(chunk)) {
            if kept.lease == Some(Kept::LOST_LEASE) {
                out.push(Action::Write(Write::Lease(*chunk, yard.lease_end(self.ring))));
            } else if kept.lease < Some(self.time) {
                out.push(Action::Write(Write::Discard(*chunk, self.time)));
                out.push(Action::Notice(Notice::Rare(self.ring, "chunk collected")));
            }
        }
        self.swept_to = page.last().map(|(chunk, _)| *chunk);
        self.swept_to.is_some_and(|last| range.meets(last.project))
    }
}

impl Needed {
    fn insert(&mut self, chunk: &ChunkId) {
        let (page, byte, bit) = self.place(chunk);
        self.pages.entry(page).or_insert([0; 256])[byte] |= bit;
    }

    fn contains(&self, chunk: &ChunkId) -> bool {
        let (page, byte, bit) = self.place(chunk);
        self.pages.get(&page).is_some_and(|page| page[byte] & bit != 0)
    }

    fn place(&self, chunk: &ChunkId) -> ([u8; 2], usize, u8) {
        let [a, b, byte, bit, ..] = Hash::of("keel/needed/1", &(self.salt, chunk)).0;
        ([a, b], byte.into(), 1 << (bit % 8))
    }
}
