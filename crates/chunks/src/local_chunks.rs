//! The chunks that this server keeps: those on its disk, and those that it has only just written.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Disk, Instant, Kept, Lease, Leases, Notice, RareEvent, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, RingId, Time};

use crate::read_back::{Asker, ReadBack, Reading};

/// A new chunk stays in memory for the members that are about to ask for it.
const RECENT_FOR: Duration = Duration::from_secs(2);
/// The most memory that such chunks may take.
const RECENT_BYTES: usize = 32 * 1024 * 1024;

/// A new chunk is synced within this time even if no receipt waits for it. Otherwise a power cut could undo a
/// repair.
const SYNC_WITHIN: Duration = Duration::from_secs(1);

/// A refill's chunks are synced in pieces of this size.
const PIECE_BYTES: usize = 4 << 20;

pub struct LocalChunks {
    pub disk: Arc<dyn Disk>,
    pub readings: ReadBack,
    /// The newly written chunks, each with the end of its lease.
    recent: BTreeMap<ChunkId, (Blob, Time)>,
    arrivals: VecDeque<(Instant, ChunkId)>,
    recent_bytes: usize,
    ticket: Ticket,
    sync_by: Option<Instant>,
    /// The bytes that refills have written and that are not durable yet, by the sync that will cover them.
    unsynced: BTreeMap<Ticket, usize>,
    /// The chunks that the last poll asked the disk to discard. The disk keeps those that are pinned.
    discarded: Vec<(RingId, ChunkId)>,
}

impl LocalChunks {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (readings, recent, arrivals, ticket) = Default::default();
        Self {
            disk,
            readings,
            recent,
            arrivals,
            recent_bytes: 0,
            ticket,
            sync_by: None,
            unsynced: BTreeMap::new(),
            discarded: Vec::new(),
        }
    }

    pub fn kept(&self, id: &ChunkId) -> Option<Kept> {
        match self.recent.get(id) {
            Some((bytes, lease)) => Some(Kept { size: bytes.len() as u64, lease: Some(*lease), owner: None }),
            None => self.disk.kept(id),
        }
    }

    pub fn size(&self, id: &ChunkId) -> Option<u64> {
        self.recent.get(id).map(|(bytes, _)| bytes.len() as u64).or_else(|| self.disk.size(id))
    }

    /// The bytes of a chunk that has only just been written.
    pub fn recent(&self, id: &ChunkId) -> Option<Blob> {
        self.recent.get(id).map(|(bytes, _)| bytes.clone())
    }

    /// Leases a chunk and returns its size, or returns `None` if the chunk is not kept.
    pub fn lease(&self, id: ChunkId, lease: Lease, out: &mut Vec<Action>) -> Option<u64> {
        let size = self.size(&id)?;
        // Write the lease even if the chunk has a longer one, so that our next sync covers the chunk. Another part
        // may have written it again and not synced it.
        out.push(Action::Write(Write::Lease(id, lease)));
        Some(size)
    }

    /// Whether the chunk has only just been written, so that there is no need to read it back.
    pub fn is_recent(&self, id: &ChunkId) -> bool {
        self.recent.contains_key(id)
    }

    /// Finds out whether we have the chunk's true bytes. The index denies a new chunk from memory, but may need the device
    /// to find an old one. So once an asker has named an old chunk, other threads look for the rest.
    pub fn read_back(&mut self, asker: Asker, id: ChunkId) -> Reading {
        if self.is_recent(&id) || !self.readings.is_waiting(asker) && !self.disk.keeps(&id) {
            Reading::known(self.is_recent(&id))
        } else {
            self.readings.begin(asker, id)
        }
    }

    /// Stores a chunk and leases it. The caller has checked the hash. The disk gets the bytes even if it lists the
    /// chunk, and leaves them out only if its copy is sound.
    pub fn put(&mut self, now: Instant, id: ChunkId, bytes: Blob, lease: Lease, out: &mut Vec<Action>) {
        if self.is_recent(&id) {
            self.lease(id, lease, out);
        } else {
            out.push(Action::Write(Write::Chunk(id, bytes.clone())));
            out.push(Action::Write(Write::Lease(id, lease)));
            self.recent_bytes += weight(&bytes);
            self.recent.insert(id, (bytes, Leases::default().with(lease).end()));
            self.arrivals.push_back((now, id));
            self.sync_by.get_or_insert(now + SYNC_WITHIN);
        }
    }

    /// Stores a chunk of a saved version, for a refill. It needs no lease, since it is pinned or marked.
    pub fn put_saved(&mut self, now: Instant, id: ChunkId, bytes: Blob, out: &mut Vec<Action>) {
        let piece = self.unsynced.entry(Ticket(self.ticket.0 + 1)).or_default();
        *piece += weight(&bytes);
        out.push(Action::Write(Write::Chunk(id, bytes)));
        self.sync_by.get_or_insert(now + SYNC_WITHIN);
        if *piece >= PIECE_BYTES {
            self.sync(out);
        }
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced.values().sum()
    }

    pub fn on_synced(&mut self, synced: Ticket) {
        self.unsynced.retain(|ticket, _| synced < *ticket);
    }

    pub fn discard(&mut self, ring: RingId, id: ChunkId, time: Time, out: &mut Vec<Action>) {
        out.push(Action::Write(Write::Discard(id, time)));
        self.discarded.push((ring, id));
    }

    /// Reports the chunks that the last poll really discarded. Call this first in a poll, when those actions have
    /// been carried out.
    pub fn count_discards(&mut self, out: &mut Vec<Action>) {
        let gone = self.discarded.drain(..).filter(|(_, id)| !self.disk.keeps(id));
        out.extend(gone.map(|(ring, _)| Action::Notice(Notice::Rare(ring, RareEvent::ChunkCollected))));
    }

    pub fn sync(&mut self, out: &mut Vec<Action>) -> Ticket {
        (self.ticket, self.sync_by) = (Ticket(self.ticket.0 + 1), None);
        out.push(Action::Sync(self.ticket));
        self.ticket
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.sync_by
    }

    /// Syncs if that is due, and drops old chunks from memory. Call this last in a poll, because the disk does not
    /// show the chunks that were written during the poll.
    pub fn tidy(&mut self, now: Instant, out: &mut Vec<Action>) {
        if self.sync_by.is_some_and(|by| by <= now) {
            self.sync(out);
        }
        while let Some(&(at, id)) = self.arrivals.front()
            && (self.recent_bytes > RECENT_BYTES || now.since(at) > RECENT_FOR)
        {
            self.arrivals.pop_front();
            let (bytes, _) = self.recent.remove(&id).expect("every arrival is recent");
            self.recent_bytes -= weight(&bytes);
        }
    }
}

/// The memory that a chunk takes, with its bookkeeping.
fn weight(bytes: &Blob) -> usize {
    bytes.len() + 256
}
