//! Fetching chunks from the other members.
//!
//! - A chunk is requested from one member at a time. The next member is asked if that one lacks the chunk, sends
//!   wrong bytes or is silent.
//! - Each member is asked for at most a [`Window`] of chunks at once. There is no other flow control.
//! - Once every member has failed twice, the chunk is given up. Callers see that it is neither wanted nor stored.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keel_machine::flow::BanList;
use keel_machine::{Action, Instant, Notice, Peer, RareEvent};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, RingId, ServerId};
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};

use crate::window::Window;

/// The most chunks that may be wanted at once.
const MAX_WANTS: usize = 32 * 1024;
const ROUNDS: usize = 2;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(300);

/// A member counts as silent if it delivers nothing for this long, plus two round trips.
const SILENCE: Duration = Duration::from_secs(2);
/// A request counts as dropped after this long, even if the member is delivering other chunks.
const DROPPED: Duration = Duration::from_secs(10);
/// How long a member that was silent or lied is asked last.
const SHUNNED_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Fetcher {
    wants: BTreeMap<ChunkId, Want>,
    sources: BTreeMap<ServerId, Source>,
    /// The sources that are asked last.
    shunned: BanList,
    /// The wanted chunks that are not queued at any source yet, by the time at which they will be.
    scheduled: BTreeSet<(Instant, ChunkId)>,
    /// The chunks that have arrived or been given up on. The intake empties this list.
    pub settled: Vec<ChunkId>,
}

/// A chunk that is being fetched.
struct Want {
    ring: RingId,
    sources: Vec<ServerId>,
    /// How many requests for the chunk have failed. This also selects the source that is asked now.
    failures: usize,
    /// Whether the client said that the first source is receiving the chunk, so that it is worth waiting for.
    relayed: bool,
    /// The members that we have promised to send the chunk to as soon as it arrives.
    promised: BTreeSet<ServerId>,
    /// The chunk's time in [`Fetcher::scheduled`], if it is there.
    scheduled_at: Option<Instant>,
}

/// A server that chunks are fetched from.
struct Source {
    round_trip: Duration,
    window: Window,
    /// The chunks that wait for room in the window.
    queued: VecDeque<ChunkId>,
    /// The outstanding requests, with the time at which each was sent.
    asked: BTreeMap<ChunkId, Instant>,
    /// When the source last delivered a chunk, or when it was first asked after being idle.
    heard: Instant,
    /// A delivery lifts the source's ban, since the source may only have been delayed. That can happen again only
    /// from this time on.
    forgivable_from: Instant,
}

impl Want {
    fn source(&self) -> ServerId {
        self.sources[self.failures % self.sources.len()]
    }
}

impl Source {
    fn new(round_trip: Duration) -> Self {
        let (never, queued, asked) = (Instant::default(), VecDeque::new(), BTreeMap::new());
        Self { round_trip, window: Window::default(), queued, asked, heard: never, forgivable_from: never }
    }

    fn silent_at(&self) -> Instant {
        self.heard + SILENCE + self.round_trip * 2
    }

    fn deadline(&self) -> Option<Instant> {
        self.asked.values().min().map(|oldest| self.silent_at().min(*oldest + DROPPED))
    }
}

impl Fetcher {
    pub fn wants(&self, chunk: &ChunkId) -> bool {
        self.wants.contains_key(chunk)
    }

    /// Whether we can fetch more chunks at another server's request without crowding out uploads and repairs.
    pub fn has_room_to_spare(&self) -> bool {
        self.wants.len() < MAX_WANTS / 8
    }

    /// Starts fetching a chunk at `at`. `sources` are the servers to ask in turn, with the round trip to each.
    /// Returns false if there is no room, or no source.
    pub fn want(
        &mut self,
        at: Instant,
        ring: RingId,
        chunk: ChunkId,
        sources: Vec<(ServerId, Duration)>,
        relayed: bool,
    ) -> bool {
        if self.wants(&chunk) || self.wants.len() >= MAX_WANTS || sources.is_empty() {
            return self.wants(&chunk);
        }
        for (server, round_trip) in &sources {
            self.sources.entry(*server).or_insert_with(|| Source::new(*round_trip));
        }
        let mut sources: Vec<_> = sources.into_iter().map(|(server, _)| server).collect();
        let is_shunned = |server: &ServerId| self.shunned.contains(at, *server);
        // Wait only for the source that the client planned. Waiting for another could form a cycle of members that
        // wait for each other.
        let relayed = relayed && !is_shunned(&sources[0]);
        sources.sort_by_key(is_shunned);
        let promised = BTreeSet::new();
        self.wants
            .insert(chunk, Want { ring, sources, failures: 0, relayed, promised, scheduled_at: Some(at) });
        self.scheduled.insert((at, chunk));
        true
    }

    /// Promises to send a chunk to `to` when it arrives. Returns false unless the first request for the chunk is
    /// still under way, to some server other than `to`.
    pub fn promise(&mut self, chunk: ChunkId, to: ServerId) -> bool {
        let want = self.wants.get_mut(&chunk).filter(|want| want.failures == 0 && want.source() != to);
        want.map(|want| want.promised.insert(to)).is_some()
    }

    /// Handles a source's acknowledgement of a request, which measures the round trip.
    pub fn on_coming(&mut self, now: Instant, from: ServerId, chunk: ChunkId) {
        let Some(source) = self.sources.get_mut(&from) else { return };
        let Some(asked) = source.asked.get(&chunk) else { return };
        source.window.on_echo(now, now.since(*asked));
    }

    /// Records that a source delivered a chunk, and adjusts the source's window.
    pub fn delivered(&mut self, now: Instant, from: ServerId, chunk: ChunkId) {
        let Some(source) = self.sources.get_mut(&from) else { return };
        if source.forgivable_from <= now && self.shunned.contains(now, from) {
            self.shunned.lift(from);
            source.forgivable_from = now + SHUNNED_FOR;
        }
        let Some(asked) = source.asked.get(&chunk) else { return };
        source.window.on_chunk(now.since(*asked), source.asked.len());
        source.heard = now;
    }

    /// Stops fetching a chunk that has arrived by any route, and sends it to the members that it was promised to.
    pub fn arrived(&mut self, chunk: ChunkId, bytes: &Blob, out: &mut Vec<Action>) {
        let Some(want) = self.wants.remove(&chunk) else { return };
        if let Some(at) = want.scheduled_at {
            self.scheduled.remove(&(at, chunk));
        } else if self.source(want.source()).asked.remove(&chunk).is_none() {
            self.source(want.source()).queued.retain(|queued| *queued != chunk);
        }
        let here = |to| transfer(to, want.ring, chunk, Transfer::Here(bytes.clone()));
        out.extend(want.promised.iter().copied().map(here));
        self.settled.push(chunk);
    }

    pub fn refused(&mut self, now: Instant, from: ServerId, chunk: ChunkId, out: &mut Vec<Action>) {
        if self.sources.get_mut(&from).is_some_and(|source| source.asked.remove(&chunk).is_some()) {
            self.try_next(now, chunk, out);
        }
    }

    /// Moves all of this member's requests to other sources, and asks this member last for a while.
    pub fn shun(&mut self, now: Instant, server: ServerId, out: &mut Vec<Action>) {
        let Some(source) = self.sources.get_mut(&server) else { return };
        self.shunned.ban(now, server, SHUNNED_FOR);
        source.window.close();
        let owed = std::mem::take(&mut source.asked).into_keys().chain(std::mem::take(&mut source.queued));
        owed.for_each(|chunk| self.try_next(now, chunk, out));
    }

    pub fn give_up_on_silence(&mut self, now: Instant, out: &mut Vec<Action>) {
        let late = self.sources.iter().filter(|(_, source)| source.deadline().is_some_and(|at| at <= now));
        for server in late.map(|(server, _)| *server).collect::<Vec<_>>() {
            let source = &self.sources[&server];
            let ring = source.asked.keys().next().map(|chunk| self.wants[chunk].ring);
            out.extend(ring.map(|ring| Action::Notice(Notice::Rare(ring, RareEvent::ChunkOverdue))));
            self.shun(now, server, out);
        }
    }

    /// Fills each source's window.
    pub fn ask(&mut self, now: Instant, out: &mut Vec<Action>) {
        while let Some(&(at, chunk)) = self.scheduled.first()
            && at <= now
        {
            self.scheduled.pop_first();
            let want = self.wants.get_mut(&chunk).expect("what rests is wanted");
            want.scheduled_at = None;
            let server = want.source();
            self.source(server).queued.push_back(chunk);
        }
        for (server, source) in &mut self.sources {
            if source.asked.is_empty() {
                source.heard = now;
            }
            while source.asked.len() < source.window.chunks()
                && let Some(chunk) = source.queued.pop_front()
            {
                let want = &self.wants[&chunk];
                let wait = want.relayed && want.failures == 0;
                out.push(transfer(*server, want.ring, chunk, Transfer::Want { wait }));
                source.asked.insert(chunk, now);
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let scheduled = self.scheduled.first().map(|(at, _)| *at);
        self.sources.values().filter_map(Source::deadline).chain(scheduled).min()
    }

    /// Moves a chunk on to its next source, or gives it up. The chunk must not be in any source's queue or window.
    fn try_next(&mut self, now: Instant, chunk: ChunkId, out: &mut Vec<Action>) {
        let want = self.wants.get_mut(&chunk).expect("what was asked for is wanted");
        let broken = std::mem::take(&mut want.promised);
        out.extend(broken.into_iter().map(|to| transfer(to, want.ring, chunk, Transfer::Lack)));
        want.failures += 1;
        if want.failures == ROUNDS * want.sources.len() {
            self.wants.remove(&chunk);
            self.settled.push(chunk);
        } else {
            let at =
                if want.failures.is_multiple_of(want.sources.len()) { now + BETWEEN_ROUNDS } else { now };
            want.scheduled_at = Some(at);
            self.scheduled.insert((at, chunk));
        }
    }

    fn source(&mut self, server: ServerId) -> &mut Source {
        self.sources.get_mut(&server).expect("a want's sources are known")
    }
}

/// The action that sends another member a message about one chunk.
pub fn transfer(to: ServerId, ring: RingId, chunk: ChunkId, message: Transfer) -> Action {
    Action::Send(Peer::Server(to), Message::Chunks(ToChunks::Member { ring, chunk, message }))
}
