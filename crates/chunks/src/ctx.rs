//! The state that all the tasks of the chunks part share, and the messages that carry chunks between members.
//!
//! A chunk from another server is stored only after its hash is checked, only if we asked for it, and only if the disk
//! has room (rule X3).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{Action, Context, Instant, Lease, Notice, Owner, Peer};
use keel_proof::content::{CHUNK_BYTES, ChunkId};
use keel_proof::limits::RING_MEMBERS;
use keel_proof::{Blob, Hash, Invalid, ProjectId, PublicKey, RingId, ServerId, Time};
use keel_wire::chunks::{Relay, Transfer};

use crate::drop_boxes::DropBoxes;
use crate::fetch::{Fetched, Fetcher, transfer};
use crate::local_chunks::LocalChunks;
use crate::periods::{Periods, RECEIPT_LIFETIME};
use crate::seats::Seats;
use crate::sent::Sent;
use crate::supply::{Found, Request, Supply};
use crate::unsaved::{self, Unsaved};
use crate::unstored::Unstored;
use crate::walked::WalkedIndexes;

/// The unfinished uploads that one leaver hands to us may take our free space divided by this. Nothing proves that a
/// writer sent them.
const HANDED_OVER_ONE_IN: u64 = 16;

/// In a project with a quota, they may also come to only this many times the bound on unsaved uploads. Otherwise a liar
/// could keep the project at that bound. An honest leaver has at most the bound, but each chunk counts as the largest.
const HANDED_OVER_BOUNDS: u64 = 4;

pub struct Ctx {
    pub seats: Seats,
    pub local_chunks: LocalChunks,
    pub fetcher: Fetcher,
    /// The refills' fetches that ended before this poll.
    pub fetched: Vec<(ChunkId, Fetched)>,
    pub supply: Supply,
    pub unstored: Unstored,
    pub unsaved: Unsaved,
    pub sent: Sent,
    drop_boxes: DropBoxes,
    pub walked: WalkedIndexes,
    /// The uploads whose offers have each chunk fetched. The intake bounds these, and removes them.
    pub offered_by: BTreeMap<ChunkId, BTreeSet<Owner>>,
    /// For each leaver, the most that the chunks which we fetched at its request may take, and when they expire.
    /// There is one sum for the whole disk, and one for each project with a quota.
    handed_over: BTreeMap<(ServerId, Option<ProjectId>), (u64, Instant)>,
    /// The damaged chunks that are being fetched again.
    damaged: Vec<(RingId, ChunkId)>,
    /// The length of an upload's lease.
    lease: Duration,
}

impl Ctx {
    pub fn new(context: Context, Periods { lease, refill_bytes_per_second, .. }: Periods) -> Self {
        let local_chunks = LocalChunks::new(context.disk.clone());
        Self {
            seats: Seats::new(context),
            local_chunks,
            fetcher: Fetcher::new(refill_bytes_per_second),
            fetched: Vec::new(),
            supply: Supply::new(refill_bytes_per_second),
            unstored: Unstored::default(),
            unsaved: Unsaved::default(),
            sent: Sent::default(),
            drop_boxes: DropBoxes::default(),
            walked: WalkedIndexes::default(),
            offered_by: BTreeMap::new(),
            handed_over: BTreeMap::new(),
            damaged: Vec::new(),
            lease,
        }
    }

    pub fn upload_lease(&self, ring: RingId) -> Lease {
        Lease::Upload(self.upload_end(ring))
    }

    pub fn lease_for(&self, ring: RingId, owner: Option<Owner>) -> Lease {
        owner.map_or_else(|| self.upload_lease(ring), |owner| Lease::UploadBy(self.upload_end(ring), owner))
    }

    /// When an upload's lease ends, if it is given now.
    pub fn upload_end(&self, ring: RingId) -> Time {
        self.seats.time(ring).unwrap_or_default() + self.lease
    }

    /// When a receipt ends, if it is given now.
    pub fn receipt_end(&self, ring: RingId) -> Time {
        self.seats.time(ring).unwrap_or_default() + RECEIPT_LIFETIME
    }

    /// Whether the project's quota lets this writer upload more (rule X4).
    pub fn admits(&mut self, now: Instant, ring: RingId, project: ProjectId, owner: Option<Owner>) -> bool {
        self.unsaved.admits(now, ring, project, owner, &self.seats)
    }

    /// Counts a guest's chunk against her drop box, if she has one.
    pub fn fits_drop_box(
        &mut self,
        now: Instant,
        ring: RingId,
        guest: PublicKey,
        chunk: ChunkId,
        size: u64,
    ) -> bool {
        let Some(drop_box) = self.seats.drop_box(guest, ring, chunk.project) else { return true };
        self.sent.has(&guest, chunk) || self.drop_boxes.take(now, self.lease, &drop_box, size)
    }

    /// Goes on counting unsaved uploads. Returns the ring that should collect, if some were abandoned.
    pub fn count_unsaved(&mut self, now: Instant, out: &mut Vec<Action>) -> Option<RingId> {
        self.seats.collector(self.unsaved.poll(now, self.lease, &self.seats, out)?)
    }

    /// Starts fetching a chunk at `at`, unless it has arrived by then. `source` is asked first, if given. Returns
    /// false if too many chunks are wanted already, or there is nobody to ask.
    pub fn want(&mut self, at: Instant, ring: RingId, chunk: ChunkId, source: Option<ServerId>) -> bool {
        let sources = [self.seats.others(ring, source), self.seats.leavers(ring)].concat();
        self.fetcher.want(at, ring, chunk, sources, source.is_some())
    }

    /// Fetches a chunk again that was lost or damaged. If that fails, the next reconciliation finds it missing.
    pub fn mend(&mut self, now: Instant, ring: RingId, chunk: ChunkId) {
        if !self.local_chunks.disk.keeps(&chunk) {
            self.want(now, ring, chunk, None);
        }
    }

    /// Mends a chunk that we had, and may have vouched for.
    pub fn replace_damaged(&mut self, now: Instant, ring: RingId, chunk: ChunkId) {
        self.mend(now, ring, chunk);
        self.damaged.push((ring, chunk));
    }

    /// The rings in which a damaged chunk could not be replaced, since the last call.
    pub fn take_unmended(&mut self) -> Vec<RingId> {
        let settled = self.damaged.extract_if(.., |(_, chunk)| !self.fetcher.wants(chunk));
        settled.filter(|(_, chunk)| self.local_chunks.size(chunk).is_none()).map(|(ring, _)| ring).collect()
    }

    /// Stores a chunk whose hash has been checked, and sends it on to the members that are waiting for it.
    pub fn keep(
        &mut self,
        now: Instant,
        ring: RingId,
        chunk: ChunkId,
        bytes: Blob,
        owner: Option<Owner>,
        out: &mut Vec<Action>,
    ) {
        let mut others = self.offered_by.remove(&chunk).unwrap_or_default();
        let owner = owner.or_else(|| others.pop_first());
        self.fetcher.arrived(chunk, &bytes, out);
        self.unsaved.add(self.seats.time(ring).unwrap_or_default(), chunk, bytes.len() as u64, owner);
        self.local_chunks.put(now, chunk, bytes, self.lease_for(ring, owner), out);
        for other in others {
            self.local_chunks.lease(chunk, self.lease_for(ring, Some(other)), out);
        }
    }

    /// Stores a chunk that has been held in memory, if there is room for it. Returns whether it did.
    pub fn claim(
        &mut self,
        now: Instant,
        ring: RingId,
        chunk: ChunkId,
        owner: Option<Owner>,
        out: &mut Vec<Action>,
    ) -> bool {
        let is_new =
            |_: &Blob| self.local_chunks.size(&chunk).is_none() && !self.local_chunks.disk.nearly_full();
        self.unstored
            .get(&chunk)
            .filter(is_new)
            .map(|bytes| self.keep(now, ring, chunk, bytes, owner, out))
            .is_some()
    }

    /// Stores a chunk that was wanted, if there is room. The disk may have filled since we asked, and far more may be
    /// wanted than its reserve holds. Only the replacement for a damaged chunk may use the reserve.
    fn receive(&mut self, now: Instant, ring: RingId, chunk: ChunkId, bytes: Blob, out: &mut Vec<Action>) {
        if self.local_chunks.disk.nearly_full() && self.damaged.iter().all(|(_, damaged)| *damaged != chunk) {
            self.fetcher.arrived(chunk, &bytes, out);
            self.unstored.hold(now, self.seats.me, chunk, bytes);
        } else {
            self.keep(now, ring, chunk, bytes, None, out);
        }
    }

    /// Pushes a chunk to the members that the client's relay plan has us send it to, along with the rest of the
    /// plan.
    ///
    /// Only one relay to each member is kept, and relays to us are dropped, so a hostile plan cannot make a chunk
    /// loop or multiply.
    pub fn push(
        &mut self,
        ring: RingId,
        chunk: ChunkId,
        bytes: &Blob,
        relays: &[Relay],
        out: &mut Vec<Action>,
    ) {
        let me = self.seats.me;
        let mut onward: Vec<_> = relays.iter().take(RING_MEMBERS).filter(|r| r.to != me).copied().collect();
        onward.sort_by_key(|relay| relay.to);
        onward.dedup_by_key(|relay| relay.to);
        for (to, _) in self.seats.others(ring, None).into_iter().rev() {
            if onward.contains(&Relay { from: me, to }) {
                let relays = onward.iter().filter(|relay| relay.from != me).copied().collect();
                out.push(transfer(to, ring, chunk, Transfer::Push { bytes: bytes.clone(), relays }));
                self.fetcher.pushed.note(chunk, to);
            }
        }
    }

    /// Handles another server's message about one chunk.
    pub fn on_transfer(
        &mut self,
        now: Instant,
        from: ServerId,
        ring: RingId,
        chunk: ChunkId,
        message: Transfer,
        out: &mut Vec<Action>,
    ) {
        match message {
            // ⚠ Answer from the disk, whatever we know of the ring. A leaver may have the only honest copy, and knows
            // nothing of the ring after a restart, nor of the rings that split off from it (rule M3).
            Transfer::Want { wait } => self.serve(Request { from, ring, chunk, wait }, false, out),
            Transfer::Expect if self.fetcher.pushed.take(chunk, from) => {
                out.push(transfer(from, ring, chunk, Transfer::Coming));
            }
            Transfer::Expect => self.serve(Request { from, ring, chunk, wait: true }, false, out),
            Transfer::Refill => self.serve(Request { from, ring, chunk, wait: false }, true, out),
            _ if !self.seats.keeps(ring, chunk.project) && !self.fetcher.is_for_refill(&chunk) => {}
            Transfer::Push { .. } if !self.seats.shares(from, ring, chunk.project) => {}
            Transfer::Lack => self.fetcher.refused(now, from, chunk, out),
            Transfer::Coming => self.fetcher.on_coming(now, from, chunk),
            Transfer::Here(bytes) | Transfer::Push { bytes, .. } if !is_genuine(chunk, &bytes) => {
                let (peer, why) = (Peer::Server(from), Invalid::Content);
                out.push(Action::Notice(Notice::Misbehaved { peer, why }));
                self.fetcher.pushed_to_us.note(chunk, from);
                self.fetcher.shun(now, from, out);
                self.fetcher.refused(now, from, chunk, out);
            }
            Transfer::Here(bytes) if self.fetcher.wants(&chunk) => {
                self.fetcher.delivered(now, from, chunk);
                self.receive(now, ring, chunk, bytes, out);
            }
            Transfer::Here(bytes) if self.fetcher.is_for_refill(&chunk) => {
                self.fetcher.delivered(now, from, chunk);
                self.fetcher.arrived(chunk, &bytes, out);
            }
            Transfer::Here(_) | Transfer::Taken | Transfer::SentBy(_) => {}
            Transfer::Take => self.take_over(now, from, ring, chunk, out),
            Transfer::Push { bytes, relays } => {
                self.push(ring, chunk, &bytes, &relays, out);
                if self.fetcher.wants(&chunk) {
                    self.fetcher.delivered(now, from, chunk);
                    self.receive(now, ring, chunk, bytes, out);
                } else {
                    self.fetcher.pushed_to_us.note(chunk, from);
                    self.unstored.hold(now, from, chunk, bytes);
                }
            }
        }
    }

    /// Handles a request to take over a chunk of an unfinished upload. It comes from a former member, or from any member
    /// while we are a newcomer, and is repeated until we answer that we have the chunk.
    fn take_over(
        &mut self,
        now: Instant,
        from: ServerId,
        ring: RingId,
        chunk: ChunkId,
        out: &mut Vec<Action>,
    ) {
        let mut givers = self.seats.recent_leavers(ring, self.lease);
        if self.seats.is_newcomer(ring, self.lease) {
            givers.extend(self.seats.others(ring, None));
        }
        let Some(leaver) = givers.into_iter().find(|(server, _)| *server == from) else { return };
        if self.local_chunks.kept(&chunk).is_some() {
            out.push(transfer(from, ring, chunk, Transfer::Taken));
        } else if !self.fetcher.wants(&chunk)
            && self.fetcher.has_room_to_spare()
            && self.admits(now, ring, chunk.project, None)
            && self.charge_leaver(now, from, ring, chunk.project)
        {
            self.fetcher.want(
                now,
                ring,
                chunk,
                [vec![leaver], self.seats.others(ring, None)].concat(),
                false,
            );
        }
    }

    /// Counts one more chunk from this leaver, unless it has had its share of our disk, or of the project's bound.
    fn charge_leaver(&mut self, now: Instant, leaver: ServerId, ring: RingId, project: ProjectId) -> bool {
        self.handed_over.retain(|_, (_, expires)| now < *expires);
        let disk = &self.local_chunks.disk;
        let of_disk = disk.space().map(|space| (None, space.room() / HANDED_OVER_ONE_IN));
        let of_project = unsaved::limit(ring, project, &self.seats)
            .map(|limit| (Some(project), limit.saturating_mul(HANDED_OVER_BOUNDS)));
        let shares = of_disk.into_iter().chain(of_project);
        let used = |of| self.handed_over.get(&(leaver, of)).map_or(0, |(bytes, _)| *bytes);
        if disk.nearly_full() || shares.clone().any(|(of, share)| used(of) >= share) {
            return false;
        }
        for (of, _) in shares {
            let (bytes, expires) = self.handed_over.entry((leaver, of)).or_default();
            (*bytes, *expires) = (*bytes + CHUNK_BYTES, now + self.lease);
        }
        true
    }

    /// Acknowledges a request for a chunk, and answers it from memory or has the chunk read.
    fn serve(&mut self, request: Request, is_refill: bool, out: &mut Vec<Action>) {
        out.push(transfer(request.from, request.ring, request.chunk, Transfer::Coming));
        if is_refill || !self.serve_from_memory(request, out) {
            self.supply.queue(request, is_refill);
        }
    }

    /// Returns whether the request is dealt with. With `wait`, a chunk that we are still fetching is sent on when it
    /// arrives.
    fn serve_from_memory(
        &mut self,
        Request { from, ring, chunk, wait }: Request,
        out: &mut Vec<Action>,
    ) -> bool {
        let bytes = self.local_chunks.recent(&chunk).or_else(|| self.unstored.get(&chunk));
        let sent = bytes.map(|bytes| out.push(transfer(from, ring, chunk, Transfer::Here(bytes))));
        sent.is_some() || wait && self.fetcher.promise(chunk, from)
    }

    /// Answers the requests whose chunks have been read.
    pub fn serve_from_disk(&mut self, now: Instant, out: &mut Vec<Action>) {
        for (request, Found { was_listed, bytes }) in self.supply.poll(now, out) {
            let Request { from, ring, chunk, .. } = request;
            if let Some(bytes) = bytes {
                out.push(transfer(from, ring, chunk, Transfer::Here(bytes)));
                continue;
            }
            if !self.serve_from_memory(request, out) {
                out.push(transfer(from, ring, chunk, Transfer::Lack));
            }
            if was_listed && self.seats.keeps(ring, chunk.project) {
                self.replace_damaged(now, ring, chunk);
            }
        }
    }
}

fn is_genuine(chunk: ChunkId, bytes: &Blob) -> bool {
    bytes.len() as u64 <= CHUNK_BYTES && Hash::of_bytes(bytes) == chunk.hash
}
