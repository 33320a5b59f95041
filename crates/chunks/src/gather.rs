//! Gathering: walking the chunk tree of some content, and fetching every chunk that this server lacks. The walk
//! advances a bounded number of steps at a time. Receipts and backfill use it, since they lease each chunk.
//!
//! The walk over a saved version goes on past a chunk that it cannot get, since the chunks that we do have must still
//! be leased. It then fetches only index chunks, which a nearly full server holds in memory.

use std::time::Duration;

use keel_machine::{Action, Instant, Lease, Owner, PrefetchClass};
use keel_proof::content::{ChunkId, Content, DistinctWalk, Visited};
use keel_proof::{Blob, Hash, Invalid, ProjectId, PublicKey, RingId, ServerId, Time};

use crate::aside::Aside;
use crate::ctx::Ctx;
use crate::periods::LEASE_MARGIN;
use crate::read_back::{Asker, Reading};

/// The most chunks that one gathering waits for.
const MISSING: usize = 64;

/// A receipt whose gathering has taken this long may expire before it can be used.
const SLOW_RECEIPT: Duration = Duration::from_secs(30);

/// The walk over one piece of content.
pub struct Gathering {
    pub ring: RingId,
    walk: DistinctWalk,
    options: Options,
    /// The chunks being fetched, each with the size that it must have. The size of an index chunk is not known.
    missing: Vec<(Hash, Option<u64>)>,
    /// The chunks being read back, with their sizes likewise.
    readings: Vec<(Hash, Option<u64>, Reading)>,
    /// The index chunk that is being read.
    index: Option<Aside<Option<Blob>>>,
    /// Why the first chunk that the walk went past is missing.
    passed_over: Option<Failure>,
    is_cut_short: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Options {
    /// The lease to put on every chunk. `None` for a version that was saved long ago, which needs none.
    pub lease: Option<Lease>,
    /// The member to ask first.
    pub source: Option<ServerId>,
    /// No chunk is fetched before this time, since it may already be on its way.
    pub fetch_from: Instant,
    pub trust: Trust,
    pub asker: Asker,
    /// The upload that asks for a receipt.
    pub owner: Option<Owner>,
    /// Only the chunks that this guest has sent count (rule X15).
    pub guest: Option<PublicKey>,
    /// When the receipt was asked for, by the ring's time.
    pub asked: Option<Time>,
}

/// Which of the chunks that the disk lists count as held without being read back.
#[derive(Clone, Copy, Default)]
pub enum Trust {
    #[default]
    Listed,
    /// Those with an upload's lease that ends after this time. A chunk gets such a lease when it is written or read
    /// back, so the lease's end tells when that was.
    LeasedPast(Time),
    Nothing,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    Complete,
    /// The gathering can go no further until a chunk has been fetched, or read back.
    Waiting,
    OutOfSteps,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// No member gave us one of the chunks.
    Unavailable,
    /// The fetcher has no room for more chunks, or a chunk could not be read just now.
    Busy,
    /// The disk is nearly full.
    Full,
    /// The project has uploaded more than its quota, and not saved it.
    OverQuota,
    /// The chunk tree is invalid. That is its author's fault, and trying again cannot help.
    Malformed(Invalid),
}

/// What a gathering that failed has left undone, besides fetching some chunk.
#[derive(Clone, Copy, Default)]
pub struct Gap {
    pub lacks_room: bool,
    /// The content's project, if the walk did not reach its end. Any chunk of that project may then be needed.
    pub unwalked: Option<ProjectId>,
}

/// The steps that gatherings may still take in this poll.
pub struct Budget {
    pub steps: usize,
}

impl Budget {
    pub fn of(steps: usize) -> Self {
        Self { steps }
    }
}

impl Gathering {
    pub fn new(
        ring: RingId,
        project: ProjectId,
        content: Content,
        options: Options,
    ) -> Result<Self, Invalid> {
        Ok(Self {
            ring,
            walk: DistinctWalk::new(project, content)?,
            options,
            missing: Vec::new(),
            readings: Vec::new(),
            index: None,
            passed_over: None,
            is_cut_short: false,
        })
    }

    /// Continues the walk. Subtrees under the index chunks in `visited` are skipped, because another gathering
    /// covers them. A failure that cuts the walk short clears `visited`, since that is then no longer true.
    pub fn advance(
        &mut self,
        now: Instant,
        budget: &mut Budget,
        visited: &mut Visited,
        ctx: &mut Ctx,
        out: &mut Vec<Action>,
    ) -> Result<Progress, Failure> {
        let progress = self.walk_on(now, budget, visited, ctx, out).inspect_err(|_| {
            visited.clear();
            self.is_cut_short = true;
        })?;
        self.passed_over.clone().filter(|_| progress == Progress::Complete).map_or(Ok(progress), Err)
    }

    /// What this failure of [`Self::advance`] has left undone.
    pub fn gap(&self, failure: &Failure) -> Gap {
        let lacks_room = *failure == Failure::Full || self.passed_over == Some(Failure::Full);
        Gap { lacks_room, unwalked: self.is_cut_short.then(|| self.walk.project()) }
    }

    fn walk_on(
        &mut self,
        now: Instant,
        budget: &mut Budget,
        visited: &mut Visited,
        ctx: &mut Ctx,
        out: &mut Vec<Action>,
    ) -> Result<Progress, Failure> {
        // A fetched chunk was stored with an upload's long lease, which must be ended even if we add no lease of
        // our own.
        let fetched = self.options.lease.or(Some(Lease::Saved(ctx.receipt_end(self.ring))));
        for (hash, size) in std::mem::take(&mut self.missing) {
            if ctx.fetcher.wants(&self.id(hash)) {
                self.missing.push((hash, size));
            } else if !self.find_and_lease(hash, size, fetched, ctx, out)? {
                let has_arrived = ctx.unstored.get(&self.id(hash)).is_some();
                if size.is_some() {
                    let is_full = has_arrived || ctx.local_chunks.disk.nearly_full();
                    self.pass_over(if is_full { Failure::Full } else { Failure::Unavailable })?;
                } else if !has_arrived {
                    return Err(Failure::Unavailable);
                }
            }
        }
        self.collect_readings(now, ctx, out)?;
        // No quota keeps out the chunks of a saved version.
        let is_admitted = self.options.asker.is_none()
            || ctx.admits(now, self.ring, self.walk.project(), self.options.owner);
        while self.missing.len() + self.readings.len() < MISSING && !self.waits_for_index() {
            if budget.steps == 0 {
                return Ok(Progress::OutOfSteps);
            }
            budget.steps -= 1;
            let Some((ChunkId { hash, .. }, size)) = self.walk.need(visited) else { break };
            if self.options.guest.is_some_and(|guest| !ctx.sent.has(&guest, self.id(hash))) {
                return Err(Failure::Unavailable);
            }
            if size.is_none() && self.is_reading_index(hash, ctx, out) {
                return Ok(Progress::Waiting);
            }
            let index = self.take_index(hash, ctx);
            if !is_admitted && ctx.local_chunks.size(&self.id(hash)).is_none() {
                return Err(Failure::OverQuota);
            }
            let lease = if ctx.claim(now, self.ring, self.id(hash), self.options.owner, out) {
                fetched
            } else {
                self.options.lease
            };
            if !(self.find_and_lease(hash, size, lease, ctx, out)?
                && (size.is_some() || self.open(hash, index, ctx)?))
            {
                match ctx
                    .unstored
                    .get(&self.id(hash))
                    .filter(|_| size.is_none() && ctx.local_chunks.disk.nearly_full())
                {
                    Some(index) => {
                        self.pass_over(Failure::Full)?;
                        self.walk.open(&index).map_err(Failure::Malformed)?;
                    }
                    None => self.fetch(now, hash, size, ctx)?,
                }
            } else if !self.trusts(hash, ctx) {
                self.readings.push((
                    hash,
                    size,
                    ctx.local_chunks.readings.begin(self.options.asker, self.id(hash)),
                ));
            }
        }
        Ok(if self.missing.is_empty() && self.readings.is_empty() {
            Progress::Complete
        } else {
            Progress::Waiting
        })
    }

    /// Whether the client may have to ask again. The next gathering must then be quicker than this one, so it must not
    /// need the device for what this one has read.
    fn is_slow(&self, ctx: &Ctx) -> bool {
        let time = ctx.seats.time(self.ring).unwrap_or_default();
        self.options.asked.is_some_and(|asked| time.since(asked) > SLOW_RECEIPT)
    }

    fn trusts(&self, hash: Hash, ctx: &Ctx) -> bool {
        let (id, chunks) = (self.id(hash), &ctx.local_chunks);
        let beyond_receipts = ctx.receipt_end(self.ring) + LEASE_MARGIN;
        let lease = || chunks.kept(&id)?.lease;
        match self.options.trust {
            Trust::Listed => true,
            Trust::LeasedPast(time) if lease() > Some(time.max(beyond_receipts)) => true,
            Trust::LeasedPast(_) | Trust::Nothing => chunks.is_recent(&id),
        }
    }

    /// Fetches the chunks that turned out to be damaged.
    fn collect_readings(
        &mut self,
        now: Instant,
        ctx: &mut Ctx,
        out: &mut Vec<Action>,
    ) -> Result<(), Failure> {
        let is_slow = self.is_slow(ctx);
        for (hash, size, reading) in std::mem::take(&mut self.readings) {
            let id = self.id(hash);
            match reading.is_sound() {
                None => self.readings.push((hash, size, reading)),
                Some(true) if is_slow => {
                    _ = ctx.local_chunks.lease(id, ctx.lease_for(self.ring, self.options.owner), out)
                }
                Some(true) => {}
                Some(false) if ctx.local_chunks.is_recent(&id) => {
                    self.find_and_lease(hash, size, self.options.lease, ctx, out)?;
                }
                Some(false) if ctx.local_chunks.disk.keeps(&id) => self.pass_over(Failure::Busy)?,
                Some(false) => self.fetch(now, hash, size, ctx)?,
            }
        }
        Ok(())
    }

    /// Returns whether the chunk is stored here. If it is, this checks its size and applies the lease.
    fn find_and_lease(
        &self,
        hash: Hash,
        size: Option<u64>,
        lease: Option<Lease>,
        ctx: &Ctx,
        out: &mut Vec<Action>,
    ) -> Result<bool, Failure> {
        let found = match lease {
            Some(lease) => ctx.local_chunks.lease(self.id(hash), lease, out),
            None => ctx.local_chunks.size(&self.id(hash)),
        };
        // Refuse content with a wrong size. Otherwise its readers would blame honest servers for slices that cannot
        // be verified.
        if found.zip(size).is_some_and(|(found, size)| found != size) {
            return Err(Failure::Malformed(Invalid::Malformed("a chunk is not of the size that is claimed")));
        }
        Ok(found.is_some())
    }

    /// Has another thread read an index chunk, unless it is in memory. That thread also looks up the chunks that the
    /// index lists, so that our own lookups of them do not wait for the device.
    fn is_reading_index(&mut self, hash: Hash, ctx: &Ctx, out: &mut Vec<Action>) -> bool {
        let id = self.id(hash);
        if self.index.is_none() && !ctx.local_chunks.is_recent(&id) && self.walked(hash, ctx).is_none() {
            let mut walk = self.walk.clone();
            self.index = Some(Aside::start(PrefetchClass::Small, out, move |disk| {
                let (index, visited) = (disk.chunk(&id)?, &mut Visited::default());
                _ = walk.open(&index);
                while let Some((chunk, Some(_))) = walk.need(visited) {
                    disk.kept(&chunk);
                }
                Some(index)
            }));
        }
        self.index.as_ref().is_some_and(|index| !index.is_ready())
    }

    /// The index that has just been read, or that a slow gathering has read before.
    fn take_index(&mut self, hash: Hash, ctx: &mut Ctx) -> Option<Blob> {
        let Some(read) = Aside::finish(&mut self.index) else { return self.walked(hash, ctx) };
        let index = read?;
        if self.is_slow(ctx) {
            ctx.walked.keep(self.id(hash), index.clone());
        }
        Some(index)
    }

    /// Only a receipt's walk may use these, since it reads back each index that it does not trust.
    fn walked(&self, hash: Hash, ctx: &Ctx) -> Option<Blob> {
        self.options.asked.and_then(|_| ctx.walked.get(&self.id(hash)))
    }

    /// Descends into an index chunk, which is new or has been `read`. Returns false if it turned out to be damaged.
    fn open(&mut self, hash: Hash, read: Option<Blob>, ctx: &Ctx) -> Result<bool, Failure> {
        let Some(index) = read.or_else(|| ctx.local_chunks.recent(&self.id(hash))) else { return Ok(false) };
        self.walk.open(&index).map(|()| true).map_err(Failure::Malformed)
    }

    fn fetch(&mut self, now: Instant, hash: Hash, size: Option<u64>, ctx: &mut Ctx) -> Result<(), Failure> {
        if ctx.local_chunks.disk.nearly_full() {
            self.pass_over(Failure::Full)?;
        }
        if size.is_some() && self.passed_over.is_some() {
            return Ok(());
        }
        if !ctx.want(now.max(self.options.fetch_from), self.ring, self.id(hash), self.options.source) {
            return if size.is_some() { self.pass_over(Failure::Busy) } else { Err(Failure::Busy) };
        }
        self.missing.push((hash, size));
        Ok(())
    }

    /// Goes on without a chunk, and fails only at the end of the walk. The walk for a receipt fails at once.
    fn pass_over(&mut self, failure: Failure) -> Result<(), Failure> {
        if self.options.asker.is_some() {
            return Err(failure);
        }
        self.passed_over.get_or_insert(failure);
        Ok(())
    }

    fn waits_for_index(&self) -> bool {
        self.missing.iter().any(|(_, size)| size.is_none())
    }

    fn id(&self, hash: Hash) -> ChunkId {
        ChunkId { project: self.walk.project(), hash }
    }
}
