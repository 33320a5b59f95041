//! Serves reads: checks the reader, waits for a header that is new enough, proves the answer, and adds content.
//!
//! Honest servers serve a project only to users with a right in it. The newest header always decides that, even if
//! an older, [`recent`] header proves the answer. A denial has no proof, which would show who has a right (rule Q9).

pub mod answers;
pub mod chunk_right;
pub mod cold;
mod content;
pub mod countersigning;
mod fresh;
pub mod lookup;
mod misses;
mod reader;
mod recent;
mod reserve;
mod watchers;

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::admission::{Account, KnownUser};
use keel_machine::{Action, Instant, Link, Notice, Peer, RareEvent, Snapshot};
use keel_proof::content::ChunkId;
use keel_proof::limits::QUERY_BYTES;
use keel_proof::map::MissingNode;
use keel_proof::state::MOST_MARKS;
use keel_proof::{Delegation, Epoch, EpochChange, Freshness, Header, Height, Invalid, ProjectId, Query};
use keel_proof::{Hash, ServerId, Signature};
use keel_wire::Tag;
use keel_wire::reads::{MOST_HELD_NODES, Place, Read, Span};
use keel_wire::reply::{Declined, Reply};

use crate::ctx::Ctx;
use answers::Recipient;
use chunk_right::ChunkRight;
use cold::ColdRead;
use content::{Contents, Delivery};
use countersigning::{Countersigning, Signed};
use fresh::Rounds;
use lookup::{Bytes, LookedUp, Proved, look_up, without_a_lookup};
pub use lookup::{is_enrolled, is_guest_of};
pub use misses::Miss;
use reader::Reader;
use recent::{RecentHeaders, name_of};
use reserve::Reserve;
use watchers::Watchers;

/// How long a read waits for a header that is new enough, and how many reads may wait for a header or a round,
/// besides those in the [`Reserve`].
const HOLD: Duration = Duration::from_millis(500);
const WAITING: usize = 16_384;
/// How many watchers' reads are held besides. Any more are answered at once.
const WATCHERS: usize = WAITING / 2;
/// If our header is older than this, we are far behind, and a read that needs a newer header is declined at once.
const HOLD_AGE: Duration = Duration::from_secs(2);
/// How many reads of all rings may wait for the device, besides those in a [`Reserve`].
const COLD_READS: usize = 1024;

/// The reads of one ring that are under way.
pub struct Reads {
    /// The reads that wait for a newer header, each with its deadline, oldest first.
    held: VecDeque<(Instant, Reader)>,
    /// Whether the header has moved since the last poll.
    advanced: bool,
    recent: RecentHeaders,
    reserve: Reserve,
    watchers: Watchers,
    countersigning: Countersigning<Enclosed>,
    /// The lowest height that a newly held read waits for.
    wanted: Option<Height>,
    pub rounds: Rounds,
    pub contents: Contents,
    /// Whether a lookup met a node that our disk has lost.
    pub damaged: bool,
    /// The reads whose nodes are yet to be asked for.
    pub misses: Vec<Miss>,
}

/// A client's request for part of a chunk.
pub struct ChunkRead {
    pub tag: Tag,
    pub delegation: Delegation,
    pub chunk: ChunkId,
    pub span: Span,
    pub place: Option<Box<Place>>,
}

/// What goes with a guest's answer. A chunk is read again once it is needed, so that waiting takes little memory.
struct Enclosed {
    freshness: Option<Freshness>,
    bytes: Bytes,
    span: Option<Span>,
}

impl ChunkRead {
    fn look_up_right(&self, ctx: &Ctx, snapshot: &Snapshot) -> Result<ChunkRight, MissingNode> {
        let disk = &ctx.topology.context.disk;
        let user = self.delegation.user;
        chunk_right::look_up(&snapshot.state, self.chunk, user, self.place.as_deref(), |id| disk.chunk(id))
    }
}

impl Reader {
    pub fn decline(self, ctx: &mut Ctx, why: Declined) {
        ctx.decline(self.link, self.read.tag, why);
    }
}

impl Reads {
    pub fn new() -> Self {
        let (held, recent, reserve, rounds) = Default::default();
        Self {
            held,
            advanced: false,
            recent,
            reserve,
            watchers: Watchers::default(),
            countersigning: Countersigning::default(),
            wanted: None,
            rounds,
            contents: Contents::new(),
            damaged: false,
            misses: Vec::new(),
        }
    }

    /// Answers a read at once, or makes it wait for a round of attestations or for a newer header.
    pub fn on_read(&mut self, ctx: &mut Ctx, snapshot: &Snapshot, link: Link, read: Box<Read>) {
        let header = &snapshot.certificate.header;
        if let Err(why) = check_delegation(ctx, link, &read.delegation).and_then(|()| check_size(&read)) {
            return ctx.decline(link, read.tag, Declined::Invalid(header.epoch, why.to_string()));
        }
        // Only a member's word counts (rule Q11).
        if matches!(read.query, Query::OwnProjects(_)) && ctx.topology.role != keel_proof::Role::Primary {
            return ctx.decline(link, read.tag, Declined::Behind(None));
        }
        let mut reader = Reader { link, read, place: None, fetches: 0, trail: None };
        let fresh = reader.read.nonce.is_some();
        // The floor may be in the other half of a split, so a read that belongs there is redirected at once.
        if !fresh && (accepts(&reader.read, header) || !reader.read.query.within(&header.range)) {
            self.answer(ctx, snapshot, reader, None);
        } else if self.held.len() + self.rounds.readers() >= WAITING
            && !self.find_place(snapshot, &mut reader)
        {
            reader.decline(ctx, Declined::Busy);
        } else if fresh {
            self.prefetch(ctx, snapshot, &reader.read);
            if self.watchers.count() >= WATCHERS {
                self.rounds.join(reader);
            } else if let Some(reader) = self.watchers.hold(ctx, snapshot, reader) {
                self.rounds.join(reader);
            }
        } else if ctx.now.time.since(header.time) < HOLD_AGE {
            self.prefetch(ctx, snapshot, &reader.read);
            let floor = Some(reader.read.floor.height).filter(|floor| *floor > header.height);
            self.wanted = self.wanted.into_iter().chain(floor).min();
            self.held.push_back((ctx.after(HOLD), reader));
        } else {
            reader.decline(ctx, Declined::Behind(Some(header.time)));
        }
    }

    /// Gives the reader a place in the reserve. False if it has had its share.
    fn find_place(&mut self, snapshot: &Snapshot, reader: &mut Reader) -> bool {
        let (state, key) = (&snapshot.state, reader.read.delegation.user);
        let has_right = |project: &_| {
            *project != ProjectId::CATALOG && matches!(state.right(*project, &key), Ok(Some(_)))
        };
        let project = reader.read.query.project().filter(has_right);
        let user = project.and_then(|project| KnownUser::in_project(state, project, key).ok());
        reader.place = self.reserve.take(reader.link, user);
        reader.place.is_some()
    }

    /// Starts pulling a waiting read's content. At a site with no member that pull costs a round trip, which can
    /// overlap with the wait for a round or a header. Most such reads end in the version that we already know.
    fn prefetch(&mut self, ctx: &Ctx, snapshot: &Snapshot, read: &Read) {
        let far =
            snapshot.epoch_chain.committee().members.iter().all(|member| member.site != ctx.topology.site);
        if let (true, Query::Latest(key), Some(_)) = (far, &read.query, read.span)
            && let look_up =
                (|| (snapshot.state.right(key.project, &read.delegation.user), snapshot.state.latest(key)))
            && let Some((Ok(Some(_)), Ok(Some(version)))) = ctx.topology.context.disk.if_in_memory(look_up)
            && let Some(content) = version.content
            && content.depth == 0
            && content.size > 0
        {
            self.contents.prefetch(ctx, ChunkId { project: key.project, hash: content.root });
        }
    }

    pub fn on_chunk_read(&mut self, ctx: &mut Ctx, snapshot: &Snapshot, link: Link, read: ChunkRead) {
        let ChunkRead { tag, delegation, chunk, span, .. } = read;
        let header = &snapshot.certificate.header;
        if let Err(why) = check_delegation(ctx, link, &delegation) {
            return ctx.decline(link, tag, Declined::Invalid(header.epoch, why.to_string()));
        }
        if !Query::Right(chunk.project, delegation.user).within(&header.range) {
            // The request does not name the client's epoch. It has just read a version, so it lacks only the newest.
            let newest = EpochChange::last_page(snapshot.epoch_chain.since(Epoch(0)));
            return ctx.decline(link, tag, Declined::NotHere(newest.to_vec()));
        }
        let mut to = Recipient { link, tag, account: Account::Strangers, patience: None };
        match read.look_up_right(ctx, snapshot) {
            Ok(ChunkRight::Granted(user)) => {
                if chunk.project != ProjectId::CATALOG {
                    ctx.recognise(link, user);
                    to.account = Account::User(user);
                }
                let disk = &ctx.topology.context.disk;
                self.contents.deliver(ctx, chunk, || disk.chunk(&chunk), Delivery { to, span, answer: None });
            }
            Ok(ChunkRight::Unknown(index)) => {
                self.contents.prefetch(ctx, index);
                ctx.decline(link, tag, Declined::Behind(None));
            }
            Ok(ChunkRight::Denied) => {
                let answer =
                    without_a_lookup(snapshot, Epoch(0), &[]).expect("it needs no node without marks");
                ctx.answer(to, Reply::Denied { answer, freshness: None });
            }
            Err(MissingNode(_)) => self.on_chunk_miss(ctx, snapshot, link, read),
        }
    }

    /// The lowest height that a read or a round has begun to wait for. The mirror asks the parent to hurry with it.
    pub fn take_wanted(&mut self) -> Option<Height> {
        self.wanted.take().into_iter().chain(self.rounds.wanted.take()).min()
    }

    pub fn awaits_a_header(&self) -> bool {
        !self.held.is_empty() || self.rounds.readers() > 0
    }

    pub fn on_advance(&mut self) {
        self.advanced = true;
    }

    /// Answers the held reads for which this header is new enough.
    fn release(&mut self, ctx: &mut Ctx, snapshot: &Snapshot) {
        for (until, reader) in std::mem::take(&mut self.held) {
            if accepts(&reader.read, &snapshot.certificate.header) {
                self.answer(ctx, snapshot, reader, None);
            } else {
                self.held.push_back((until, reader));
            }
        }
        self.rounds.on_advance();
    }

    pub fn deadline(&self) -> Option<Instant> {
        let held = self.held.front().map(|(until, _)| *until);
        [held, self.rounds.deadline(), self.watchers.deadline(), self.contents.deadline()]
            .into_iter()
            .chain([self.countersigning.deadline()])
            .flatten()
            .min()
    }

    /// `snapshot` is `None` while the mirror is not current.
    pub fn poll(&mut self, ctx: &mut Ctx, snapshot: Option<&Snapshot>) {
        let behind = || Declined::Behind(snapshot.map(|snapshot| snapshot.certificate.header.time));
        while let Some((_, reader)) = self.held.pop_front_if(|(until, _)| ctx.passed(*until)) {
            reader.decline(ctx, behind());
        }
        self.recent.expire(ctx.now.instant);
        self.countersigning.poll(ctx);
        self.watchers.poll(ctx, snapshot).into_iter().for_each(|reader| self.rounds.join(reader));
        let Some(snapshot) = snapshot else { return self.rounds.abandon(ctx) };
        if std::mem::take(&mut self.advanced) {
            self.release(ctx, snapshot);
        }
        for (reader, freshness) in self.rounds.poll(ctx, snapshot) {
            if accepts(&reader.read, &snapshot.certificate.header) {
                self.answer(ctx, snapshot, reader, Some(freshness));
            } else {
                reader.decline(ctx, behind());
            }
        }
    }

    fn answer(&mut self, ctx: &mut Ctx, snapshot: &Snapshot, reader: Reader, freshness: Option<Freshness>) {
        if !reader.read.query.within(&snapshot.certificate.header.range) {
            let epoch_changes = snapshot.epoch_chain.page(reader.read.epoch).to_vec();
            return reader.decline(ctx, Declined::NotHere(epoch_changes));
        }
        self.recent.expire(ctx.now.instant);
        self.recent.note(ctx.now.instant, snapshot);
        let older = self.held_snapshot(snapshot, &reader.read).cloned();
        if let Some((reader, freshness)) =
            self.try_to_answer(ctx, (snapshot, older.as_ref()), reader, freshness)
        {
            self.on_miss(ctx, snapshot, reader, freshness);
        }
    }

    /// Answers at once if all that the answer needs is in memory, and otherwise once another thread has looked it up. It
    /// gives the read back if a node is missing.
    fn try_to_answer(
        &mut self,
        ctx: &mut Ctx,
        snapshots @ (snapshot, _): (&Snapshot, Option<&Snapshot>),
        mut reader: Reader,
        freshness: Option<Freshness>,
    ) -> Option<(Reader, Option<Freshness>)> {
        let (context, read) = (&ctx.topology.context, &reader.read);
        let is_hot = |id: &ChunkId| self.contents.hot_chunks().any(|hot| hot == *id);
        let chunk = |id: &ChunkId| if is_hot(id) { None } else { context.disk.chunk(id) };
        match context.disk.if_in_memory(|| look_up(&context.directory, snapshots, read, chunk)) {
            Some(Ok(looked_up)) => self.send(ctx, &reader, freshness, looked_up),
            Some(Err(MissingNode(_))) => return Some((reader, freshness)),
            None => {
                let has_place = ctx.shared.prefetches.cold_reads() < COLD_READS
                    || reader.place.is_some()
                    || self.find_place(snapshot, &mut reader);
                let cold = has_place.then(|| ColdRead::new(&context.directory, snapshot, reader, freshness));
                // A refusal would send the whole overload on to the site's member at once. Hedges are rationed.
                if !cold.is_some_and(|(read, lookup)| ctx.shared.prefetches.read(read, lookup, ctx.out)) {
                    ctx.rare(RareEvent::DroppedStaleRead);
                }
            }
        }
        None
    }

    /// The recent snapshot whose header the client holds, if the read may be answered under that header. Clients refuse
    /// the header that split a ring, once they know of the halves. So it must be from the newest epoch.
    fn held_snapshot(&self, newest: &Snapshot, read: &Read) -> Option<&Snapshot> {
        let held = read.held.header.filter(|held| *held < name_of(newest) && held.0 == read.epoch)?;
        self.recent.get(held).filter(|older| accepts(read, &older.certificate.header))
    }

    /// Another thread has ended this read's lookup. `newest` may be later than the state that it searched.
    pub fn on_cold_read(&mut self, ctx: &mut Ctx, newest: &Snapshot, cold: ColdRead) {
        if let Some(looked_up) = cold.take() {
            return self.send(ctx, &cold.reader, cold.freshness, looked_up);
        }
        if ctx.is_cache() {
            let is_same_epoch = cold.epoch == newest.epoch();
            return match cold.freshness {
                Some(_) if !is_same_epoch => cold.reader.decline(ctx, Declined::Behind(None)),
                freshness => self.on_miss(ctx, newest, cold.reader, freshness),
            };
        }
        // Only the newest state shows whether a node is lost, or was merely freed.
        let Reader { link, read, .. } = cold.reader;
        match look_up(&ctx.topology.context.directory, (newest, None), &read, |_| None) {
            Ok(_) => self.on_read(ctx, newest, link, read),
            Err(MissingNode(_)) => self.fail(ctx, link, read.tag),
        }
    }

    fn send(&mut self, ctx: &mut Ctx, reader: &Reader, freshness: Option<Freshness>, looked_up: LookedUp) {
        let Reader { link, ref read, .. } = *reader;
        if let Some(trail) = &reader.trail {
            ctx.store_nodes(trail.take_used());
        }
        let patience = Some(Duration::from_millis(read.patience_ms.into()));
        let mut to = Recipient { link, tag: read.tag, account: Account::Strangers, patience };
        let (mut proved, user, bytes) = match looked_up {
            LookedUp::Denied(answer) => return ctx.answer(to, Reply::Denied { answer, freshness }),
            LookedUp::Unconfirmed(answer) => return ctx.answer(to, Reply::Unconfirmed { answer, freshness }),
            LookedUp::OwnProjects(answer, own) => {
                return ctx.answer(to, Reply::OwnProjects { answer, freshness, own });
            }
            LookedUp::ForGuest { unsigned, user, mut bytes } => {
                if let Some(user) = user {
                    ctx.recognise(link, user);
                    to.account = Account::User(user);
                }
                if let Bytes::Of(_, stored) = &mut bytes {
                    *stored = None;
                }
                let enclosed = Enclosed { freshness, bytes, span: read.span };
                return self.countersigning.ask(ctx, to, *unsigned, enclosed);
            }
            LookedUp::Found { proved, user, bytes } => (proved, user, bytes),
        };
        if let Proved::Whole(_, attested) = &mut proved {
            *attested = freshness;
        }
        if let Some(user) = user {
            ctx.recognise(link, user);
            to.account = Account::User(user);
        }
        self.deliver(ctx, to, proved, bytes, read.span);
    }

    pub fn on_countersigned(&mut self, ctx: &mut Ctx, from: ServerId, digest: Hash, signature: Signature) {
        for signed in self.countersigning.on_signature(ctx, from, digest, signature) {
            let Signed { to, answer, countersigned, rest: Enclosed { freshness, mut bytes, span } } = signed;
            if let Bytes::Of(chunk, stored) = &mut bytes {
                *stored = ctx.topology.context.disk.chunk(chunk);
            }
            self.deliver(ctx, to, Proved::Countersigned(answer, freshness, countersigned), bytes, span);
        }
    }

    fn deliver(&mut self, ctx: &mut Ctx, to: Recipient, proved: Proved, bytes: Bytes, span: Option<Span>) {
        match (bytes, span) {
            (Bytes::Of(chunk, stored), Some(span)) => {
                self.contents.deliver(ctx, chunk, || stored, Delivery { to, span, answer: Some(proved) });
            }
            (Bytes::EmptySpan, Some(span)) => Delivery { to, span, answer: Some(proved) }.send_nothing(ctx),
            _ => ctx.answer(to, proved.into_reply(None)),
        }
    }

    fn fail(&mut self, ctx: &mut Ctx, link: Link, tag: Tag) {
        self.damaged = true;
        ctx.decline(link, tag, Declined::Behind(None));
    }
}

/// Whether this header is new enough for the read (rule Q2). A fresh header that is below the floor shows a loss (rule T5).
fn accepts(read: &Read, header: &Header) -> bool {
    (read.nonce.is_some() || read.floor.is_reached_by(header)) && header.time >= read.not_before
}

fn check_delegation(ctx: &mut Ctx, link: Link, delegation: &Delegation) -> Result<(), Invalid> {
    let context = &ctx.topology.context;
    let checked = context.verifier.delegation(context.directory.cluster, &link.key, delegation).map(drop);
    checked.inspect_err(|why| {
        ctx.out.push(Action::Notice(Notice::Misbehaved { peer: Peer::Client(link), why: why.clone() }));
    })
}

fn check_size(read: &Read) -> Result<(), Invalid> {
    if fits(read) { Ok(()) } else { Err(Invalid::Malformed("a query is too long")) }
}

pub fn fits(read: &Read) -> bool {
    borsh::object_length(&read.query).is_ok_and(|bytes| bytes <= QUERY_BYTES)
        && read.held.nodes.len() <= MOST_HELD_NODES
        && read.floor.marks.len() <= MOST_MARKS
}
