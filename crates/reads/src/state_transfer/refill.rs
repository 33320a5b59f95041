//! Fetches the content that a copied state refers to, from any other member or former member, and stores it durably.
//!
//! A chunk may be gone because its version expired during the transfer. The transfer cannot tell, so it never
//! decides that a chunk is not needed. Once every member has denied having a chunk, except at most f silent
//! members, the transfer goes on and leaves the search to the chunks part. That part goes by the ring's current
//! state, and a departing member deletes nothing while that part lacks a chunk.
//!
//! Content that a nearly full disk has no room for is left to the chunks part too. Only a server that has the current
//! state can collect its garbage, so the transfer must end whether or not there is room.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use keel_machine::flow::{Feedback, Window};
use keel_machine::{Action, Event, Instant, Part, RareEvent, Write};
use keel_proof::content::{ChunkId, Content, DistinctWalk, Visited};
use keel_proof::{Blob, EpochChain, KeyRange, ProjectId, ServerId};
use keel_wire::reads::Purpose;

use crate::ctx::Ctx;
use crate::pulls::{Failure, Pulls};

/// The bounds of the window of requested bytes, and the least that a chunk counts for.
const WINDOW_BYTES: RangeInclusive<u64> = 2 << 20..=64 << 20;
const LEAST_CHARGE: u64 = 4096;
pub const MOST_CHUNKS: usize = (*WINDOW_BYTES.end() / LEAST_CHARGE) as usize;
/// An answer that takes this much longer than the round trip was queued: at the source, on the link, or for our own
/// disk.
const QUEUED: Duration = Duration::from_millis(120);

/// With this many contents queued, the walk of the map waits.
const QUEUE: usize = 8192;
/// How many bytes of our own disk one poll may read, and how many bytes each lookup counts for.
const POLL_BYTES: usize = 1 << 20;
const LOOKUP_BYTES: usize = 4096;
/// The assumed size of an index. An index does not list the sizes of its child indexes.
const INDEX_BYTES: u64 = 16 << 10;
/// A member counts as silent, and not just slow, if a chunk has been wanted for this long and the member has
/// delivered no other chunk meanwhile. Denials do not count as activity, since faulty members could keep denying
/// for ever.
const SILENCE: Duration = Duration::from_secs(10);

pub struct Refill {
    queue: VecDeque<DistinctWalk>,
    visited: Visited,
    pulls: Pulls<Wanted>,
    window: Window,
    /// When each member last delivered a chunk that was wanted.
    delivered: BTreeMap<ServerId, Instant>,
    bytes_kept: u64,
    /// Whether the ring is being recovered, so that any number of its members may be gone.
    is_recovering: bool,
}

struct Wanted {
    bytes: u64,
    asked: Instant,
    /// For an index: the walk that is waiting for it.
    parked: Option<Box<DistinctWalk>>,
}

impl Refill {
    pub fn new(is_recovering: bool) -> Self {
        Self {
            is_recovering,
            queue: VecDeque::new(),
            visited: Visited::default(),
            pulls: Pulls::new(Purpose::Copy),
            window: Window::new(*WINDOW_BYTES.start(), LEAST_CHARGE),
            delivered: BTreeMap::new(),
            bytes_kept: 0,
        }
    }

    pub fn bytes_kept(&self) -> u64 {
        self.bytes_kept
    }

    pub fn add(&mut self, contents: Vec<(ProjectId, Content)>) {
        let filled = contents.into_iter().filter(|(_, content)| content.size > 0);
        self.queue.extend(filled.filter_map(|(project, content)| DistinctWalk::new(project, content).ok()));
    }

    pub fn has_room(&self) -> bool {
        self.queue.len() < QUEUE
    }

    pub fn is_done(&self) -> bool {
        self.queue.is_empty() && self.pulls.waiting() == 0
    }

    fn can_go_on(&self) -> bool {
        !self.queue.is_empty() && self.window.has_room()
    }

    pub fn deadline(&self) -> Option<Instant> {
        if self.can_go_on() { Some(Instant::default()) } else { self.pulls.deadline() }
    }

    pub fn receive(&mut self, ctx: &mut Ctx, from: ServerId, chunk: ChunkId, bytes: Option<Blob>) {
        let Some((bytes, waiters)) = self.pulls.receive(ctx, from, chunk, bytes) else { return };
        self.delivered.insert(from, ctx.now.instant);
        for wanted in &waiters {
            let took = ctx.now.instant.since(wanted.asked);
            let delay = took.saturating_sub(ctx.topology.round_trip(from));
            self.window.end(wanted.bytes, feedback_from(delay), WINDOW_BYTES);
        }
        for walk in waiters.into_iter().filter_map(|wanted| wanted.parked) {
            self.open(*walk, &bytes);
        }
        self.keep(ctx, chunk, bytes);
    }

    fn open(&mut self, mut walk: DistinctWalk, index: &[u8]) {
        // Malformed content is its author's fault, and no honest member gave a receipt for it.
        if walk.open(index).is_err() {
            walk.skip();
        }
        self.queue.push_front(walk);
    }

    fn keep(&mut self, ctx: &mut Ctx, chunk: ChunkId, bytes: Blob) {
        if !ctx.topology.context.disk.nearly_full() {
            self.bytes_kept += bytes.len() as u64;
            ctx.out.push(Action::Write(Write::Chunk(chunk, bytes)));
        }
    }

    pub fn poll(&mut self, ctx: &mut Ctx, epoch_chain: &EpochChain) {
        let (committee, mut cost) = (epoch_chain.committee(), 0);
        if !self.queue.is_empty() && ctx.topology.context.disk.nearly_full() {
            self.queue.clear();
            self.visited.clear();
        }
        while cost < POLL_BYTES && self.can_go_on() {
            cost += LOOKUP_BYTES + self.step(ctx, &committee.range);
        }
        let topology = ctx.topology;
        for mut failure in self.pulls.poll(ctx, || topology.holders(epoch_chain)) {
            // A former member need not be up.
            failure.unanswered.retain(|server| committee.member(*server).is_ok());
            self.on_failure(ctx, failure, if self.is_recovering { usize::MAX } else { committee.faults() });
        }
    }

    /// Handles the next chunk of the first walk. Returns how many bytes it read from our disk.
    fn step(&mut self, ctx: &mut Ctx, range: &KeyRange) -> usize {
        // After a split, the map may still list the other half's projects. Their content is not needed.
        let Some(mut walk) = self.queue.pop_front().filter(|walk| range.meets(walk.project())) else {
            return 0;
        };
        match walk.need(&mut self.visited) {
            None => 0,
            Some((index, None)) => self.take_index(ctx, index, walk),
            Some((data, Some(size))) => {
                self.queue.push_front(walk);
                self.take_data(ctx, data, size)
            }
        }
    }

    fn take_index(&mut self, ctx: &mut Ctx, chunk: ChunkId, walk: DistinctWalk) -> usize {
        let Some(bytes) = ctx.topology.context.disk.chunk(&chunk) else {
            self.want(ctx, chunk, INDEX_BYTES, Some(Box::new(walk)));
            return 0;
        };
        let read = bytes.len();
        self.open(walk, &bytes);
        // The index may be only in the cache, so write it. The disk ignores a duplicate.
        self.keep(ctx, chunk, bytes);
        read
    }

    /// Makes sure that a data chunk is stored. A stored chunk is not read, since any number of indexes may list it,
    /// and the scrub finds damage.
    fn take_data(&mut self, ctx: &mut Ctx, chunk: ChunkId, size: u64) -> usize {
        let disk = &ctx.topology.context.disk;
        if self.pulls.wants(&chunk) {
            return 0;
        }
        if disk.keeps(&chunk) {
            self.bytes_kept = self.bytes_kept.saturating_add(size);
            ctx.out.push(Action::Write(Write::Adopt(chunk)));
            return 0;
        }
        let Some(cached) = disk.chunk(&chunk) else {
            self.want(ctx, chunk, size, None);
            return 0;
        };
        let read = cached.len();
        self.keep(ctx, chunk, cached);
        read
    }

    fn want(&mut self, ctx: &Ctx, chunk: ChunkId, bytes: u64, parked: Option<Box<DistinctWalk>>) {
        self.window.begin(bytes);
        self.pulls.want(ctx.now.instant, chunk, Wanted { bytes, asked: ctx.now.instant, parked });
    }

    fn on_failure(&mut self, ctx: &mut Ctx, failure: Failure<Wanted>, faults: usize) {
        let Failure { chunk, waiters, unanswered } = failure;
        let Some(asked) = waiters.first().map(|wanted| wanted.asked) else { return };
        let is_silent =
            |member| ctx.passed(self.delivered.get(member).map_or(asked, |last| asked.max(*last)) + SILENCE);
        if unanswered.len() > faults || !unanswered.iter().all(is_silent) {
            return waiters.into_iter().for_each(|wanted| self.pulls.want(ctx.now.instant, chunk, wanted));
        }
        ctx.rare(RareEvent::NoMemberHasChunk);
        ctx.out.push(Action::Tell(Part::Chunks, Event::Lacking(ctx.ring, chunk)));
        for Wanted { bytes, parked, .. } in waiters {
            // Denials use no bandwidth, so the window may grow. A narrow window would wait for the silent members
            // again for every two chunks.
            self.window.end(bytes, Feedback::Prompt, WINDOW_BYTES);
            if let Some(mut walk) = parked {
                walk.skip();
                self.queue.push_front(*walk);
            }
        }
    }
}

/// `delay` is the time that an answer took, beyond the round trip.
fn feedback_from(delay: Duration) -> Feedback {
    if delay > QUEUED { Feedback::Queued } else { Feedback::Prompt }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window, and answers every request after `delay`. Returns how many chunks that was.
    fn round(window: &mut Window, delay: Duration) -> usize {
        let asked = std::iter::from_fn(|| window.has_room().then(|| window.begin(1))).count();
        (0..asked).for_each(|_| window.end(1, feedback_from(delay), WINDOW_BYTES));
        asked
    }

    #[test]
    fn the_window_widens_to_what_a_source_will_queue_and_narrows_again_when_answers_are_late() {
        let mut window = Window::new(*WINDOW_BYTES.start(), LEAST_CHARGE);
        let first = round(&mut window, Duration::ZERO);
        assert_eq!((0..30).map(|_| round(&mut window, Duration::ZERO)).max(), Some(MOST_CHUNKS));
        assert_eq!((0..30).map(|_| round(&mut window, 2 * QUEUED)).min(), Some(first));
    }
}
