//! Serves reads: checks the reader, waits for a head that is new enough, proves the answer, adds content.
//!
//! Honest servers serve a project only to its readers. The newest head always decides that, even when an older
//! one is [`recent`] enough to prove the answer, and a denial is proved like any answer.

mod content;
mod fresh;
mod recent;

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::admission::KnownUser;
use keel_machine::{Action, Instant, Link, Notice, Peer, Snapshot};
use keel_proof::catalog::{Record, user_key};
use keel_proof::content::ChunkId;
use keel_proof::map::MissingNode;
use keel_proof::{Answer, Epoch, Found, Freshness, Head, Height, Invalid, Pass, ProjectId, PublicKey, Query};
use keel_wire::Tag;
use keel_wire::reply::{Declined, Reply};
use keel_wire::tree::{MOST_HELD_NODES, Read, Span};

use crate::turn::Turn;
use content::{Contents, Delivery, Proved};
use fresh::Rounds;
use recent::{RecentHeads, name_of};

/// How long a read waits for a head that is new enough, and how many may wait for one or for a round.
const HOLD: Duration = Duration::from_millis(500);
const WAITING: usize = 16_384;
/// With a head older than this we are not slightly behind, and the reader had better look elsewhere.
const HOLD_AGE: Duration = Duration::from_secs(2);
/// Three paths, and then some.
const QUERY_BYTES: usize = 4096;

/// The reads of one ring that are under way.
pub struct Reads {
    /// Oldest first.
    held: VecDeque<(Instant, Reader)>,
    /// Whether the head has moved since the last poll.
    advanced: bool,
    recent: RecentHeads,
    /// The lowest floor of the reads that have been held since this was last taken.
    pub wanted: Option<Height>,
    pub rounds: Rounds,
    pub contents: Contents,
    /// Whether a lookup met a node that our disk has lost.
    pub damaged: bool,
}

/// A read whose pass is good.
pub struct Reader {
    link: Link,
    read: Box<Read>,
}

/// A client's request for part of a chunk.
pub struct ChunkRead {
    pub tag: Tag,
    pub pass: Pass,
    pub chunk: ChunkId,
    pub span: Span,
}

impl Reads {
    pub fn new() -> Self {
        let (held, recent, rounds) = Default::default();
        Self {
            held,
            advanced: false,
            recent,
            wanted: None,
            rounds,
            contents: Contents::new(),
            damaged: false,
        }
    }

    pub fn on_read(&mut self, turn: &mut Turn, snapshot: &Snapshot, link: Link, read: Box<Read>) {
        let head = &snapshot.certificate.head;
        if let Err(why) = check_pass(turn, link, &read.pass).and_then(|()| check_size(&read)) {
            return turn.decline(link, read.tag, Declined::Invalid(head.epoch, why.to_string()));
        }
        let reader = Reader { link, read };
        let fresh = reader.read.nonce.is_some();
        if !fresh && accepts(&reader.read, head) {
            self.answer(turn, snapshot, reader, None);
        } else if self.held.len() + self.rounds.readers() >= WAITING {
            reader.decline(turn, Declined::Busy);
        } else if fresh {
            self.damaged |= self.prefetch(turn, snapshot, &reader.read).is_err();
            self.rounds.join(reader);
        } else if turn.now.time.since(head.time) < HOLD_AGE {
            self.damaged |= self.prefetch(turn, snapshot, &reader.read).is_err();
            let floor = Some(reader.read.floor).filter(|floor| *floor > head.height);
            self.wanted = self.wanted.into_iter().chain(floor).min();
            self.held.push_back((turn.after(HOLD), reader));
        } else {
            reader.decline(turn, Declined::Behind(Some(head.time)));
        }
    }

    /// Where no member is near, content costs a round trip, which can overlap with a wait for a round or a head.
    /// Most such reads end in the version that we know already.
    fn prefetch(&mut self, turn: &Turn, snapshot: &Snapshot, read: &Read) -> Result<(), MissingNode> {
        let far = snapshot.lineage.committee().members.iter().all(|member| member.site != turn.place.site);
        if let (true, Query::Latest(key), Some(_)) = (far, &read.query, read.span)
            && snapshot.state.right(key.project, &read.pass.user)?.is_some()
            && let Some(content) = snapshot.state.latest(key)?.and_then(|version| version.content)
            && content.depth == 0
            && content.size > 0
        {
            self.contents.prefetch(turn, ChunkId { project: key.project, hash: content.root });
        }
        Ok(())
    }

    pub fn on_chunk_read(&mut self, turn: &mut Turn, snapshot: &Snapshot, link: Link, read: ChunkRead) {
        let ChunkRead { tag, pass, chunk, span } = read;
        let head = &snapshot.certificate.head;
        if let Err(why) = check_pass(turn, link, &pass) {
            return turn.decline(link, tag, Declined::Invalid(head.epoch, why.to_string()));
        }
        if !Query::Right(chunk.project, pass.user).within(&head.range) {
            return turn.decline(link, tag, Declined::NotHere(snapshot.lineage.since(Epoch(0)).to_vec()));
        }
        match denial(snapshot, Epoch(0), chunk.project, &pass.user) {
            Ok(None) => {
                if chunk.project != ProjectId::CATALOG
                    && let Ok(user) = KnownUser::in_project(&snapshot.state, chunk.project, pass.user)
                {
                    turn.recognise(link, user);
                }
                self.contents.deliver(turn, chunk, Delivery { link, tag, span, answer: None });
            }
            Ok(Some(answer)) => turn.reply(link, tag, Reply::Denied { answer, freshness: None }),
            Err(MissingNode(_)) => self.fail(turn, link, tag),
        }
    }

    pub fn on_advance(&mut self) {
        self.advanced = true;
    }

    /// Answers the held reads that this new head is good for.
    fn release(&mut self, turn: &mut Turn, snapshot: &Snapshot) {
        for (until, reader) in std::mem::take(&mut self.held) {
            if accepts(&reader.read, &snapshot.certificate.head) {
                self.answer(turn, snapshot, reader, None);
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

    /// `snapshot` is `None` while we may not answer.
    pub fn poll(&mut self, turn: &mut Turn, snapshot: Option<&Snapshot>) {
        let behind = || Declined::Behind(snapshot.map(|snapshot| snapshot.certificate.head.time));
        while let Some((_, reader)) = self.held.pop_front_if(|(until, _)| turn.passed(*until)) {
            reader.decline(turn, behind());
        }
        self.recent.expire(turn.now.instant);
        let Some(snapshot) = snapshot else { return self.rounds.abandon(turn) };
        if std::mem::take(&mut self.advanced) {
            self.release(turn, snapshot);
        }
        for (reader, freshness) in self.rounds.poll(turn, snapshot) {
            if accepts(&reader.read, &snapshot.certificate.head) {
                self.answer(turn, snapshot, reader, Some(freshness));
            } else {
                reader.decline(turn, behind());
            }
        }
    }

    fn answer(&mut self, turn: &mut Turn, snapshot: &Snapshot, reader: Reader, freshness: Option<Freshness>) {
        let Reader { link, read } = reader;
        if let Err(MissingNode(_)) = self.try_answer(turn, snapshot, link, &read, freshness) {
            self.fail(turn, link, read.tag);
        }
    }

    fn try_answer(
        &mut self,
        turn: &mut Turn,
        snapshot: &Snapshot,
        link: Link,
        read: &Read,
        freshness: Option<Freshness>,
    ) -> Result<(), MissingNode> {
        let Read { tag, epoch, ref query, .. } = *read;
        if !query.within(&snapshot.certificate.head.range) {
            turn.decline(link, tag, Declined::NotHere(snapshot.lineage.since(epoch).to_vec()));
            return Ok(());
        }
        let directory = &turn.place.context.directory;
        let is_administrator = directory.administrators.keys.contains(&read.pass.user);
        let project = query.guarded_project(&read.pass.user, &directory.administrators);
        if let Some(project) = project
            && let Some(answer) = denial(snapshot, epoch, project, &read.pass.user)?
        {
            turn.reply(link, tag, Reply::Denied { answer, freshness });
            return Ok(());
        }
        let (found, proved) = if freshness.is_none() && may_abridge(read, snapshot) {
            self.prove_abridged(turn, snapshot, read)?
        } else {
            let (found, answer) = prove(snapshot, epoch, query)?;
            (found, Proved::Whole(answer, freshness))
        };
        self.recent.note(turn.now.instant, snapshot);
        if is_administrator {
            turn.recognise(link, KnownUser::alone(read.pass.user));
        } else if let Some(project) = query.project()
            && is_known(snapshot, read, &found)?
        {
            turn.recognise(link, KnownUser::in_project(&snapshot.state, project, read.pass.user)?);
        }
        let content = if let Found::Version(Some(version)) = found { version.content } else { None };
        match (project, content.filter(|content| content.depth == 0), read.span) {
            (Some(project), Some(content), Some(span)) => {
                let delivery = Delivery { link, tag, span, answer: Some(proved) };
                if span.start < span.end.min(content.size) {
                    self.contents.deliver(turn, ChunkId { project, hash: content.root }, delivery);
                } else {
                    delivery.send_nothing(turn);
                }
            }
            _ => turn.reply(link, tag, proved.into_reply(None)),
        }
        Ok(())
    }

    /// Under the head that the client holds if that will do, and else under the newest.
    fn prove_abridged(
        &mut self,
        turn: &Turn,
        newest: &Snapshot,
        read: &Read,
    ) -> Result<(Found, Proved), MissingNode> {
        self.recent.expire(turn.now.instant);
        let prove = |snapshot: &Snapshot| {
            snapshot.state.prove_without(&snapshot.certificate.head.range, &read.query, &read.held.nodes)
        };
        // Readers refuse the head that split a ring, once they know of the halves. So the epoch must be the newest.
        let older = read.held.head.filter(|held| *held < name_of(newest) && held.0 == read.epoch);
        if let Query::Latest(key) = &read.query
            && let Some(older) = older.and_then(|held| self.recent.get(held))
            && accepts(read, &older.certificate.head)
            && let Ok((found, proof)) = prove(older)
            && found == Found::Version(newest.state.latest(key)?)
        {
            return Ok((found, Proved::Abridged(None, proof)));
        }
        let (found, proof) = prove(newest)?;
        let certificate = (read.held.head != Some(name_of(newest))).then(|| (*newest.certificate).clone());
        Ok((found, Proved::Abridged(certificate, proof)))
    }

    fn fail(&mut self, turn: &mut Turn, link: Link, tag: Tag) {
        self.damaged = true;
        turn.decline(link, tag, Declined::Behind(None));
    }
}

impl Reader {
    fn decline(self, turn: &mut Turn, why: Declined) {
        turn.decline(self.link, self.read.tag, why);
    }
}

fn accepts(read: &Read, head: &Head) -> bool {
    head.height >= read.floor && head.time >= read.not_before
}

/// An abridged answer has no room for successions, so the client must know the newest epoch.
fn may_abridge(read: &Read, newest: &Snapshot) -> bool {
    read.held.head.is_some()
        && read.query.is_of_one_version()
        && read.epoch == newest.lineage.committee().epoch
}

fn check_pass(turn: &mut Turn, link: Link, pass: &Pass) -> Result<(), Invalid> {
    let context = &turn.place.context;
    let checked = context.verifier.pass(context.directory.cluster, &link.key, pass).map(drop);
    checked.inspect_err(|why| {
        turn.out.push(Action::Notice(Notice::Misbehaved { peer: Peer::Client(link), why: why.clone() }));
    })
}

/// Whether a read that was not denied shows that its user is no stranger. Anyone may read the catalog, their
/// own right and an outcome.
fn is_known(snapshot: &Snapshot, read: &Read, found: &Found) -> Result<bool, MissingNode> {
    Ok(match (read.query.project(), found) {
        (Some(ProjectId::CATALOG), _) => {
            let enrolment = snapshot.state.latest(&user_key(&read.pass.user))?;
            let record = enrolment.and_then(|version| Record::from_metadata(&version.metadata));
            matches!(record, Some(Record::User(user)) if !user.revoked)
        }
        (None, _) | (_, Found::Right(None)) => false,
        (Some(_), _) => true,
    })
}

fn check_size(read: &Read) -> Result<(), Invalid> {
    let fits = borsh::object_length(&read.query).is_ok_and(|bytes| bytes <= QUERY_BYTES)
        && read.held.nodes.len() <= MOST_HELD_NODES;
    fits.then_some(()).ok_or(Invalid::Malformed("a query is too long"))
}

/// The proof that `user` may not read the project, if that is so.
fn denial(
    snapshot: &Snapshot,
    epoch: Epoch,
    project: ProjectId,
    user: &PublicKey,
) -> Result<Option<Answer>, MissingNode> {
    if snapshot.state.right(project, user)?.is_some() {
        return Ok(None);
    }
    Ok(Some(prove(snapshot, epoch, &Query::Right(project, *user))?.1))
}

fn prove(snapshot: &Snapshot, epoch: Epoch, query: &Query) -> Result<(Found, Answer), MissingNode> {
    let (found, proof) = snapshot.state.prove(&snapshot.certificate.head.range, query)?;
    let successions = snapshot.lineage.since(epoch).to_vec();
    Ok((found, Answer { successions, certificate: (*snapshot.certificate).clone(), proof }))
}
