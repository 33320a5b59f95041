//! Chunks that have arrived, and are held in memory for a moment without being stored.
//!
//! - A member may push a chunk before the writer's own request reaches us. The push is no proof that a writer sent
//!   the chunk, so it is stored only once a writer's request or a saved version names it (rule X3).
//! - A nearly full disk takes no chunk. But a walk needs the index chunks, to find which of our chunks are needed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::ChunkId;
use keel_proof::{Blob, ServerId};

/// A chunk that is dropped too soon is fetched, so these limits cost only time.
const HELD_FOR: Duration = Duration::from_secs(5);
const BYTES_A_SENDER: usize = 16 << 20;
const LEAST_WEIGHT: usize = 4096;

#[derive(Default)]
pub struct Unstored {
    chunks: BTreeMap<ChunkId, Blob>,
    /// Each sender has its own share, so that a liar crowds out nobody else's chunks.
    senders: BTreeMap<ServerId, Sender>,
}

#[derive(Default)]
struct Sender {
    arrivals: VecDeque<(Instant, ChunkId, usize)>,
    bytes: usize,
}

impl Unstored {
    /// The caller has checked the hash.
    pub fn hold(&mut self, now: Instant, from: ServerId, id: ChunkId, bytes: Blob) {
        let (sender, weight) = (self.senders.entry(from).or_default(), bytes.len().max(LEAST_WEIGHT));
        if self.chunks.insert(id, bytes).is_none() {
            sender.arrivals.push_back((now, id, weight));
            sender.bytes += weight;
        }
        self.tidy(now);
    }

    pub fn get(&self, id: &ChunkId) -> Option<Blob> {
        self.chunks.get(id).cloned()
    }

    pub fn tidy(&mut self, now: Instant) {
        self.senders.retain(|_, sender| {
            while let Some(&(at, id, weight)) = sender.arrivals.front()
                && (sender.bytes > BYTES_A_SENDER || now.since(at) > HELD_FOR)
            {
                sender.arrivals.pop_front();
                sender.bytes -= weight;
                self.chunks.remove(&id);
            }
            !sender.arrivals.is_empty()
        });
    }
}
