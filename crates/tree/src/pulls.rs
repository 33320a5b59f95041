//! Fetches chunks by hash. Each is asked of one source at a time, and of the next when that one is late,
//! lacks it or lies. A late answer still counts, so asking the next is a hedge.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Hash, Invalid, ServerId};
use keel_wire::tree::{Purpose, ToHolder};

use crate::turn::Turn;

/// The most that one message may ask for.
pub const CHUNKS_A_FETCH: usize = 64;

/// What a source is allowed beyond its round trip, while there are others to ask.
const READ_PATIENCE: Duration = Duration::from_millis(80);
const COPY_PATIENCE: Duration = Duration::from_millis(1500);
/// Large chunks queue behind each other, and a hedge would move them twice.
const LARGE_CHUNK_TIME: Duration = Duration::from_millis(60);
/// What the last source is allowed.
const LAST_PATIENCE: Duration = Duration::from_secs(3);

/// A copy draws on this many sources at once.
const COPY_STRIPES: usize = 3;

/// How long a source is asked last. A late one is forgiven by its next good answer.
const LATE_TERM: Duration = Duration::from_secs(3);
const LIAR_TERM: Duration = Duration::from_secs(60);

/// `W` is whoever waits for a chunk.
pub struct Pulls<W> {
    purpose: Purpose,
    pulls: BTreeMap<ChunkId, Pull<W>>,
    timers: BTreeSet<(Instant, ChunkId)>,
    late: BTreeMap<ServerId, Instant>,
    liars: BTreeMap<ServerId, Instant>,
    waiting: usize,
}

struct Pull<W> {
    waiters: Vec<W>,
    asked: Vec<ServerId>,
    /// Those of them that have not answered.
    silent: Vec<ServerId>,
    due: Instant,
}

/// A chunk that no source gave.
pub struct Failure<W> {
    pub chunk: ChunkId,
    pub waiters: Vec<W>,
    /// Whether they all answered.
    pub denied: bool,
}

impl<W> Pulls<W> {
    pub fn new(purpose: Purpose) -> Self {
        let (late, liars) = Default::default();
        Self { purpose, pulls: BTreeMap::new(), timers: BTreeSet::new(), late, liars, waiting: 0 }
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
            Pull { waiters: Vec::new(), asked: Vec::new(), silent: Vec::new(), due: now }
        });
        pull.waiters.push(waiter);
        self.waiting += 1;
    }

    /// The chunk and its waiters, if it was wanted and has the right hash.
    pub fn receive(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        chunk: ChunkId,
        bytes: Option<Blob>,
    ) -> Option<(Blob, Vec<W>)> {
        self.late.remove(&from);
        let pull = self.pulls.get_mut(&chunk).filter(|pull| pull.silent.contains(&from))?;
        match bytes {
            Some(bytes) if Hash::of_bytes(&bytes) == chunk.hash => {
                return Some((bytes, self.end(chunk).waiters));
            }
            Some(_) => {
                turn.blame(from, Invalid::Content);
                self.liars.insert(from, turn.after(LIAR_TERM));
            }
            None => {}
        }
        pull.silent.retain(|source| *source != from);
        if pull.asked.last() == Some(&from) || pull.silent.is_empty() {
            self.timers.remove(&(pull.due, chunk));
            pull.due = turn.now.instant;
            self.timers.insert((pull.due, chunk));
        }
        None
    }

    fn end(&mut self, chunk: ChunkId) -> Pull<W> {
        let pull = self.pulls.remove(&chunk).expect("only a pull that runs is ended");
        self.timers.remove(&(pull.due, chunk));
        self.waiting -= pull.waiters.len();
        pull
    }

    /// Asks for what is due. `sources` gives whom to ask, best first.
    pub fn poll(&mut self, turn: &mut Turn, sources: impl FnOnce() -> Vec<ServerId>) -> Vec<Failure<W>> {
        let mut failures = Vec::new();
        if self.deadline().is_none_or(|due| !turn.passed(due)) {
            return failures;
        }
        let (sources, mut fetches) = (sources(), BTreeMap::<_, Vec<_>>::new());
        while let Some(&(_, chunk)) = self.timers.first().filter(|(due, _)| turn.passed(*due)) {
            self.timers.pop_first();
            let pull = &self.pulls[&chunk];
            if let Some(last) = pull.asked.last().filter(|last| pull.silent.contains(last)) {
                self.late.insert(*last, turn.after(LATE_TERM));
            }
            if let Some(source) = self.ask_next(turn, chunk, &sources) {
                fetches.entry(source).or_default().push(chunk);
            } else {
                let Pull { waiters, silent, .. } = self.end(chunk);
                failures.push(Failure { chunk, waiters, denied: silent.is_empty() });
            }
        }
        for (source, chunks) in fetches {
            for chunks in chunks.chunks(CHUNKS_A_FETCH) {
                turn.send(source, ToHolder::FetchChunks(self.purpose, chunks.to_vec()));
            }
        }
        failures
    }

    fn ask_next(&mut self, turn: &Turn, chunk: ChunkId, sources: &[ServerId]) -> Option<ServerId> {
        let (stripes, patience) = match self.purpose {
            Purpose::Read => (1, READ_PATIENCE),
            Purpose::Stream => {
                (1, (READ_PATIENCE + LARGE_CHUNK_TIME * self.pulls.len() as u32).min(COPY_PATIENCE))
            }
            Purpose::Copy => (COPY_STRIPES, COPY_PATIENCE),
        };
        let pull = self.pulls.get_mut(&chunk)?;
        let listed =
            |list: &BTreeMap<_, _>, source| list.get(source).is_some_and(|until| !turn.passed(*until));
        let stripe = usize::from(chunk.hash.0[0]) % stripes;
        let unasked = sources.iter().enumerate().filter(|(_, source)| !pull.asked.contains(source));
        let (_, &source) = unasked.min_by_key(|&(at, source)| {
            (listed(&self.liars, source), listed(&self.late, source), at != stripe)
        })?;
        pull.asked.push(source);
        pull.silent.push(source);
        let patience = if pull.asked.len() < sources.len() { patience } else { LAST_PATIENCE };
        pull.due = turn.after(turn.place.round_trip(source) + patience);
        self.timers.insert((pull.due, chunk));
        Some(source)
    }
}
