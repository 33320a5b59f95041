//! Storage challenges: asking other members for random bytes of what they must keep, to find a member that has
//! dropped data.
//!
//! - A challenge names one byte of a version that is old enough to have reached every member. The answer is checked
//!   against the chunk's hash.
//! - Every other challenge picks its version by size, and the rest pick any version alike. So neither a few huge files
//!   nor many small ones can be dropped unnoticed.
//! - A member that lacks the chunk has failed only if the ring still keeps the version at that member's height.
//! - A member that is behind, has not yet checked its own chunks, or reports that it lacks some, says so. Neither that
//!   nor silence is a failure, but a long run of either is reported too.
//! - A verdict is only this server's opinion. It is shown to the operator, and changes nothing in the ring.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Action, Disk, Event, Instant, Notice, Part, Peer, PrefetchClass, Snapshot};
use keel_proof::content::{ChunkId, Need, Piece, Slice, Walk};
use keel_proof::state::{Bookmark, SampleVersion};
use keel_proof::{Hash, Height, RingId, ServerId};
use keel_wire::admin::Doubt;
use keel_wire::chunks::{Challenge, Response, ToChunks};
use keel_wire::{Message, Tag};

use crate::aside::Aside;
use crate::by_size::{BySize, PIECE_VERSIONS};
use crate::ctx::Ctx;
use crate::periods::Periods;

/// How long a challenge waits for its verdict.
const PATIENCE: Duration = Duration::from_secs(10);

/// How many times to try for a random version. Most sections of a map hold no versions, so it takes many tries.
const DRAWS: usize = 128;
/// The tries are spread over this many random rings.
const RINGS_DRAWN: usize = 8;

/// The most challenges of one member that wait for our disk. Any more are ignored.
const UNANSWERED: usize = 16;

/// A member's failures are forgotten once it has passed this many challenges in a row, or once as many draws in a row
/// have found nothing left to ask for.
const FORGIVEN_AFTER: u64 = 100;
/// A member is reported once it has left this many challenges in a row unanswered.
const EVASIVE_AFTER: u64 = 20;

/// Sends challenges, and keeps each other member's record.
pub struct Challenger {
    open: BTreeMap<Tag, OpenChallenge>,
    records: BTreeMap<ServerId, Record>,
    /// The list that was last sent to the consensus part, which puts it in status reports.
    doubts: Vec<Doubt>,
    rng: HashChainRng,
    choosing: Option<Aside<Option<OpenChallenge>>>,
    /// Whether the last challenge was to pick its version by size.
    went_by_size: bool,
    empty_draws: u64,
    next_tick: Instant,
    periods: Periods,
}

/// A challenge that has no verdict yet.
struct OpenChallenge {
    ring: RingId,
    member: ServerId,
    sample_version: SampleVersion,
    piece: Piece,
    /// Set if the member said that it lacks the chunk: the height that the member had reached.
    lacked_at: Option<Height>,
    until: Instant,
}

/// How one member has done in its challenges.
#[derive(Default)]
struct Record {
    failed: u64,
    passed_since: u64,
    unanswered: u64,
    /// The ring of the last challenge that was left unanswered.
    unanswered_in: Option<RingId>,
}

enum Verdict {
    Passed,
    Failed,
    Unanswered,
    /// The member no longer has to keep the chunk: it has left the ring, or the version is gone.
    Moot,
}

/// A hash chain. Its seed is secret, so no member can predict what it will be asked.
struct HashChainRng(Hash);

impl Challenger {
    pub fn new(now: Instant, seed: Hash, periods: Periods) -> Self {
        let (open, records, doubts) = Default::default();
        Self {
            open,
            records,
            doubts,
            rng: HashChainRng(seed),
            choosing: None,
            went_by_size: false,
            empty_draws: 0,
            next_tick: now + periods.challenge,
            periods,
        }
    }

    pub fn on_response(&mut self, from: ServerId, tag: Tag, response: Response, out: &mut Vec<Action>) {
        let Some(open) = self.open.get_mut(&tag).filter(|open| open.member == from) else { return };
        let Piece { hash, size, range, .. } = &open.piece;
        let verdict = match response {
            Response::Slice(slice) if slice.verify(*hash, *size, range.clone()).is_ok() => Verdict::Passed,
            Response::Slice(_) => Verdict::Failed,
            Response::NotYet => Verdict::Unanswered,
            Response::Lack(height) => return open.lacked_at = Some(height),
        };
        self.close(tag, verdict, out);
    }

    pub fn poll(
        &mut self,
        now: Instant,
        by_size: &BTreeMap<RingId, BySize>,
        ctx: &Ctx,
        out: &mut Vec<Action>,
    ) {
        let drawn = Aside::finish(&mut self.choosing);
        self.empty_draws += u64::from(matches!(drawn, Some(None)));
        if self.empty_draws >= FORGIVEN_AFTER {
            self.records.clear();
            self.tell_doubts(out);
        }
        if let Some(open) = drawn.flatten() {
            self.empty_draws = 0;
            let tag = Tag(self.rng.below(u64::MAX));
            let SampleVersion { project, saved, .. } = open.sample_version;
            let (chunk, offset) = (ChunkId { project, hash: open.piece.hash }, open.piece.range.start);
            let is_doubted = self.doubts.iter().any(|doubt| {
                doubt.server == open.member && (doubt.failed > 0 || doubt.evasive == Some(open.ring))
            });
            let challenge = Challenge { ring: open.ring, chunk, offset, saved, is_doubted };
            out.push(send(open.member, ToChunks::Challenge(tag, challenge)));
            self.open.insert(tag, OpenChallenge { until: now + PATIENCE, ..open });
        }
        if now < self.next_tick {
            return;
        }
        self.next_tick = now + self.periods.challenge;
        let judged = self.open.iter().filter_map(|(tag, open)| Some((*tag, open.verdict(now, ctx)?)));
        for (tag, verdict) in judged.collect::<Vec<_>>() {
            self.close(tag, verdict, out);
        }
        if self.choosing.is_none() {
            self.choose(by_size, ctx, out);
        }
    }

    pub fn deadline(&self) -> Instant {
        self.next_tick
    }

    /// Picks some rings, and has the background thread find a challenge in one of them.
    fn choose(&mut self, by_size: &BTreeMap<RingId, BySize>, ctx: &Ctx, out: &mut Vec<Action>) {
        self.went_by_size = !self.went_by_size;
        let (rng, spread, goes_by_size) = (&mut self.rng, self.periods.spread, self.went_by_size);
        let draw = |_| {
            let ring = rng.pick(ctx.seats.rings().collect())?;
            let (member, _) = rng.pick(ctx.seats.others(ring, None))?;
            let piece = by_size.get(&ring).and_then(|pieces| pieces.pick(|choices| rng.below(choices)));
            Some((ctx.seats.get(ring)?.clone(), member, piece.filter(|_| goes_by_size).cloned()))
        };
        let drawn = Vec::from_iter((0..RINGS_DRAWN).filter_map(draw));
        let mut rng = HashChainRng(Hash::of("keel/challenge/draws/1", &rng.0));
        self.choosing = Some(Aside::start(PrefetchClass::Background, out, move |disk| {
            let sized = drawn.first().map(|(snapshot, member, piece)| (snapshot, *member, piece.as_ref()));
            let others =
                drawn.iter().cycle().take(DRAWS).map(|(snapshot, member, _)| (snapshot, *member, None));
            sized.into_iter().chain(others).find_map(|draw| choose_in(draw, spread, &mut rng, disk))
        }));
    }

    fn close(&mut self, tag: Tag, verdict: Verdict, out: &mut Vec<Action>) {
        let OpenChallenge { ring, member, .. } =
            self.open.remove(&tag).expect("a verdict is on an open challenge");
        let record = self.records.entry(member).or_default();
        match verdict {
            Verdict::Passed => {
                (record.passed_since, record.unanswered) = (record.passed_since + 1, 0);
                if record.passed_since >= FORGIVEN_AFTER {
                    record.failed = 0;
                }
            }
            Verdict::Failed => {
                *record = Record { failed: record.failed + 1, ..Record::default() };
                out.push(Action::Notice(Notice::FailedChallenge(ring, member)));
            }
            Verdict::Unanswered => {
                record.unanswered += 1;
                record.unanswered_in = Some(ring);
            }
            Verdict::Moot => {}
        }
        self.tell_doubts(out);
    }

    fn tell_doubts(&mut self, out: &mut Vec<Action>) {
        let doubts = Vec::from_iter(self.records.iter().filter_map(|(server, it)| it.doubt(*server)));
        if doubts != self.doubts {
            self.doubts.clone_from(&doubts);
            out.push(Action::Tell(Part::Consensus, Event::Doubts(doubts)));
        }
    }
}

/// Picks a random version and byte, by size if a piece of the versions is given. `None` if the pick is not fit for a
/// challenge.
fn choose_in(
    (snapshot, member, piece): (&Snapshot, ServerId, Option<&Bookmark>),
    spread: Duration,
    rng: &mut HashChainRng,
    disk: &dyn Disk,
) -> Option<OpenChallenge> {
    let (range, state) = (&snapshot.epoch_chain.committee().range, &snapshot.state);
    let sampled = match piece {
        Some(piece) => state.sample_by_size(range, piece, PIECE_VERSIONS, |choices| rng.below(choices)),
        None => state.sample_version(range, |choices| rng.below(choices as u64) as usize),
    };
    let sample_version =
        sampled.ok()?.filter(|it| snapshot.certificate.header.time.since(it.saved) >= spread)?;
    let piece = piece_at(&sample_version, rng.below(sample_version.content.size), disk)?;
    let (ring, until) = (snapshot.ring(), Instant::default());
    Some(OpenChallenge { ring, member, sample_version, piece, lacked_at: None, until })
}

/// Answers other members' challenges.
#[derive(Default)]
pub struct Responder(Vec<Unanswered>);

struct Unanswered {
    from: (ServerId, Tag),
    challenge: Challenge,
    /// Whether we should have had the chunk by the time that the challenge came.
    is_due: bool,
    /// `None` if the disk does not list the chunk, and `Some(None)` if it is damaged.
    read: Option<Aside<Option<Option<Slice>>>>,
}

impl Responder {
    /// `has_all_content` tells whether we believe that we have all the ring's content, as of our latest header.
    pub fn on_challenge(
        &mut self,
        from: (ServerId, Tag),
        challenge @ Challenge { ring, chunk, offset, saved, .. }: Challenge,
        has_all_content: impl FnOnce() -> bool,
        ctx: &Ctx,
        out: &mut Vec<Action>,
    ) {
        let waiting = self.0.iter().filter(|other| other.from.0 == from.0).count();
        if waiting < UNANSWERED && ctx.seats.shares(from.0, ring, chunk.project) {
            let cut = move |bytes| Slice::cut(&bytes, offset..offset.saturating_add(1));
            // A copy in the cache does not count.
            let read = move |disk: &dyn Disk| disk.keeps(&chunk).then(|| disk.chunk(&chunk).map(cut));
            let read = Some(Aside::start(PrefetchClass::Bulk, out, read));
            let is_due = Some(saved) < ctx.seats.time(ring) && has_all_content();
            self.0.push(Unanswered { from, challenge, is_due, read });
        }
    }

    /// Returns the rings in which we have answered that we lack a chunk. A reconciliation must then decide whether we
    /// need it: fetching it on the challenger's word could bring back chunks that have expired.
    pub fn poll(&mut self, now: Instant, ctx: &mut Ctx, out: &mut Vec<Action>) -> Vec<RingId> {
        let mut lacking = Vec::new();
        self.0.retain_mut(|Unanswered { from: (from, tag), challenge, is_due, read }| {
            let Some(found) = Aside::finish(read) else { return true };
            // The height is taken only now, since the chunk may have been collected after the challenge came.
            let Some(height) = ctx.seats.get(challenge.ring).map(|it| it.certificate.header.height) else {
                return false;
            };
            if matches!(found, Some(None)) {
                ctx.mend(now, challenge.ring, challenge.chunk);
            }
            let response = match found.flatten() {
                Some(slice) => Response::Slice(slice),
                None if *is_due => Response::Lack(height),
                None => Response::NotYet,
            };
            lacking.extend(matches!(response, Response::Lack(_)).then_some(challenge.ring));
            out.push(send(*from, ToChunks::Response(*tag, response)));
            false
        });
        lacking
    }
}

impl OpenChallenge {
    /// The verdict on a challenge that is unanswered, or whose answer was that the member lacks the chunk. `None`
    /// while it is too early to tell. A lack is judged only once we have reached the member's height.
    fn verdict(&self, now: Instant, ctx: &Ctx) -> Option<Verdict> {
        let is_member = ctx.seats.shares(self.member, self.ring, self.sample_version.project);
        let Some(Snapshot { epoch_chain, certificate, state }) =
            ctx.seats.get(self.ring).filter(|_| is_member)
        else {
            return Some(Verdict::Moot);
        };
        if self.lacked_at.is_none_or(|theirs| certificate.header.height < theirs) {
            return (self.until <= now).then_some(Verdict::Unanswered);
        }
        let kept = state.still_keeps(&epoch_chain.committee().range, &self.sample_version);
        Some(if kept == Ok(true) { Verdict::Failed } else { Verdict::Moot })
    }
}

impl Record {
    fn doubt(&self, server: ServerId) -> Option<Doubt> {
        let evasive = self.unanswered_in.filter(|_| self.unanswered >= EVASIVE_AFTER);
        (self.failed > 0 || evasive.is_some()).then_some(Doubt { server, failed: self.failed, evasive })
    }
}

impl HashChainRng {
    /// A random number below `choices`, or 0 if `choices` is 0.
    fn below(&mut self, choices: u64) -> u64 {
        self.0 = Hash::of("keel/challenge/1", &self.0);
        u64::from_le_bytes(*self.0.0.first_chunk().expect("a hash has 32 bytes")) % choices.max(1)
    }

    fn pick<T>(&mut self, choices: Vec<T>) -> Option<T> {
        let at = self.below(choices.len() as u64);
        choices.into_iter().nth(at as usize)
    }
}

/// The chunk that holds this byte of the version. `None` unless we have the chunk ourselves, since a member cannot
/// be blamed for a chunk that may not exist.
fn piece_at(
    SampleVersion { project, content, .. }: &SampleVersion,
    offset: u64,
    disk: &dyn Disk,
) -> Option<Piece> {
    let id = |hash| ChunkId { project: *project, hash };
    let mut walk = Walk::range(*content, offset..offset + 1).ok()?;
    loop {
        match walk.need()? {
            Need::Index(hash) => walk.open(&disk.chunk(&id(hash))?).ok()?,
            Need::Data(piece) => {
                return (disk.size(&id(piece.hash))? == piece.size).then_some(piece);
            }
        }
    }
}

fn send(to: ServerId, message: ToChunks) -> Action {
    Action::Send(Peer::Server(to), Message::Chunks(message))
}
