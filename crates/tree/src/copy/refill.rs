//! Fetches the content that a copied state refers to, from any of the other members, to keep for good.

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Part, Write};
use keel_proof::content::{ChunkId, Content, Need, Walk};
use keel_proof::{Blob, Committee, KeyRange, ProjectId, ServerId};
use keel_wire::tree::Purpose;

use super::window::Window;
use crate::pulls::{Failure, Pulls};
use crate::turn::Turn;

/// Beyond this the descent waits for us.
const QUEUE: usize = 8192;
/// How much of our own disk one poll reads, and what a lookup counts as.
const POLL_BYTES: usize = 1 << 20;
const LOOKUP_BYTES: usize = 4096;
/// A guess: an index does not say how large its child indexes are.
const INDEX_BYTES: u64 = 16 << 10;

pub struct Refill {
    queue: VecDeque<(ProjectId, Walk)>,
    pulls: Pulls<Wanted>,
    window: Window,
    bytes_kept: u64,
}

struct Wanted {
    bytes: u64,
    asked: Instant,
    /// For an index: the walk that it holds up.
    parked: Option<Box<Walk>>,
}

impl Refill {
    pub fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            pulls: Pulls::new(Purpose::Copy),
            window: Window::new(),
            bytes_kept: 0,
        }
    }

    pub fn bytes_kept(&self) -> u64 {
        self.bytes_kept
    }

    pub fn add(&mut self, contents: Vec<(ProjectId, Content)>) {
        let filled = contents.into_iter().filter(|(_, content)| content.size > 0);
        self.queue
            .extend(filled.filter_map(|(project, content)| Some((project, Walk::distinct(content).ok()?))));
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

    pub fn receive(&mut self, turn: &mut Turn, from: ServerId, chunk: ChunkId, bytes: Option<Blob>) {
        let Some((bytes, waiters)) = self.pulls.receive(turn, from, chunk, bytes) else { return };
        for wanted in &waiters {
            let took = turn.now.instant.since(wanted.asked);
            self.window.settle(wanted.bytes, took.saturating_sub(turn.place.round_trip(from)));
        }
        self.keep(turn, chunk, bytes, waiters);
    }

    fn keep(&mut self, turn: &mut Turn, chunk: ChunkId, bytes: Blob, waiters: Vec<Wanted>) {
        for mut walk in waiters.into_iter().filter_map(|wanted| wanted.parked) {
            // A malformed index is its author's fault, and leads to nothing that anyone could read.
            if walk.open(&bytes).is_ok() {
                self.queue.push_front((chunk.project, *walk));
            }
        }
        self.bytes_kept += bytes.len() as u64;
        turn.out.push(Action::Write(Write::Chunk(chunk, bytes)));
    }

    pub fn poll(&mut self, turn: &mut Turn, committee: &Committee) {
        let mut cost = 0;
        while cost < POLL_BYTES && self.can_go_on() {
            cost += self.step(turn, &committee.range);
        }
        let place = turn.place;
        for failure in self.pulls.poll(turn, || place.members(committee)) {
            self.on_failure(turn, failure);
        }
    }

    /// Takes the next chunk, and gives what that cost.
    fn step(&mut self, turn: &mut Turn, range: &KeyRange) -> usize {
        // A half that has not yet shed the other's projects needs none of their content.
        let Some((project, mut walk)) = self.queue.pop_front().filter(|(of, _)| range.meets(*of)) else {
            return 0;
        };
        let (hash, bytes, parked) = match walk.need() {
            None => return 0,
            Some(Need::Index(hash)) => (hash, INDEX_BYTES, Some(Box::new(walk))),
            Some(Need::Data(piece)) => {
                self.queue.push_front((project, walk));
                (piece.hash, piece.size, None)
            }
        };
        let (chunk, wanted) = (ChunkId { project, hash }, Wanted { bytes, asked: turn.now.instant, parked });
        let Some(bytes) = turn.place.context.disk.chunk(&chunk) else {
            self.want(turn, chunk, wanted);
            return LOOKUP_BYTES;
        };
        // It may be only cached, or another part's write that is not yet synced. The disk drops a duplicate.
        let cost = LOOKUP_BYTES + bytes.len();
        self.keep(turn, chunk, bytes, vec![wanted]);
        cost
    }

    fn want(&mut self, turn: &Turn, chunk: ChunkId, wanted: Wanted) {
        self.window.ask(wanted.bytes);
        self.pulls.want(turn.now.instant, chunk, wanted);
    }

    /// We keep asking while any member is silent. If all deny having a chunk, staying out of the ring would
    /// not bring it back: the depot takes over the search.
    fn on_failure(&mut self, turn: &mut Turn, Failure { chunk, waiters, denied }: Failure<Wanted>) {
        if denied {
            turn.rare("no member has a chunk");
            turn.out.push(Action::Tell(Part::Depot, Event::Lacking(turn.ring, chunk)));
        }
        for wanted in waiters {
            self.window.settle(wanted.bytes, Duration::MAX);
            if !denied {
                self.want(turn, chunk, wanted);
            }
        }
    }
}
