//! The notes that say, for each ring, up to which header its content is whole (rule X10).
//!
//! They are in the index, behind the entries of all the chunks that they speak of. So an index that is rebuilt, or has lost
//! its end, has no note that it does not bear out. And it knows how long each of those chunks' packs must be.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use keel_proof::{Blob, RingId};
use parking_lot::Mutex;

use crate::index::{Index, Table};

pub struct Marks {
    index: Index,
    losses: AtomicU64,
    /// The notes that wait for their chunks to be indexed. The lock is held for every change to a stored note.
    waiting: Mutex<BTreeMap<RingId, Blob>>,
}

impl Marks {
    pub fn new(index: Index) -> Self {
        Self { index, losses: AtomicU64::new(0), waiting: Mutex::default() }
    }

    pub fn get(&self, ring: RingId) -> Option<Blob> {
        self.index.get(Table::Whole, &ring)
    }

    pub fn losses(&self) -> u64 {
        self.losses.load(SeqCst)
    }

    pub fn expect(&self, ring: RingId, note: Blob, losses: u64) {
        let mut waiting = self.waiting.lock();
        if losses == self.losses() {
            waiting.insert(ring, note);
        }
    }

    /// Stores those of these notes that are still expected.
    pub fn store(&self, notes: &[(RingId, Blob)]) -> io::Result<()> {
        let mut waiting = self.waiting.lock();
        let mut batch = self.index.batch();
        for (ring, note) in notes {
            if waiting.get(ring) == Some(note) {
                waiting.remove(ring);
                batch.insert(Table::Whole, ring, note);
            }
        }
        batch.commit()?;
        drop(waiting);
        self.index.sync()
    }

    pub fn void(&self, ring: RingId) -> io::Result<()> {
        let mut waiting = self.waiting.lock();
        waiting.remove(&ring);
        let mut batch = self.index.batch();
        batch.remove(Table::Whole, &ring);
        batch.commit()
    }

    /// Call this before the index is told of the loss, so that no crash can keep the loss and the notes.
    pub fn on_loss(&self) -> io::Result<()> {
        let mut waiting = self.waiting.lock();
        self.losses.fetch_add(1, SeqCst);
        waiting.clear();
        let mut batch = self.index.batch();
        self.index.for_each(Table::Whole, |ring: RingId, _: Blob| batch.remove(Table::Whole, &ring))?;
        batch.commit()
    }
}
