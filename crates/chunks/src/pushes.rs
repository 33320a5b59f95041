//! The latest pushes between this server and others, in one direction. They keep a chunk from being sent twice: a push
//! is the answer to the request that crosses it.

use std::collections::{BTreeSet, VecDeque};

use keel_proof::ServerId;
use keel_proof::content::ChunkId;

/// Several seconds of pushes at any rate. A push that is forgotten too soon costs only time.
const REMEMBERED: usize = 8192;

#[derive(Default)]
pub struct Pushes {
    pushes: BTreeSet<(ChunkId, ServerId)>,
    by_age: VecDeque<(ChunkId, ServerId)>,
}

impl Pushes {
    pub fn note(&mut self, chunk: ChunkId, peer: ServerId) {
        if self.pushes.insert((chunk, peer)) {
            self.by_age.push_back((chunk, peer));
        }
        for oldest in self.by_age.drain(..self.by_age.len().saturating_sub(REMEMBERED)) {
            self.pushes.remove(&oldest);
        }
    }

    /// Forgets a push, and returns whether there was one.
    pub fn take(&mut self, chunk: ChunkId, peer: ServerId) -> bool {
        self.pushes.remove(&(chunk, peer))
    }
}
