//! Reads the chunks that other servers ask for.
//!
//! Each server has two queues, one for its refills and one for the rest, and each queue has reads of its own. So no
//! upload waits behind a refill. A read takes several chunks, which the disk fetches in its own order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZero;
use std::time::Duration;

use keel_machine::flow::RateLimit;
use keel_machine::{Action, Disk, Instant, PrefetchClass};
use keel_proof::content::{CHUNK_BYTES, ChunkId};
use keel_proof::{Blob, RingId, ServerId};

use crate::aside::Aside;
use crate::window::MOST_REQUESTS;

/// A read ends at either limit. A disk that seeks gets through it before the requester takes us for silent.
const READ_CHUNKS: usize = 64;
const READ_BYTES: u64 = CHUNK_BYTES;

/// A disk that has read many small chunks within this time does not seek. It gets this many reads of one queue at once, since
/// each waits for the index chunk by chunk.
const QUICK: Duration = Duration::from_millis(250);
const QUICK_READS: usize = 3;

/// What each chunk is charged against the rate, beyond its bytes.
const LOOKUP_BYTES: u64 = 256;

pub struct Supply {
    /// By the requester, and whether the requests are for a refill.
    queues: BTreeMap<(ServerId, bool), Queue>,
    refills: RateLimit<20>,
    refill_bytes_per_second: NonZero<u64>,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub from: ServerId,
    pub ring: RingId,
    pub chunk: ChunkId,
    /// See [`keel_wire::chunks::Transfer::Want`].
    pub wait: bool,
}

/// What the disk has of a chunk. One that it listed and could not read is damaged.
pub struct Found {
    pub was_listed: bool,
    pub bytes: Option<Blob>,
}

#[derive(Default)]
struct Queue {
    /// The requests whose reads have not begun.
    requests: VecDeque<Request>,
    /// The chunks of those, and of the reads.
    chunks: BTreeSet<ChunkId>,
    reads: Vec<Read>,
    /// Whether the last read was [`QUICK`], and of small chunks.
    is_quick: bool,
}

struct Read {
    began: Instant,
    requests: Vec<Request>,
    /// Answers the first few of them.
    found: Option<Aside<Vec<Found>>>,
}

impl Queue {
    fn can_read(&self) -> bool {
        !self.requests.is_empty() && self.reads.len() < if self.is_quick { QUICK_READS } else { 1 }
    }

    fn begin_read(&mut self, now: Instant, out: &mut Vec<Action>) {
        let requests = Vec::from_iter(self.requests.drain(..self.requests.len().min(READ_CHUNKS)));
        let chunks = requests.iter().map(|request| request.chunk).collect();
        let found = Aside::start(PrefetchClass::Bulk, out, move |disk| read(disk, chunks));
        self.reads.push(Read { began: now, requests, found: Some(found) });
    }

    fn take_answers(&mut self, now: Instant) -> Vec<(Request, Found)> {
        let mut answered = Vec::new();
        for read in &mut self.reads {
            let Some(found) = Aside::finish(&mut read.found) else { continue };
            let are_small = found.len() == read.requests.len() && found.len() > READ_CHUNKS / 4;
            self.is_quick = are_small && now.since(read.began) < QUICK;
            read.requests.drain(found.len()..).rev().for_each(|request| self.requests.push_front(request));
            answered.extend(read.requests.drain(..).zip(found));
        }
        self.reads.retain(|read| read.found.is_some());
        answered.iter().for_each(|(request, _)| _ = self.chunks.remove(&request.chunk));
        answered
    }
}

impl Supply {
    pub fn new(refill_bytes_per_second: NonZero<u64>) -> Self {
        Self { queues: BTreeMap::new(), refills: RateLimit::default(), refill_bytes_per_second }
    }

    /// Drops a request that is queued already, or that is beyond any honest window.
    pub fn queue(&mut self, request: Request, is_refill: bool) {
        let queue = self.queues.entry((request.from, is_refill)).or_default();
        if queue.chunks.len() < 2 * MOST_REQUESTS && queue.chunks.insert(request.chunk) {
            queue.requests.push_back(request);
        }
    }

    /// Returns the requests whose chunks have been read.
    pub fn poll(&mut self, now: Instant, out: &mut Vec<Action>) -> Vec<(Request, Found)> {
        let mut answered = Vec::new();
        for (&(_, is_refill), queue) in &mut self.queues {
            for (request, found) in queue.take_answers(now) {
                if is_refill {
                    let bytes = LOOKUP_BYTES + found.bytes.as_ref().map_or(0, |bytes| bytes.len() as u64);
                    self.refills.spend(now, bytes, self.refill_bytes_per_second.get());
                }
                answered.push((request, found));
            }
        }
        self.queues.retain(|_, queue| !queue.chunks.is_empty());
        for (&(_, is_refill), queue) in &mut self.queues {
            while queue.can_read() && (!is_refill || self.refills.is_open(now)) {
                queue.begin_read(now, out);
            }
        }
        answered
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.queues.values().any(Queue::can_read).then(|| self.refills.opens())
    }
}

/// Reads the first few of these chunks.
fn read(disk: &dyn Disk, chunks: Vec<ChunkId>) -> Vec<Found> {
    let (mut sizes, mut bytes) = (Vec::new(), 0);
    while let Some(chunk) = chunks.get(sizes.len()).filter(|_| bytes < READ_BYTES) {
        let size = disk.size(chunk);
        bytes += size.unwrap_or(0);
        sizes.push(size);
    }
    let read = disk.chunks(&chunks[..sizes.len()]);
    sizes.into_iter().zip(read).map(|(size, bytes)| Found { was_listed: size.is_some(), bytes }).collect()
}
