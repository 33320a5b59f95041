//! A read: what a [`HedgedRequest`] asks of each server, and the checks that an answer must pass.
//!
//! The floors, the oldest acceptable timestamp and the nonce are fixed when the read begins. Servers are told all
//! three, so an answer that fails one of them is a lie.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::ProjectId;
use keel_proof::content::{Piece, Slice};
use keel_proof::countersigned::Countersigned;
use keel_proof::limits::{LEAP, OUTCOME_RETENTION};
use keel_proof::map::Node;
use keel_proof::state::{MOST_MARKS, OwnProjects, Past};
use keel_proof::{Answer, Blob, Certificate, Epoch, Found, Freshness, Hash, Invalid, Key, PublicKey, Query};
use keel_proof::{Era, Header, Height, Proof, RingId, ServerId, Time, Verified, Version};
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{self, Span, ToReads, WATCH_BEAT};
use keel_wire::reply::{Declined, Reply};

use super::denials::{Denial, Denials};
use super::hedged_request::{HedgedRequest, Question};
use super::proof_cache::CachedParts;
use crate::core::floors::{Floor, Floors, Verdict};
use crate::core::operation::{Done, Reading, Recency};
use crate::core::session::Session;
use crate::core::task::Ctx;
use crate::{Certified, Error, FailureReport, ServerError, Ticket};

/// How many of a plain read's requests may be made fresh. Any server can cause one, and without a quorum it is wasted.
const MOST_DOUBTS: u32 = 4;

pub(crate) struct Read {
    pub(super) session: Session,
    ring: RingId,
    /// The key by which the ring was chosen.
    key: Key,
    query: Query,
    span: Option<Span>,
    /// The newest epoch of the ring that the client knew when the read began.
    known: Epoch,
    /// The user's floors in the ring's range.
    floors: Vec<Floor>,
    /// The highest of those that count for the key. The others may be of the other half of a split that we do not know.
    highest: Option<Floor>,
    /// Rule T5: the nonce with which a plain read asks whether a floor is lost, once it has reason to.
    doubt: Option<Hash>,
    doubts: u32,
    is_next_request_fresh: bool,
    /// The floors that a verified header lacks. They are reported if no server has them.
    missing: Vec<Floor>,
    /// The header that has taken the place of some of `floors`. An honest answer may then be about other floors, or be
    /// lower than this one, even if it is fresh.
    stand_in: Option<(Era, Height)>,
    not_before: Time,
    /// A header that is stamped later than this comes from wrong clocks, so nothing shows how old it is (rule H5).
    not_after: Time,
    /// Set for a fresh read.
    nonce: Option<Hash>,
    /// The certificate and the nodes that the client holds, and that the answer may leave out.
    cached: CachedParts,
    /// Whether the read is fresh, or its floor is [unpushed](super::unpushed).
    is_for_member: bool,
    was_asked: bool,
    /// The members that have been shown the floor's certificate.
    shown: Vec<ServerId>,
    pub(super) denials: Denials,
}

impl Read {
    /// Fixes what the read will accept, and makes the task that asks the servers.
    pub fn hedged_request(
        ctx: &mut Ctx,
        session: Session,
        key: Key,
        query: Query,
        span: Option<Span>,
        recency: Recency,
    ) -> Result<HedgedRequest<Self>, Error> {
        let read = Self::new(ctx, session, key, query, span, recency)?;
        let (ring, is_fresh) = (read.ring, read.nonce.is_some());
        Ok(HedgedRequest::new(read, ring, is_fresh))
    }

    pub fn new(
        ctx: &mut Ctx,
        session: Session,
        key: Key,
        query: Query,
        span: Option<Span>,
        recency: Recency,
    ) -> Result<Self, Error> {
        let ring = ctx.cluster_view.ring_of(&key)?;
        let (not_before, not_after, nonce) = match recency {
            Recency::Fresh => (Time(0), Time(u64::MAX), Some(ctx.cluster_view.draw())),
            // Its plain part, which must be able to tell the age.
            Recency::Newest => (Time(0), ctx.now.time + LEAP, None),
            Recency::Within(max_stale) => {
                (ctx.now.time - max_stale, ctx.now.time + max_stale.max(LEAP), None)
            }
        };
        let floors = session.floors_in(&ctx.cluster_view.committee(ring).range);
        let of_key = floors.iter().filter(|floor| floor.range.contains(&key));
        let highest = of_key.max_by_key(|floor| (floor.era, floor.mark.height)).cloned();
        let known = ctx.cluster_view.committee(ring).epoch;
        let cached = if nonce.is_none() {
            ctx.cluster_view.proofs.parts_for(ring, &query)
        } else {
            CachedParts::default()
        };
        let unpushed = &mut ctx.cluster_view.ring(ring).unpushed;
        let is_for_member = nonce.is_some()
            || matches!(query, Query::OwnProjects(_))
            || highest
                .as_ref()
                .is_some_and(|it| unpushed.contains(ctx.now.instant, (it.era, it.mark.height)));
        Ok(Self {
            session,
            ring,
            key,
            query,
            span,
            known,
            floors,
            highest,
            doubt: None,
            doubts: 0,
            is_next_request_fresh: false,
            missing: Vec::new(),
            stand_in: None,
            not_before,
            not_after,
            nonce,
            cached,
            is_for_member,
            was_asked: false,
            shown: Vec::new(),
            denials: Denials::default(),
        })
    }

    /// Checks an answer's header against rules Q1, Q2 and Q4. It also gives whether the header is fresh.
    fn verify_header(
        &self,
        ctx: &mut Ctx,
        answer: &Answer,
        freshness: Option<Freshness>,
    ) -> Result<(Verified<Certificate>, bool), ServerError> {
        let certificate = ctx.certificate(self.ring, self.known, answer)?;
        let header = &certificate.header;
        let nonce = self.nonce.or(self.doubt.filter(|_| freshness.is_some()));
        // Rule Q2.
        if nonce.is_none() && !self.least().is_reached_by(header) {
            return Err(Invalid::Malformed("it is older than what you have seen").into());
        }
        if header.time < self.not_before {
            return Err(Invalid::Malformed("it is older than you allow").into());
        }
        if header.time > self.not_after {
            return Err(ServerError::Ahead);
        }
        // Rule W16. The ring may still have a project whose removal it has lost.
        let signers = ctx.cluster_view.ring(self.ring).epoch_chain.committee_at(header.epoch);
        if signers.is_some_and(|it| it.is_provisional) && self.query.project() > Some(ProjectId::CATALOG) {
            return Err(ServerError::Provisional);
        }
        let committee = ctx.cluster_view.committee(self.ring);
        if nonce.is_some() && header.epoch < committee.epoch {
            return Err(ServerError::Retired);
        }
        if let Some(nonce) = &nonce {
            let freshness = freshness.ok_or(Invalid::NotFresh)?;
            ctx.cluster_view.verifier().freshness(committee, &certificate, nonce, &freshness)?;
        }
        Ok((certificate, nonce.is_some()))
    }

    /// Rule S5. Both halves of a split hold outcomes and rights, but only the half with the key has the latest.
    /// ⚠ A header from before a split covers both halves, and the user may have seen newer state in the other half.
    fn check_range(&self, ctx: &Ctx, header: &Header) -> Result<(), ServerError> {
        if !header.range.contains(&self.key) || ctx.cluster_view.is_divided(header) {
            return Err(ServerError::Retired);
        }
        Ok(())
    }

    /// Checks an answer. `left_out` are the cached nodes that its proof may omit. It also gives what the answer shows of
    /// the header's past, and whether the answer is fresh.
    fn verify(
        &self,
        ctx: &mut Ctx,
        server: ServerId,
        answer: Answer,
        freshness: Option<Freshness>,
        left_out: &[Arc<Node>],
    ) -> Result<(Certified<Found>, Past, bool), ServerError> {
        let (certificate, is_fresh) = self.verify_header(ctx, &answer, freshness)?;
        let header = &certificate.header;
        let (value, visited, past) = certificate.lookup_holding(&self.query, &answer.proof, left_out)?;
        self.check_range(ctx, header)?;
        let age = age_of(ctx, header, is_fresh);
        let proof = proof_of(&visited, &past);
        if self.nonce.is_none() {
            ctx.cluster_view.route(self.ring, false).0.busy.note(header);
        }
        let ring = ctx.cluster_view.ring(self.ring);
        let is_from_member = ring.committee().member(server).is_ok();
        if !is_from_member {
            ring.unpushed.note_pushed(header);
        } else if is_fresh {
            ring.unpushed.note(ctx.now.instant, header);
        }
        // The secondary that serves the plain reads may never be pushed this very header.
        if !(self.is_for_member && is_from_member && ctx.cluster_view.proofs.has_certificate(self.ring)) {
            ctx.cluster_view.proofs.keep(&self.query, &certificate, visited);
        }
        Ok((Certified { value: value.into_inner(), certificate, proof, age, server }, past, is_fresh))
    }

    /// As [`Self::verify`], for a guest's answer (rule Q12).
    fn verify_countersigned(
        &self,
        ctx: &mut Ctx,
        server: ServerId,
        (answer, freshness): (Answer, Option<Freshness>),
        countersigned: &Countersigned,
    ) -> Result<(Certified<Found>, Past, bool), ServerError> {
        let (certificate, is_fresh) = self.verify_header(ctx, &answer, freshness)?;
        let header = &certificate.header;
        self.check_range(ctx, header)?;
        let committee = ctx.cluster_view.committee(self.ring);
        // Members who have left are no longer counted on to be honest.
        if countersigned.signatures.iter().any(|(signer, _)| committee.member(*signer).is_err()) {
            return Err(ServerError::Retired);
        }
        let check = |query: &Query| {
            ctx.cluster_view.verifier().countersigned(committee, header, query, countersigned)
        };
        // Rule W29. The result is the same, unless this very reader is a link.
        let value =
            check(&self.query).or_else(|why| check(&self.query.for_link(self.session.user()).ok_or(why)?))?;
        let past = Past::new(header, &answer.proof.0)?;
        let age = age_of(ctx, header, is_fresh);
        Ok((Certified { value, certificate, proof: Proof::default(), age, server }, past, is_fresh))
    }

    /// Counts a denial, whose header must pass the same checks as an answer's. It ends the read only by rule Q9.
    fn count_denial(
        &mut self,
        ctx: &mut Ctx,
        server: ServerId,
        answer: Answer,
        freshness: Option<Freshness>,
    ) -> Result<Result<Done, Error>, ServerError> {
        self.query.project().ok_or(Invalid::Malformed("an outcome cannot be denied"))?;
        let user = self.session.user();
        let result = self.query.result_without_a_right(&user);
        // A server that denies an administrator may not have heard of the appointment yet, so ask another server.
        if result.is_none() && self.query.guarded_project(&user, ctx.cluster_view.directory()).is_none() {
            return Err(ServerError::Declined(Declined::Behind(None)));
        }
        let believed = self.count_word(ctx, server, (answer, freshness), OwnProjects::default())?;
        Ok(believed.and_then(|evidence| match result {
            Some(found) => Ok(Done::Read(evidence.with(Reading { found, bytes: None }))),
            None => Err(Error::Denied),
        }))
    }

    /// Counts one server's list of the user's projects. It ends the read only by rule Q11.
    fn count_own_projects(
        &mut self,
        ctx: &mut Ctx,
        server: ServerId,
        header: (Answer, Option<Freshness>),
        own: OwnProjects,
    ) -> Result<Result<Done, Error>, ServerError> {
        if !matches!(&self.query, Query::OwnProjects(from) if own.is_well_formed(from)) {
            return Err(Invalid::Malformed("it lists projects that were not asked for").into());
        }
        let believed = self.count_word(ctx, server, header, own)?;
        let found = self.denials.own_projects(ctx.cluster_view.committee(self.ring));
        Ok(believed.map(|evidence| Done::Read(evidence.with(Reading { found, bytes: None }))))
    }

    /// Notes what a server says without a proof. Once f+1 members have spoken, it gives the header that they have reached.
    fn count_word(
        &mut self,
        ctx: &mut Ctx,
        server: ServerId,
        (answer, freshness): (Answer, Option<Freshness>),
        own: OwnProjects,
    ) -> Result<Result<Certified<()>, Error>, ServerError> {
        let (certificate, is_fresh) = self.verify_header(ctx, &answer, freshness)?;
        self.check_range(ctx, &certificate.header)?;
        let past = Past::new(&certificate.header, &answer.proof.0)?;
        if let Err(loss) = self.check_floors(ctx, &certificate, &past, is_fresh)? {
            return Ok(Err(loss));
        }
        let age = age_of(ctx, &certificate.header, is_fresh);
        let evidence = Certified { value: (), certificate, proof: Proof::default(), age, server };
        self.denials.note(Denial { evidence, past, own });

        let believed = self.denials.believed(ctx.cluster_view.committee(self.ring));
        let Denial { evidence, past, .. } = believed.ok_or(ServerError::Denied)?;
        self.session.saw(&evidence.certificate, past);
        Ok(Ok(evidence.clone()))
    }

    /// Rule W24. The user is a member, so she is shown a proof, and one server's answer ends the read.
    fn check_suspension(
        &mut self,
        ctx: &mut Ctx,
        answer: Answer,
        freshness: Option<Freshness>,
    ) -> Result<Result<Done, Error>, ServerError> {
        let user = self.session.user();
        let Some(project) = self.query.guarded_project(&user, ctx.cluster_view.directory()) else {
            return Err(ServerError::Declined(Declined::Behind(None)));
        };
        let (certificate, is_fresh) = self.verify_header(ctx, &answer, freshness)?;
        let (found, _, past) =
            certificate.lookup_holding(&Query::IsSuspended(project, user), &answer.proof, &[])?;
        self.check_range(ctx, &certificate.header)?;
        if *found != Found::Holds(true) {
            return Err(Invalid::Malformed("it denies a right that its proof shows").into());
        }
        if let Err(loss) = self.check_floors(ctx, &certificate, &past, is_fresh)? {
            return Ok(Err(loss));
        }
        self.session.saw(&certificate, &past);
        Ok(Err(Error::Refused(keel_proof::Refusal::Unconfirmed)))
    }

    /// The lowest header that a plain read takes.
    fn least(&self) -> reads::Floor {
        let (era, height) = self.highest.as_ref().map(|it| (it.era, it.mark.height)).unwrap_or_default();
        reads::Floor { era, height, marks: Vec::new() }
    }

    fn finish(
        &mut self,
        ctx: &mut Ctx,
        (answer, past, is_fresh): (Certified<Found>, Past, bool),
        slice: Option<Slice>,
    ) -> Result<Result<Done, Error>, ServerError> {
        let (found, provenance) = answer.split();
        let kept = self.check_floors(ctx, &provenance.certificate, &past, is_fresh)?;
        if let Err(loss) = kept {
            return Ok(Err(loss));
        }
        let bytes = self.bytes(ctx, &found, slice)?;
        self.session.saw(&provenance.certificate, &past);
        Ok(match self.query {
            Query::Outcome(request) => recalled(Ticket::new(&self.key, request), &found, provenance),
            _ => Ok(Done::Read(provenance.with(Reading { found, bytes }))),
        })
    }

    /// Rules T4 and T5: succeeds if the header descends from every floor in its range. The inner error is a loss.
    fn check_floors(
        &mut self,
        ctx: &mut Ctx,
        certificate: &Certificate,
        past: &Past,
        is_fresh: bool,
    ) -> Result<Result<(), Error>, ServerError> {
        let header = &certificate.header;
        if self.stand_in > Some((header.era, header.height)) {
            return Err(ServerError::Declined(Declined::Behind(None)));
        }
        let judged = |wanted| {
            let floors = self.floors.iter().filter(|floor| floor.meets(&header.range));
            let floors = floors.filter(|floor| floor.verdict(header, past, is_fresh) == wanted);
            let within =
                |floor: &Floor| Some(Floor { range: floor.range.overlap(&header.range)?, ..floor.clone() });
            Vec::from_iter(floors.filter_map(within))
        };
        let [old, lost, doubtful, unproven] =
            [Verdict::Old, Verdict::Lost, Verdict::Doubtful, Verdict::Unproven].map(judged);
        if !old.is_empty() {
            return Err(ServerError::Retired);
        }
        if !lost.is_empty() && !self.session.is_forgetful() {
            // The lost floor stood for the earlier ones too. Once it is given up, this one does.
            self.session.saw(certificate, past);
            return Ok(Err(Error::Rewound { ring: self.ring, lost }));
        }
        self.session.accept_loss(&lost);
        if !doubtful.is_empty() {
            self.missing = doubtful;
            self.raise_doubt(ctx);
            return Err(ServerError::Diverged);
        }
        if unproven.is_empty() {
            return Ok(Ok(()));
        }
        if self.floors.len() <= MOST_MARKS && self.stand_in.is_none() {
            return Err(
                Invalid::Malformed("it does not show whether it goes on from what you have seen").into()
            );
        }
        // One answer cannot prove them all. This header stands for those that it has proved, and the next request asks
        // about the others.
        let mut floors = Floors::default();
        self.floors.drain(..).for_each(|floor| _ = floors.raise(floor));
        lost.into_iter().for_each(|floor| _ = floors.accept_loss(floor));
        floors.saw(header, past);
        self.session.saw(certificate, past);
        self.floors = floors.iter().cloned().collect();
        self.stand_in = Some((header.era, header.height));
        Err(ServerError::Declined(Declined::Behind(None)))
    }

    /// Rule R4: a member that is behind may hold the floor's block, and have no quorum from which to get its certificate.
    fn show_certificate(&mut self, ctx: &mut Ctx, to: ServerId) {
        if ctx.cluster_view.committee(self.ring).member(to).is_ok()
            && !self.shown.contains(&to)
            && let Some(certificate) = self.session.certificate(self.ring)
        {
            self.shown.push(to);
            ctx.send(to, Message::Consensus(ToConsensus::Seen(certificate)));
        }
    }

    /// Makes the next request a fresh one.
    fn raise_doubt(&mut self, ctx: &mut Ctx) {
        if self.nonce.is_none() && self.doubts < MOST_DOUBTS {
            self.doubt.get_or_insert_with(|| ctx.cluster_view.draw());
            self.is_next_request_fresh = true;
        }
    }

    /// Verifies the bytes that came with a version. `None` if none were asked for, or the content has several
    /// chunks.
    fn bytes(&self, ctx: &Ctx, found: &Found, slice: Option<Slice>) -> Result<Option<Blob>, ServerError> {
        let (Some(span), Found::Version(Some(Version { content: Some(content), .. }))) = (self.span, found)
        else {
            return Ok(None);
        };
        if span.start >= span.end.min(content.size) {
            return Ok(Some(Blob::default()));
        }
        if content.depth > 0 {
            return Ok(None);
        }
        let slice = slice.ok_or(ServerError::Declined(Declined::NoContent))?;
        let piece = Piece { hash: content.root, size: content.size, offset: 0, range: span.start..span.end };
        Ok(Some(ctx.cluster_view.hashed.verify(&slice, &piece)?))
    }
}

impl Question for Read {
    fn user(&self) -> PublicKey {
        self.session.user()
    }

    fn is_for_member(&self) -> bool {
        self.is_for_member
    }

    fn needs_several(&self) -> bool {
        matches!(self.query, Query::OwnProjects(_))
    }

    /// Only the first server may hold a watcher's read, and only if there is time to try others.
    fn hold(&mut self, ctx: &Ctx) -> Duration {
        let Query::Feed(query) = &mut self.query else { return Duration::ZERO };
        let is_first = !std::mem::replace(&mut self.was_asked, true);
        query.may_wait &= is_first && ctx.deadline.since(ctx.now.instant) >= 3 * WATCH_BEAT;
        if query.may_wait { WATCH_BEAT } else { Duration::ZERO }
    }

    fn message(&mut self, ctx: &Ctx, patience: Duration) -> Message {
        let doubt = self.doubt.filter(|_| std::mem::take(&mut self.is_next_request_fresh));
        self.doubts += u32::from(doubt.is_some());
        let marks = self.floors.iter().take(MOST_MARKS).map(|floor| floor.mark).collect();
        Message::Reads(ToReads::Read(Box::new(reads::Read {
            tag: ctx.tag,
            delegation: self.session.delegation_in(self.query.project()),
            ring: self.ring,
            epoch: ctx.cluster_view.rings[&self.ring].epoch_to_name(),
            floor: reads::Floor { marks, ..self.least() },
            not_before: self.not_before,
            nonce: self.nonce.or(doubt),
            query: self.query.clone(),
            span: self.span,
            patience_ms: patience.as_millis().try_into().unwrap_or(u16::MAX),
            held: self.cached.names(),
        })))
    }

    fn judge(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        reply: Reply,
    ) -> Result<Result<Done, Error>, ServerError> {
        if let Reply::Declined(Declined::Behind(Some(stamp))) = reply
            && self.highest.as_ref().is_some_and(|floor| stamp <= floor.time)
        {
            self.show_certificate(ctx, from);
        }
        match reply {
            Reply::Answer { answer, freshness, slice } => {
                let answer = self.verify(ctx, from, answer, freshness, &[])?;
                self.finish(ctx, answer, slice)
            }
            Reply::Abridged { certificate, proof, slice } => {
                let certificate = certificate.or_else(|| self.cached.certificate.clone());
                let certificate = certificate.ok_or(Invalid::Malformed("it has no certificate"))?;
                let answer = Answer { epoch_changes: Vec::new(), certificate, proof };
                let answer = self.verify(ctx, from, answer, None, &self.cached.nodes)?;
                self.finish(ctx, answer, slice)
            }
            Reply::Countersigned { answer, freshness, countersigned, slice } => {
                let answer = self.verify_countersigned(ctx, from, (answer, freshness), &countersigned)?;
                self.finish(ctx, answer, slice)
            }
            Reply::Denied { answer, freshness } => self.count_denial(ctx, from, answer, freshness),
            Reply::OwnProjects { answer, freshness, own } => {
                self.count_own_projects(ctx, from, (answer, freshness), own)
            }
            Reply::Unconfirmed { answer, freshness } => self.check_suspension(ctx, answer, freshness),
            // A header that is later than the floor, and yet lower, suggests that the ring has been put back.
            Reply::Declined(behind @ Declined::Behind(Some(stamp)))
                if stamp >= self.not_before
                    && self.highest.as_ref().is_some_and(|floor| stamp > floor.time) =>
            {
                self.raise_doubt(ctx);
                Err(ctx.declined(self.ring, behind))
            }
            Reply::Declined(declined) => Err(ctx.declined(self.ring, declined)),
            _ => Err(Invalid::Malformed("it is no reply to a read").into()),
        }
    }

    fn unanswered(&self, report: FailureReport, faults: usize) -> Error {
        match self.query {
            _ if !self.missing.is_empty() && !self.session.is_forgetful() => {
                Error::Rewound { ring: self.ring, lost: self.missing.clone() }
            }
            Query::Outcome(request) => Error::Unknown { request: Ticket::new(&self.key, request), report },
            _ => report.into_failed_read(faults),
        }
    }
}

fn age_of(ctx: &Ctx, header: &Header, is_fresh: bool) -> Duration {
    if is_fresh { Duration::ZERO } else { ctx.now.time.since(header.time) }
}

/// The proof of a lookup alone. The nodes of a reply share one buffer, so they are copied if the reply had others.
pub(crate) fn proof_of(visited: &[Arc<Node>], past: &Past) -> Proof {
    let bytes =
        |node: &Arc<Node>| if past.has_nodes() { node.bytes().to_vec().into() } else { node.bytes().clone() };
    Proof(visited.iter().map(bytes).collect())
}

/// The result of a recall. A missing outcome proves that the request never applied only if the header is later than
/// the request's expiry, and earlier than the pruning of its outcome.
fn recalled(ticket: Ticket, found: &Found, provenance: Certified<()>) -> Result<Done, Error> {
    let (request, time) = (ticket.request, provenance.certificate.header.time);
    match found {
        Found::Outcome(Some(outcome)) => Ok(Done::Updated(provenance.with(*outcome))),
        _ if request.expires < time && time < request.expires + OUTCOME_RETENTION => Err(Error::Expired),
        _ => Err(Error::Unknown { request: ticket, report: FailureReport::default() }),
    }
}
