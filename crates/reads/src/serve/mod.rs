//! Serves reads: checks the reader, waits for a header that is new enough, proves the answer, and adds content.
//!
//! Honest servers serve a project only to users with a right in it. The newest header always decides that, even if
//! an older, [`recent`] header proves the answer. A denial is proved like any other answer.

mod answers;
mod content;
mod fresh;
mod pacer;
mod reader;
mod recent;
mod reserve;

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::admission::{Account, KnownUser};
use keel_machine::{Action, Instant, Link, Notice, Peer, Snapshot};
use keel_proof::catalog::{Record, user_key};
use keel_proof::content::ChunkId;
use keel_proof::limits::QUERY_BYTES;
use keel_proof::map::MissingNode;
use keel_proof::state::{MOST_MARKS, Mark};
use keel_proof::{
    Answer, Delegation, Epoch, Found, Freshness, Header, Height, Invalid, ProjectId, PublicKey, Query,
};
use keel_wire::Tag;
use keel_wire::reads::{MOST_HELD_NODES, Read, Span};
use keel_wire::reply::{Declined, Reply};

use crate::ctx::Ctx;
pub use answers::{Answers, Recipient};
use content::{Contents, Delivery, Proved};
use fresh::Rounds;
use reader::Reader;
use recent::{RecentHeaders, name_of};
use reserve::Reserve;

/// How long a read waits for a header that is new enough, and how many reads may wait for a header or a round,
/// besides those in the [`Reserve`].
const HOLD: Duration = Duration::from_millis(500);
const WAITING: usize = 16_384;
/// If our header is older than this, we are far behind, and a read that needs a newer header is declined at once.
const HOLD_AGE: Duration = Duration::from_secs(2);
/// The reads of one ring that are under way.
pub struct Reads {
    /// The reads that wait for a newer header, each with its deadline, oldest first.
    held: VecDeque<(Instant, Reader)>,
    /// Whether the header has moved since the last poll.
    advanced: bool,
    recent: RecentHeaders,
    reserve: Reserve,
    /// The lowest height that a newly held read waits for.
    wanted: Option<Height>,
    pub rounds: Rounds,
    pub contents: Contents,
    /// Whether a lookup met a node that our disk has lost.
    pub damaged: bool,
}

/// A client's request for part of a chunk.
pub struct ChunkRead {
    pub tag: Tag,
    pub delegation: Delegation,
    pub chunk: ChunkId,
    pub span: Span,
}

impl Reads {
    pub fn new() -> Self {
        let (held, recent, reserve, rounds) = Default::default();
        Self {
            held,
            advanced: false,
            recent,
            reserve,
            wanted: None,
            rounds,
            contents: Contents::new(),
            damaged: false,
        }
    }

    /// Answers a read at once, or makes it wait for a round of attestations or for a newer header.
    pub fn on_read(&mut self, ctx: &mut Ctx, snapshot: &Snapshot, link: Link, read: Box<Read>) {
        let header = &snapshot.certificate.header;
        if let Err(why) = check_delegation(ctx, link, &read.delegation).and_then(|()| check_size(&read)) {
            return ctx.decline(link, read.tag, Declined::Invalid(header.epoch, why.to_string()));
        }
        let mut reader = Reader { link, read, place: None };
        let fresh = reader.read.nonce.is_some();
        // The floor may be in the other half of a split, so a read that belongs there is redirected at once.
        if !fresh && (accepts(&reader.read, header) || !reader.read.query.within(&header.range)) {
            self.answer(ctx, snapshot, reader, None);
        } else if self.held.len() + self.rounds.readers() >= WAITING
            && !self.find_place(snapshot, &mut reader)
        {
            reader.decline(ctx, Declined::Busy);
        } else if fresh {
            self.damaged |= self.prefetch(ctx, snapshot, &reader.read).is_err();
            self.rounds.join(reader);
        } else if ctx.now.time.since(header.time) < HOLD_AGE {
            self.damaged |= self.prefetch(ctx, snapshot, &reader.read).is_err();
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
    fn prefetch(&mut self, ctx: &Ctx, snapshot: &Snapshot, read: &Read) -> Result<(), MissingNode> {
        let far =
            snapshot.epoch_chain.committee().members.iter().all(|member| member.site != ctx.topology.site);
        if let (true, Query::Latest(key), Some(_)) = (far, &read.query, read.span)
            && snapshot.state.right(key.project, &read.delegation.user)?.is_some()
            && let Some(content) = snapshot.state.latest(key)?.and_then(|version| version.content)
            && content.depth == 0
            && content.size > 0
        {
            self.contents.prefetch(ctx, ChunkId { project: key.project, hash: content.root });
        }
        Ok(())
    }

    pub fn on_chunk_read(&mut self, ctx: &mut Ctx, snapshot: &Snapshot, link: Link, read: ChunkRead) {
        let ChunkRead { tag, delegation, chunk, span } = read;
        let header = &snapshot.certificate.header;
        if let Err(why) = check_delegation(ctx, link, &delegation) {
            return ctx.decline(link, tag, Declined::Invalid(header.epoch, why.to_string()));
        }
        if !Query::Right(chunk.project, delegation.user).within(&header.range) {
            return ctx.decline(link, tag, Declined::NotHere(snapshot.epoch_chain.since(Epoch(0)).to_vec()));
        }
        let mut to = Recipient { link, tag, account: Account::Strangers, patience: None };
        match denial(snapshot, Epoch(0), &[], chunk.project, &delegation.user) {
            Ok(None) => {
                if chunk.project != ProjectId::CATALOG
                    && let Ok(user) = KnownUser::in_project(&snapshot.state, chunk.project, delegation.user)
                {
                    ctx.recognise(link, user);
                    to.account = Account::User(user);
                }
                self.contents.deliver(ctx, chunk, Delivery { to, span, answer: None });
            }
            Ok(Some(answer)) => ctx.answer(to, Reply::Denied { answer, freshness: None }),
            Err(MissingNode(_)) => self.fail(ctx, link, tag),
        }
    }

    /// The lowest height that a read or a round has begun to wait for. The mirror asks the parent to hurry with it.
    pub fn take_wanted(&mut self) -> Option<Height> {
        self.wanted.take().into_iter().chain(self.rounds.wanted.take()).min()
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
        [held, self.rounds.deadline(), self.contents.deadline()].into_iter().flatten().min()
    }

    /// `snapshot` is `None` while the mirror is not current.
    pub fn poll(&mut self, ctx: &mut Ctx, snapshot: Option<&Snapshot>) {
        let behind = || Declined::Behind(snapshot.map(|snapshot| snapshot.certificate.header.time));
        while let Some((_, reader)) = self.held.pop_front_if(|(until, _)| ctx.passed(*until)) {
            reader.decline(ctx, behind());
        }
        self.recent.expire(ctx.now.instant);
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
        let Reader { link, read, .. } = reader;
        if let Err(MissingNode(_)) = self.try_answer(ctx, snapshot, link, &read, freshness) {
            self.fail(ctx, link, read.tag);
        }
    }

    /// Checks the reader's right, proves the result, and sends it, with the content if that is one chunk.
    fn try_answer(
        &mut self,
        ctx: &mut Ctx,
        snapshot: &Snapshot,
        link: Link,
        read: &Read,
        freshness: Option<Freshness>,
    ) -> Result<(), MissingNode> {
        let Read { tag, epoch, ref query, .. } = *read;
        if !query.within(&snapshot.certificate.header.range) {
            ctx.decline(link, tag, Declined::NotHere(snapshot.epoch_chain.since(epoch).to_vec()));
            return Ok(());
        }
        let patience = Some(Duration::from_millis(read.patience_ms.into()));
        let mut to = Recipient { link, tag, account: Account::Strangers, patience };
        let directory = &ctx.topology.context.directory;
        let is_administrator = directory.administrators.keys.contains(&read.delegation.user);
        let project = query.guarded_project(&read.delegation.user, directory);
        if let Some(project) = project
            && let Some(answer) = denial(snapshot, epoch, &read.floor.marks, project, &read.delegation.user)?
        {
            ctx.answer(to, Reply::Denied { answer, freshness });
            return Ok(());
        }
        let (found, proved) = if freshness.is_none() && may_abridge(read, snapshot) {
            self.prove_abridged(ctx, snapshot, read)?
        } else {
            let (found, answer) = prove(snapshot, epoch, &read.floor.marks, query)?;
            (found, Proved::Whole(answer, freshness))
        };
        self.recent.note(ctx.now.instant, snapshot);
        let user = match query.project() {
            // Only a primary reads a project's log without a right. A flood of strangers must not hold that up.
            Some(_) if project.is_none() && matches!(query, Query::NextChange { .. }) => {
                Some(KnownUser::alone(read.delegation.user))
            }
            _ if is_administrator => Some(KnownUser::alone(read.delegation.user)),
            Some(project) if is_known(snapshot, read, &found)? => {
                Some(KnownUser::in_project(&snapshot.state, project, read.delegation.user)?)
            }
            _ => None,
        };
        if let Some(user) = user {
            ctx.recognise(link, user);
            to.account = Account::User(user);
        }
        let content = if let Found::Version(Some(version)) = found { version.content } else { None };
        match (project, content.filter(|content| content.depth == 0), read.span) {
            (Some(project), Some(content), Some(span)) => {
                let delivery = Delivery { to, span, answer: Some(proved) };
                if span.start < span.end.min(content.size) {
                    self.contents.deliver(ctx, ChunkId { project, hash: content.root }, delivery);
                } else {
                    delivery.send_nothing(ctx);
                }
            }
            _ => ctx.answer(to, proved.into_reply(None)),
        }
        Ok(())
    }

    /// Proves an answer without the parts that the client holds. It uses the client's header if that gives the same
    /// answer as the newest, and otherwise the newest.
    fn prove_abridged(
        &mut self,
        ctx: &Ctx,
        newest: &Snapshot,
        read: &Read,
    ) -> Result<(Found, Proved), MissingNode> {
        self.recent.expire(ctx.now.instant);
        let prove = |snapshot: &Snapshot| {
            let (header, state) = (&snapshot.certificate.header, &snapshot.state);
            let (found, mut proof) = state.prove_without(&header.range, &read.query, &read.held.nodes)?;
            state.prove_past(header, &read.floor.marks, &mut proof).map(|()| (found, proof))
        };
        // Clients refuse the header that split a ring, once they know of the halves. So the older header must be
        // from the newest epoch.
        let older = read.held.header.filter(|held| *held < name_of(newest) && held.0 == read.epoch);
        if let Query::Latest(key) = &read.query
            && let Some(older) = older.and_then(|held| self.recent.get(held))
            && accepts(read, &older.certificate.header)
            && let Ok((found, proof)) = prove(older)
            && found == Found::Version(newest.state.latest(key)?)
        {
            return Ok((found, Proved::Abridged(None, proof)));
        }
        let (found, proof) = prove(newest)?;
        let certificate = (read.held.header != Some(name_of(newest))).then(|| (*newest.certificate).clone());
        Ok((found, Proved::Abridged(certificate, proof)))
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

/// An abridged answer has no room for epoch changes, so the client must know the newest epoch.
fn may_abridge(read: &Read, newest: &Snapshot) -> bool {
    read.held.header.is_some()
        && read.query.is_of_one_version()
        && read.epoch == newest.epoch_chain.committee().epoch
}

fn check_delegation(ctx: &mut Ctx, link: Link, delegation: &Delegation) -> Result<(), Invalid> {
    let context = &ctx.topology.context;
    let checked = context.verifier.delegation(context.directory.cluster, &link.key, delegation).map(drop);
    checked.inspect_err(|why| {
        ctx.out.push(Action::Notice(Notice::Misbehaved { peer: Peer::Client(link), why: why.clone() }));
    })
}

/// Whether a read that was not denied shows that its user is enrolled or has a right. Not every read does: anyone
/// may read the catalog, their own right, and an outcome.
fn is_known(snapshot: &Snapshot, read: &Read, found: &Found) -> Result<bool, MissingNode> {
    Ok(match (read.query.project(), found) {
        (Some(ProjectId::CATALOG), _) => is_enrolled(snapshot, &read.delegation.user)?,
        (None, _) | (_, Found::Right(None)) => false,
        (Some(_), _) => true,
    })
}

pub fn is_enrolled(catalog: &Snapshot, user: &PublicKey) -> Result<bool, MissingNode> {
    let enrolment = catalog.state.latest(&user_key(user))?;
    let record = enrolment.and_then(|version| Record::from_metadata(&version.metadata));
    Ok(matches!(record, Some(Record::User(user)) if !user.revoked))
}

fn check_size(read: &Read) -> Result<(), Invalid> {
    let fits = borsh::object_length(&read.query).is_ok_and(|bytes| bytes <= QUERY_BYTES)
        && read.held.nodes.len() <= MOST_HELD_NODES
        && read.floor.marks.len() <= MOST_MARKS;
    fits.then_some(()).ok_or(Invalid::Malformed("a query is too long"))
}

/// The proof that `user` may not read the project, if that is so.
fn denial(
    snapshot: &Snapshot,
    epoch: Epoch,
    marks: &[Mark],
    project: ProjectId,
    user: &PublicKey,
) -> Result<Option<Answer>, MissingNode> {
    if snapshot.state.right(project, user)?.is_some() {
        return Ok(None);
    }
    Ok(Some(prove(snapshot, epoch, marks, &Query::Right(project, *user))?.1))
}

fn prove(
    snapshot: &Snapshot,
    epoch: Epoch,
    marks: &[Mark],
    query: &Query,
) -> Result<(Found, Answer), MissingNode> {
    let (found, mut proof) = snapshot.state.prove(&snapshot.certificate.header.range, query)?;
    snapshot.state.prove_past(&snapshot.certificate.header, marks, &mut proof)?;
    let epoch_changes = snapshot.epoch_chain.since(epoch).to_vec();
    Ok((found, Answer { epoch_changes, certificate: (*snapshot.certificate).clone(), proof }))
}
