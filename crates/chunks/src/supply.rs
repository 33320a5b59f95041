//! Reads the chunks that other servers ask for.
//!
//! Each server has two queues, one for its refills and one for the rest, and one read is under way for each queue. So no
//! upload waits behind a refill. A read takes several chunks, which the disk fetches in its own order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZero;

use keel_machine::flow::RateLimit;
use keel_machine::{Action, Disk, Instant, PrefetchClass};
use keel_proof::content::{CHUNK_BYTES, ChunkId};
use keel_proof::{Blob, RingId, ServerId};

use crate::aside::Aside;
use crate::window::MOST_REQUESTS;

/// A read ends at either limit. A disk that seeks gets through it before the requester takes us for silent.
const READ_CHUNKS: usize = 64;
const READ_BYTES: u64 = CHUNK_BYTES;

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
    requests: VecDeque<Request>,
    chunks: BTreeSet<ChunkId>,
    /// Answers the first few requests.
    read: Option<Aside<Vec<Found>>>,
}

impl Supply {
    pub fn new(refill_bytes_per_second: NonZero<u64>) -> Self {
        Self { queues: BTreeMap::new(), refills: RateLimit::default(), refill_bytes_per_second }
    }

    /// Drops a request that is queued already, or that is beyond any honest window.
    pub fn queue(&mut self, request: Request, is_refill: bool) {
        let queue = self.queues.entry((request.from, is_refill)).or_default();
        if queue.requests.len() < 2 * MOST_REQUESTS && queue.chunks.insert(request.chunk) {
            queue.requests.push_back(request);
        }
    }

    /// Returns the requests whose chunks have been read.
    pub fn poll(&mut self, now: Instant, out: &mut Vec<Action>) -> Vec<(Request, Found)> {
        let mut answered = Vec::new();
        for (&(_, is_refill), queue) in &mut self.queues {
            let read = Aside::finish(&mut queue.read).unwrap_or_default();
            for (request, found) in queue.requests.drain(..read.len()).zip(read) {
                if is_refill {
                    let bytes = LOOKUP_BYTES + found.bytes.as_ref().map_or(0, |bytes| bytes.len() as u64);
                    self.refills.spend(now, bytes, self.refill_bytes_per_second.get());
                }
                queue.chunks.remove(&request.chunk);
                answered.push((request, found));
            }
        }
        self.queues.retain(|_, queue| !queue.requests.is_empty());
        for (&(_, is_refill), queue) in &mut self.queues {
            if queue.read.is_none() && (!is_refill || self.refills.is_open(now)) {
                let chunks = queue.requests.iter().take(READ_CHUNKS).map(|request| request.chunk).collect();
                queue.read = Some(Aside::start(PrefetchClass::Bulk, out, move |disk| read(disk, chunks)));
            }
        }
        answered
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.queues.values().any(|queue| queue.read.is_none()).then(|| self.refills.opens())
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
