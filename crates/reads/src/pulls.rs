//! Fetches chunks by hash from other servers.
//!
//! A chunk is requested from one source at a time, and from the next if that source is late, lacks the chunk, or
//! lies. Known liars are asked last. A late answer still counts, so asking the next source is a hedge, and
//! [`Hedges`] limits how many there are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::{HedgeTimer, Hedges, Instant, PeerHealth};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Hash, Invalid, ServerId};
use keel_wire::reads::{Purpose, ToMirror};

use crate::ctx::Ctx;

/// The most chunks that one message may ask for. They are up to 1 MiB each, and the source reads them at once.
pub const CHUNKS_A_FETCH: usize = 8;

/// How long a source may take beyond its round trip, while there are other sources to ask.
const READ_PATIENCE: Duration = Duration::from_millis(80);
const STREAM_PATIENCE: Duration = Duration::from_millis(1500);
/// The extra time for each large chunk in flight. Such chunks queue behind each other, and a hedge would move them
/// twice.
const LARGE_CHUNK_TIME: Duration = Duration::from_millis(60);
/// How long the last source may take.
const LAST_PATIENCE: Duration = Duration::from_secs(3);

/// The chunks that are being fetched for one purpose. `W` identifies a waiter.
pub struct Pulls<W> {
    purpose: Purpose,
    pulls: BTreeMap<ChunkId, Pull<W>>,
    timers: BTreeSet<(Instant, ChunkId)>,
    hedges: Hedges,
    peer_healths: BTreeMap<ServerId, PeerHealth>,
    waiting: usize,
}

struct Pull<W> {
    waiters: Vec<W>,
    /// The requests for this chunk, oldest first.
    asks: Vec<Ask>,
    timer: HedgeTimer,
    wake: Instant,
}

struct Ask {
    source: ServerId,
    at: Instant,
    answered: bool,
}

/// A chunk that no source supplied.
pub struct Failure<W> {
    pub chunk: ChunkId,
    pub waiters: Vec<W>,
}

impl<W> Pulls<W> {
    pub fn new(purpose: Purpose) -> Self {
        let (pulls, timers, peer_healths) = Default::default();
        Self { purpose, pulls, timers, hedges: Hedges::for_server(), peer_healths, waiting: 0 }
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.timers.first().map(|(due, _)| *due)
    }

    /// Joins the pull of this chunk, or starts one at the next poll.
    pub fn want(&mut self, now: Instant, chunk: ChunkId, waiter: W) {
        let pull = self.pulls.entry(chunk).or_insert_with(|| {
            self.timers.insert((now, chunk));
            Pull { waiters: Vec::new(), asks: Vec::new(), timer: self.hedges.begin(), wake: now }
        });
        pull.waiters.push(waiter);
        self.waiting += 1;
    }

    /// Handles a source's answer. Returns the chunk and its waiters, if it was wanted and has the right hash.
    pub fn receive(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        chunk: ChunkId,
        bytes: Option<Blob>,
    ) -> Option<(Blob, Vec<W>)> {
        let now = ctx.now.instant;
        self.hedges.heard(from);
        let Pull { asks, timer, .. } = self.pulls.get_mut(&chunk)?;
        let nth = asks.iter().position(|ask| ask.source == from && !ask.answered)?;
        asks[nth].answered = true;
        match bytes {
            Some(bytes) if Hash::of_bytes(&bytes) == chunk.hash => {
                for overtaken in asks[..nth].iter().filter(|ask| !ask.answered) {
                    self.peer_healths.entry(overtaken.source).or_default().missed(now);
                }
                self.peer_healths.entry(from).or_default().answered(asks[nth].at);
                self.hedges.answered(timer, now.since(asks[nth].at + ctx.topology.round_trip(from)));
                return Some((bytes, self.end(chunk).waiters));
            }
            Some(_) => ctx.blame(from, Invalid::Content),
            None => {}
        }
        if nth + 1 == asks.len() || asks.iter().all(|ask| ask.answered) {
            self.wake_at(now, chunk);
        }
        None
    }

    fn wake_at(&mut self, wake: Instant, chunk: ChunkId) {
        let pull = self.pulls.get_mut(&chunk).expect("only a pull that runs has a timer");
        self.timers.remove(&(std::mem::replace(&mut pull.wake, wake), chunk));
        self.timers.insert((wake, chunk));
    }

    fn end(&mut self, chunk: ChunkId) -> Pull<W> {
        let pull = self.pulls.remove(&chunk).expect("only a pull that runs is ended");
        self.timers.remove(&(pull.wake, chunk));
        self.waiting -= pull.waiters.len();
        pull
    }

    /// Sends the requests that are due, and returns the pulls that have run out of sources. `sources` lists the
    /// servers to ask, best first.
    pub fn poll(&mut self, ctx: &mut Ctx, sources: impl FnOnce() -> Vec<ServerId>) -> Vec<Failure<W>> {
        let mut failures = Vec::new();
        if self.deadline().is_none_or(|due| !ctx.passed(due)) {
            return failures;
        }
        let (sources, mut fetches) = (sources(), BTreeMap::<_, Vec<_>>::new());
        while let Some(&(_, chunk)) = self.timers.first().filter(|(due, _)| ctx.passed(*due)) {
            if let Err(allowed_at) = self.hedge(ctx.now.instant, chunk, sources.len()) {
                self.wake_at(allowed_at, chunk);
            } else if let Some(source) = self.ask_next(ctx, chunk, &sources) {
                fetches.entry(source).or_default().push(chunk);
            } else {
                failures.push(Failure { chunk, waiters: self.end(chunk).waiters });
            }
        }
        for (source, chunks) in fetches {
            for chunks in chunks.chunks(CHUNKS_A_FETCH) {
                ctx.send(source, ToMirror::FetchChunks(self.purpose, chunks.to_vec()));
            }
        }
        failures
    }

    /// `Ok` if the next source may be asked now, or else the time at which it may. Only a request that overlaps an
    /// unanswered one counts as a hedge.
    fn hedge(&mut self, now: Instant, chunk: ChunkId, sources: usize) -> Result<(), Instant> {
        let Pull { asks, timer, .. } = self.pulls.get_mut(&chunk).expect("only a pull that runs has a timer");
        let is_awaited = asks.last().is_some_and(|ask| !ask.answered && asks.len() < sources);
        if is_awaited { self.hedges.hedge(now, timer) } else { Ok(()) }
    }

    fn ask_next(&mut self, ctx: &Ctx, chunk: ChunkId, sources: &[ServerId]) -> Option<ServerId> {
        let patience = match self.purpose {
            Purpose::Read => READ_PATIENCE,
            Purpose::Stream => {
                (READ_PATIENCE + LARGE_CHUNK_TIME * self.pulls.len() as u32).min(STREAM_PATIENCE)
            }
        };
        let (now, Pull { asks, timer, .. }) = (ctx.now.instant, self.pulls.get_mut(&chunk)?);
        for source in sources.iter().filter(|source| self.hedges.is_silent(now, **source)) {
            self.peer_healths.entry(*source).or_default().doubt(now);
        }
        let unasked = sources.iter().filter(|source| asks.iter().all(|ask| ask.source != **source));
        let &source = unasked.min_by_key(|&source| {
            // A doubted source is tried only if there is a hedge token, with which the pull can move on promptly.
            let avoided = (self.peer_healths.get(source)).is_some_and(|health| {
                health.is_avoided(now) || health.is_doubted() && !self.hedges.has_token()
            });
            (ctx.is_liar(*source), avoided)
        })?;
        self.peer_healths.entry(source).or_default().asked(now);
        let patience = if asks.len() + 1 < sources.len() { patience } else { LAST_PATIENCE };
        let wake = self.hedges.asked(timer, source, now + ctx.topology.round_trip(source), patience);
        asks.push(Ask { source, at: now, answered: false });
        self.wake_at(wake, chunk);
        Some(source)
    }
}
