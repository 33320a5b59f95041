//! Fetching chunks from the other members.
//!
//! - A chunk is requested from one member at a time. The next member is asked if that one lacks the chunk, sends
//!   wrong bytes or is silent.
//! - Each member is asked for at most a [`Window`] of chunks at once. A refill gets the room that is left in it, within
//!   its share, and the rate that the operator has set.
//! - Once every member has failed twice, the chunk is given up. Callers see that it is neither wanted nor stored.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZero;
use std::time::Duration;

use keel_machine::flow::{BanList, RateLimit};
use keel_machine::{Action, Instant, Notice, Peer, RareEvent};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, RingId, ServerId};
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};

use crate::pushes::Pushes;
use crate::seats::Holders;
use crate::window::{PARTS, Window, parts_of};

/// The most chunks that may be wanted at once, and how many more for refills.
const MAX_WANTS: usize = 32 * 1024;
const MAX_REFILLS: usize = 16 * 1024;
const ROUNDS: usize = 2;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(300);

/// A member counts as silent if it delivers nothing for this long, plus two round trips.
const SILENCE: Duration = Duration::from_secs(2);
/// A request counts as dropped after this long, even if the member is delivering other chunks.
const DROPPED: Duration = Duration::from_secs(10);
/// How long a member that was silent or lied is asked last.
const SHUNNED_FOR: Duration = Duration::from_secs(20);
/// A member counts as slow if it takes this long to acknowledge a request, and for this long afterwards.
const SLOW_ECHO: Duration = Duration::from_secs(1);
const SLOW_FOR: Duration = Duration::from_secs(120);

pub struct Fetcher {
    wants: BTreeMap<ChunkId, Want>,
    sources: BTreeMap<ServerId, Source>,
    /// The sources that are asked last.
    shunned: BanList,
    /// The wanted chunks that are not queued at any source yet, by the time at which they will be.
    scheduled: BTreeSet<(Instant, ChunkId)>,
    /// The chunks that have arrived or been given up on. The intake empties this list.
    pub settled: Vec<ChunkId>,
    /// The same for the refills.
    pub fetched: Vec<(ChunkId, Fetched)>,
    pub pushed: Pushes,
    /// The pushes that were of no use as they came. A later request cannot count on them.
    pub pushed_to_us: Pushes,
    /// How many of the wants are for refills.
    refills: usize,
    /// The source of the refill's last chunk, and how many more parts it is to get before another is chosen.
    run: (ServerId, usize),
    runs: usize,
    rate: RateLimit<20>,
    refill_bytes_per_second: NonZero<u64>,
    waits_for_rate: bool,
}

/// How the fetch of a chunk ended.
#[derive(Clone)]
pub enum Fetched {
    From(ServerId, Blob),
    /// These sources lack the chunk. The others never answered.
    Denied(Vec<ServerId>),
}

/// A chunk that is being fetched.
struct Want {
    ring: RingId,
    sources: Vec<ServerId>,
    /// How many requests for the chunk have failed. This also selects the source that is asked now.
    failures: usize,
    /// Whether the client said that the first source is receiving the chunk, so that it is worth waiting for.
    relayed: bool,
    /// Whether that source has been asked a second time.
    is_asked_again: bool,
    /// Whether the first source's push may be on its way.
    may_be_pushed: bool,
    /// The members that we have promised to send the chunk to as soon as it arrives.
    promised: BTreeSet<ServerId>,
    /// The chunk's time in [`Fetcher::scheduled`], if it is there.
    scheduled_at: Option<Instant>,
    /// What it takes of a window.
    parts: usize,
    /// The sources that have said that they lack it.
    deniers: Vec<ServerId>,
    for_refill: bool,
    for_others: bool,
}

/// A server that chunks are fetched from.
struct Source {
    round_trip: Duration,
    window: Window,
    /// The chunks that wait for room in the window. Those that only a refill wants are in the second queue.
    queued: [VecDeque<ChunkId>; 2],
    /// The outstanding requests.
    asked: BTreeMap<ChunkId, Asked>,
    asked_by_age: BTreeSet<(Instant, ChunkId)>,
    /// Their parts of the window, and how many of those are for refills.
    asked_parts: usize,
    refill_parts: usize,
    /// When the source last acknowledged a request.
    echoed: Instant,
    /// The parts that a refill has queued since the window was last filled, or all of them if some chunk found no room.
    booked_parts: usize,
    /// When the source last delivered a chunk, or when it was first asked after being idle.
    heard: Instant,
    /// A delivery lifts the source's ban, since the source may only have been delayed. That can happen again only
    /// from this time on.
    forgivable_from: Instant,
    /// Why the source was last shunned.
    fault: Option<Fault>,
    slow_until: Instant,
}

#[derive(Clone, Copy)]
struct Asked {
    at: Instant,
    parts: usize,
    is_refill: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fault {
    Lied,
    Silent,
    /// It seemed silent, and has answered since. It may have been waiting for its own source.
    Late,
}

impl Want {
    fn new(ring: RingId, sources: Vec<ServerId>, parts: usize) -> Self {
        let (failures, relayed, promised, scheduled_at, deniers, for_refill, for_others) = Default::default();
        Self {
            ring,
            sources,
            failures,
            relayed,
            is_asked_again: false,
            may_be_pushed: false,
            promised,
            scheduled_at,
            parts,
            deniers,
            for_refill,
            for_others,
        }
    }

    fn source(&self) -> ServerId {
        self.sources[self.failures % self.sources.len()]
    }
}

impl Source {
    fn new(round_trip: Duration) -> Self {
        let (window, queued, asked, asked_by_age, asked_parts, booked_parts, heard, forgivable_from) =
            Default::default();
        Self {
            round_trip,
            window,
            queued,
            asked,
            asked_by_age,
            asked_parts,
            refill_parts: 0,
            echoed: Instant::default(),
            booked_parts,
            heard,
            forgivable_from,
            fault: None,
            slow_until: Instant::default(),
        }
    }

    fn on_answer(&mut self) {
        if self.fault == Some(Fault::Silent) {
            self.fault = Some(Fault::Late);
        }
    }

    /// The room for more of a refill's requests.
    fn spare_parts(&self) -> usize {
        let in_window = self.window.parts().saturating_sub(self.asked_parts + self.queued[0].len() * PARTS);
        let in_share = self.window.refill_parts().saturating_sub(self.refill_parts);
        in_window.min(in_share).saturating_sub(self.booked_parts)
    }

    /// Ends the request for a chunk, and returns it if there was one.
    fn close(&mut self, chunk: ChunkId) -> Option<Asked> {
        let asked = self.asked.remove(&chunk)?;
        self.asked_parts -= asked.parts;
        self.refill_parts -= if asked.is_refill { asked.parts } else { 0 };
        self.asked_by_age.remove(&(asked.at, chunk));
        Some(asked)
    }

    fn deadline(&self) -> Option<Instant> {
        let &(oldest, _) = self.asked_by_age.first()?;
        // ⚠ Our own link may be the slow one. To ask another member would then put each chunk on it twice.
        let is_on_its_way =
            self.refill_parts == self.asked_parts && self.echoed >= oldest && self.window.may_be_slow();
        let silent_at = self.heard + if is_on_its_way { DROPPED } else { SILENCE + self.round_trip * 2 };
        Some(silent_at.min(oldest + DROPPED))
    }
}

impl Fetcher {
    pub fn new(refill_bytes_per_second: NonZero<u64>) -> Self {
        let (wants, sources, shunned, scheduled, settled, fetched) = Default::default();
        let (refills, run, runs, rate, waits_for_rate) = Default::default();
        Self {
            wants,
            sources,
            shunned,
            scheduled,
            settled,
            fetched,
            pushed: Pushes::default(),
            pushed_to_us: Pushes::default(),
            refills,
            run,
            runs,
            rate,
            refill_bytes_per_second,
            waits_for_rate,
        }
    }

    pub fn is_for_refill(&self, chunk: &ChunkId) -> bool {
        self.wants.get(chunk).is_some_and(|want| want.for_refill)
    }

    /// Whether the chunk is wanted by anything but a refill, which stores its own chunks.
    pub fn wants(&self, chunk: &ChunkId) -> bool {
        self.wants.get(chunk).is_some_and(|want| want.for_others)
    }

    /// Whether we can fetch more chunks at another server's request without crowding out uploads and repairs.
    pub fn has_room_to_spare(&self) -> bool {
        self.wants.len() - self.refills < MAX_WANTS / 8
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
        if let Some(want) = self.wants.get_mut(&chunk) {
            want.for_others = true;
            return true;
        }
        if self.wants.len() - self.refills >= MAX_WANTS || sources.is_empty() {
            return false;
        }
        let mut sources = self.enlist(&sources);
        // It is the client who goes round members that are late, and it can find them only if its plans are followed.
        let excused =
            Some(sources[0]).filter(|planned| relayed && self.sources[planned].fault == Some(Fault::Late));
        let is_shunned = |server: &ServerId| Some(*server) != excused && self.shunned.contains(at, *server);
        // Wait only for the source that the client planned. Waiting for another could form a cycle of members that
        // wait for each other.
        let relayed = relayed && !is_shunned(&sources[0]);
        sources.sort_by_key(is_shunned);
        let want =
            Want { relayed, scheduled_at: Some(at), for_others: true, ..Want::new(ring, sources, PARTS) };
        self.wants.insert(chunk, want);
        self.scheduled.insert((at, chunk));
        true
    }

    /// Notes that the first source of a wanted chunk may have pushed it.
    pub fn expect(&mut self, chunk: ChunkId) {
        if let Some(want) = self.wants.get_mut(&chunk) {
            want.may_be_pushed = !self.pushed_to_us.take(chunk, want.sources[0]);
        }
    }

    /// Starts fetching a chunk for a refill, unless no member has room for it now, or the rate does not allow it.
    pub fn refill(
        &mut self,
        now: Instant,
        ring: RingId,
        chunk: ChunkId,
        size: u64,
        holders: &Holders,
    ) -> bool {
        if let Some(want) = self.wants.get_mut(&chunk) {
            self.refills += usize::from(!std::mem::replace(&mut want.for_refill, true));
            return true;
        }
        self.waits_for_rate = !self.rate.is_open(now);
        if self.waits_for_rate || self.refills >= MAX_REFILLS {
            return false;
        }
        let (mut sources, parts) = (self.enlist(&holders.members), parts_of(size));
        if (self.run.1 == 0 || !sources.contains(&self.run.0)) && !self.begin_run(now, &sources) {
            return false;
        }
        // If the first source lacks the run, the others take turns to be next.
        let turn = self.runs % sources.len();
        sources.rotate_left(turn);
        sources.extend(self.enlist(&holders.former));
        sources.sort_by_key(|server| (*server != self.run.0, self.shunned.contains(now, *server)));
        let source = self.source(sources[0]);
        source.queued[1].push_back(chunk);
        source.booked_parts += parts;
        self.wants.insert(chunk, Want { for_refill: true, ..Want::new(ring, sources, parts) });
        (self.refills, self.run.1) = (self.refills + 1, self.run.1.saturating_sub(parts));
        self.rate.spend(now, size, self.refill_bytes_per_second.get());
        true
    }

    /// Gives the refill's next chunks to the member with the most room, if any has room for a whole chunk.
    fn begin_run(&mut self, now: Instant, members: &[ServerId]) -> bool {
        let rank =
            |server: &ServerId| (!self.shunned.contains(now, *server), self.sources[server].spare_parts());
        let best = members.iter().copied().rev().max_by_key(rank).filter(|server| rank(server).1 >= PARTS);
        best.map(|server| (self.run, self.runs) = ((server, PARTS), self.runs + 1)).is_some()
    }

    fn enlist(&mut self, sources: &[(ServerId, Duration)]) -> Vec<ServerId> {
        for (server, round_trip) in sources {
            self.sources.entry(*server).or_insert_with(|| Source::new(*round_trip));
        }
        sources.iter().map(|(server, _)| *server).collect()
    }

    /// Stops wanting a chunk, and tells those who wanted it how that ended.
    fn end(&mut self, chunk: ChunkId, fetched: impl FnOnce(&Want) -> Fetched) -> Option<Want> {
        let want = self.wants.remove(&chunk)?;
        self.refills -= usize::from(want.for_refill);
        self.fetched.extend(want.for_refill.then(|| (chunk, fetched(&want))));
        self.settled.extend(want.for_others.then_some(chunk));
        Some(want)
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
        let Some(&Asked { at, parts, .. }) = source.asked.get(&chunk) else { return };
        if now.since(at) >= SLOW_ECHO {
            source.slow_until = now + SLOW_FOR;
        }
        source.echoed = now;
        source.window.on_echo(now, now.since(at), parts);
    }

    /// Records that a source delivered a chunk, and adjusts the source's window.
    pub fn delivered(&mut self, now: Instant, from: ServerId, chunk: ChunkId) {
        let Some(source) = self.sources.get_mut(&from) else { return };
        source.on_answer();
        if source.forgivable_from <= now && self.shunned.contains(now, from) {
            self.shunned.lift(from);
            source.forgivable_from = now + SHUNNED_FOR;
        }
        let Some(&Asked { at, parts, is_refill }) = source.asked.get(&chunk) else { return };
        source.window.on_chunk(now.since(at), parts, source.asked_parts);
        if is_refill {
            source.window.on_refilled(now.since(at), parts, source.refill_parts);
        }
        source.heard = now;
    }

    /// Stops fetching a chunk that has arrived by any route, and sends it to the members that it was promised to.
    pub fn arrived(&mut self, chunk: ChunkId, bytes: &Blob, out: &mut Vec<Action>) {
        let Some(want) = self.end(chunk, |want| Fetched::From(want.source(), bytes.clone())) else { return };
        if let Some(at) = want.scheduled_at {
            self.scheduled.remove(&(at, chunk));
        } else if self.source(want.source()).close(chunk).is_none() {
            self.source(want.source())
                .queued
                .iter_mut()
                .for_each(|queue| queue.retain(|queued| *queued != chunk));
        }
        let here = |to| transfer(to, want.ring, chunk, Transfer::Here(bytes.clone()));
        out.extend(want.promised.iter().copied().filter(|to| !self.pushed.take(chunk, *to)).map(here));
    }

    pub fn refused(&mut self, now: Instant, from: ServerId, chunk: ChunkId, out: &mut Vec<Action>) {
        if let Some(want) = self.wants.get_mut(&chunk).filter(|want| !want.deniers.contains(&from)) {
            want.deniers.push(from);
        }
        let Some(source) = self.sources.get_mut(&from) else { return };
        source.on_answer();
        let Some(asked) = source.close(chunk) else { return };
        if asked.is_refill {
            source.window.on_refill_denied(asked.parts);
        }
        let want = self.wants.get_mut(&chunk).expect("what was asked for is wanted");
        // Our request may have overtaken the client's offer to that source, which then did not know that the chunk is coming.
        // Another member may have it already, but is not worth asking if it may be slow.
        let is_any_slow = want.sources[1..].iter().any(|other| now < self.sources[other].slow_until);
        if is_any_slow
            && want.relayed
            && want.failures == 0
            && !std::mem::replace(&mut want.is_asked_again, true)
        {
            want.deniers.retain(|denier| *denier != from);
            self.source(from).queued[0].push_front(chunk);
        } else {
            self.try_next(now, chunk, out);
        }
    }

    /// Moves all of this member's requests to other sources, and asks this member last for a while.
    pub fn shun(&mut self, now: Instant, server: ServerId, out: &mut Vec<Action>) {
        self.shunned.ban(now, server, SHUNNED_FOR);
        let Some(source) = self.sources.get_mut(&server) else { return };
        source.window.close();
        source.fault = Some(Fault::Lied);
        (source.asked_by_age, source.asked_parts, source.refill_parts, self.run) = Default::default();
        let queued = std::mem::take(&mut source.queued).into_iter().flatten();
        let owed = std::mem::take(&mut source.asked).into_keys().chain(queued);
        owed.for_each(|chunk| self.try_next(now, chunk, out));
    }

    pub fn give_up_on_silence(&mut self, now: Instant, out: &mut Vec<Action>) {
        let late = self.sources.iter().filter(|(_, source)| source.deadline().is_some_and(|at| at <= now));
        for server in late.map(|(server, _)| *server).collect::<Vec<_>>() {
            let source = &self.sources[&server];
            let ring = source.asked.keys().next().map(|chunk| self.wants[chunk].ring);
            out.extend(ring.map(|ring| Action::Notice(Notice::Rare(ring, RareEvent::ChunkOverdue))));
            self.shun(now, server, out);
            self.source(server).fault = Some(Fault::Silent);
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
            let (server, queue) = (want.source(), usize::from(!want.for_others));
            self.source(server).queued[queue].push_back(chunk);
        }
        self.waits_for_rate &= !self.rate.is_open(now);
        for (server, source) in &mut self.sources {
            if source.asked.is_empty() {
                source.heard = now;
            }
            source.booked_parts = 0;
            for queue in &mut source.queued {
                let fits = |all, refills, want: &Want| {
                    all + want.parts <= source.window.parts()
                        && (want.for_others || refills + want.parts <= source.window.refill_parts())
                };
                while let Some(chunk) = queue
                    .pop_front_if(|chunk| fits(source.asked_parts, source.refill_parts, &self.wants[chunk]))
                {
                    let want = &self.wants[&chunk];
                    let wait = want.relayed && want.failures == 0;
                    let request = match want.for_others {
                        true if wait && want.may_be_pushed => Transfer::Expect,
                        true => Transfer::Want { wait },
                        false => Transfer::Refill,
                    };
                    out.push(transfer(*server, want.ring, chunk, request));
                    source
                        .asked
                        .insert(chunk, Asked { at: now, parts: want.parts, is_refill: !want.for_others });
                    source.refill_parts += if want.for_others { 0 } else { want.parts };
                    source.asked_by_age.insert((now, chunk));
                    source.asked_parts += want.parts;
                }
                if !queue.is_empty() {
                    source.booked_parts = source.window.parts();
                    break;
                }
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let scheduled = self.scheduled.first().map(|(at, _)| *at);
        let refills = [
            self.waits_for_rate.then(|| self.rate.opens()),
            self.fetched.first().map(|_| Instant::default()),
        ];
        self.sources.values().map(Source::deadline).chain(refills).flatten().chain(scheduled).min()
    }

    /// Moves a chunk on to its next source, or gives it up. The chunk must not be in any source's queue or window.
    fn try_next(&mut self, now: Instant, chunk: ChunkId, out: &mut Vec<Action>) {
        let want = self.wants.get_mut(&chunk).expect("what was asked for is wanted");
        let broken = std::mem::take(&mut want.promised);
        out.extend(broken.into_iter().map(|to| transfer(to, want.ring, chunk, Transfer::Lack)));
        want.failures += 1;
        if want.failures == ROUNDS * want.sources.len() {
            self.end(chunk, |want| Fetched::Denied(want.deniers.clone()));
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
