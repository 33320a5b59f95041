//! The chunks that this server keeps: those on its disk, and those that it has only just written.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Disk, Instant, Kept, Lease, Leases, Notice, RareEvent, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, RingId, Time};

/// A new chunk stays in memory for the members that are about to ask for it.
const RECENT_FOR: Duration = Duration::from_secs(2);
const RECENT_BYTES: usize = 32 * 1024 * 1024;

/// What no receipt waits for is synced all the same, or a power cut would undo a repair.
const SYNC_WITHIN: Duration = Duration::from_secs(1);

pub struct LocalChunks {
    pub disk: Arc<dyn Disk>,
    recent: BTreeMap<ChunkId, (Blob, Time)>,
    arrivals: VecDeque<(Instant, ChunkId)>,
    recent_bytes: usize,
    ticket: Ticket,
    sync_by: Option<Instant>,
    /// Offered to the disk in the last poll. It keeps those that are pinned.
    discarded: Vec<(RingId, ChunkId)>,
}

impl LocalChunks {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (recent, arrivals, ticket) = Default::default();
        Self { disk, recent, arrivals, recent_bytes: 0, ticket, sync_by: None, discarded: Vec::new() }
    }

    pub fn kept(&self, id: &ChunkId) -> Option<Kept> {
        match self.recent.get(id) {
            Some((bytes, lease)) => Some(Kept { size: bytes.len() as u64, lease: Some(*lease) }),
            None => self.disk.kept(id),
        }
    }

    pub fn size(&self, id: &ChunkId) -> Option<u64> {
        self.recent.get(id).map(|(bytes, _)| bytes.len() as u64).or_else(|| self.disk.size(id))
    }

    pub fn read(&self, id: &ChunkId) -> Option<Blob> {
        self.recent.get(id).map(|(bytes, _)| bytes.clone()).or_else(|| self.disk.chunk(id))
    }

    /// The size of the chunk, if it is kept. It is then leased.
    pub fn lease(&self, id: ChunkId, lease: Lease, out: &mut Vec<Action>) -> Option<u64> {
        let kept = self.kept(&id)?;
        // Even if it is leased for longer: another part may have written it since, and not synced it.
        out.push(Action::Write(Write::Lease(id, lease)));
        Some(kept.size)
    }

    /// The caller has checked the hash.
    pub fn put(&mut self, now: Instant, id: ChunkId, bytes: Blob, lease: Lease, out: &mut Vec<Action>) {
        if self.lease(id, lease, out).is_none() {
            out.push(Action::Write(Write::Chunk(id, bytes.clone())));
            out.push(Action::Write(Write::Lease(id, lease)));
            self.recent_bytes += weight(&bytes);
            self.recent.insert(id, (bytes, Leases::default().with(lease).end()));
            self.arrivals.push_back((now, id));
            self.sync_by.get_or_insert(now + SYNC_WITHIN);
        }
    }

    pub fn discard(&mut self, ring: RingId, id: ChunkId, time: Time, out: &mut Vec<Action>) {
        out.push(Action::Write(Write::Discard(id, time)));
        self.discarded.push((ring, id));
    }

    /// Call it first in a poll, when the last poll's discards have been carried out.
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

    /// Call it last in a poll: until then, the disk may not show what was written.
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

/// A tiny chunk costs memory too.
fn weight(bytes: &Blob) -> usize {
    bytes.len() + 256
}
