//! A read: what a [`HedgedRequest`] asks of each server, and the checks that an answer must pass.
//!
//! The floor, the oldest acceptable timestamp and the nonce are fixed when the read begins. Servers are told all
//! three, so an answer that fails one of them is a lie.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::content::Slice;
use keel_proof::limits::{LEAP, OUTCOME_RETENTION};
use keel_proof::map::Node;
use keel_proof::{Answer, Blob, Epoch, Found, Freshness, Hash, Invalid, Key, PublicKey, Query};
use keel_proof::{Proof, RingId, ServerId, Time, Version};
use keel_wire::Message;
use keel_wire::reads::{self, Span, ToReads};
use keel_wire::reply::{Declined, Reply};

use super::hedged_request::{HedgedRequest, Question};
use super::proof_cache::CachedParts;
use crate::core::operation::{Done, Reading, Recency};
use crate::core::session::{Floor, Session};
use crate::core::task::Ctx;
use crate::{Certified, Error, FailureReport, ServerError, Ticket};

pub(crate) struct Read {
    session: Session,
    ring: RingId,
    /// The key by which the ring was chosen.
    key: Key,
    query: Query,
    span: Option<Span>,
    /// The newest epoch of the ring that the client knew when the read began.
    known: Epoch,
    floor: Floor,
    not_before: Time,
    /// A header that is stamped later than this comes from wrong clocks, so nothing shows how old it is (rule H5).
    not_after: Time,
    /// Set for a fresh read.
    nonce: Option<Hash>,
    /// The certificate and the nodes that the client holds, and that the answer may leave out.
    cached: CachedParts,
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
        let ring = ctx.cluster_view.ring_of(&key)?;
        // ⚠ The user's floor for this key may be in a child ring that this client has not heard of. Then only a
        // fresh read is sure not to go backward.
        let saw_unknown_ring = session
            .saw_child_ring(|child| child.founded() == ring.founded() && !ctx.cluster_view.knows(child));
        let recency = if saw_unknown_ring { Recency::Fresh } else { recency };
        let (not_before, not_after, nonce) = match recency {
            Recency::Fresh => (Time(0), Time(u64::MAX), Some(ctx.cluster_view.draw())),
            Recency::Within(max_stale) => {
                (ctx.now.time - max_stale, ctx.now.time + max_stale.max(LEAP), None)
            }
        };
        let floor = session.floor(ring);
        let known = ctx.cluster_view.committee(ring).epoch;
        let cached = if nonce.is_none() {
            ctx.cluster_view.proofs.parts_for(ring, &query)
        } else {
            CachedParts::default()
        };
        let read =
            Self { session, ring, key, query, span, known, floor, not_before, not_after, nonce, cached };
        Ok(HedgedRequest::new(read, ring, nonce.is_some()))
    }

    /// Checks an answer against rules Q1, Q2, Q4 and S5. `left_out` are the cached nodes that its proof may omit.
    fn verify(
        &self,
        ctx: &mut Ctx,
        server: ServerId,
        query: &Query,
        answer: Answer,
        freshness: Option<Freshness>,
        left_out: &[Arc<Node>],
    ) -> Result<Certified<Found>, ServerError> {
        let certificate = ctx.certificate(self.ring, self.known, &answer)?;
        let header = &certificate.header;
        // Rule Q2.
        if header.height < self.floor.height {
            return Err(Invalid::Malformed("it is older than what you have seen").into());
        }
        if header.time < self.not_before {
            return Err(Invalid::Malformed("it is older than you allow").into());
        }
        if header.time > self.not_after {
            return Err(ServerError::Ahead);
        }
        let committee = ctx.cluster_view.committee(self.ring);
        if header.epoch < self.floor.epoch || (self.nonce.is_some() && header.epoch < committee.epoch) {
            return Err(ServerError::Retired);
        }
        let mut age = ctx.now.time.since(header.time);
        if let Some(nonce) = &self.nonce {
            let freshness = freshness.ok_or(Invalid::NotFresh)?;
            ctx.cluster_view.verifier().freshness(committee, &certificate, nonce, &freshness)?;
            age = Duration::ZERO;
        }
        let (value, visited) = certificate.lookup_holding(query, &answer.proof, left_out)?;
        // Rule S5. Both halves of a split hold outcomes and rights, but only the half with the key has the latest.
        // ⚠ A header from before a split covers both halves, and the user may have seen newer state in the other
        // half.
        if !header.range.contains(&self.key) || ctx.cluster_view.is_divided(&header.range) {
            return Err(ServerError::Retired);
        }
        let proof = Proof(visited.iter().map(|node| node.bytes().clone()).collect());
        ctx.cluster_view.proofs.keep(query, &certificate, visited);
        Ok(Certified { value: value.into_inner(), certificate, proof, age, server })
    }

    fn finish(
        &self,
        ctx: &mut Ctx,
        answer: Certified<Found>,
        slice: Option<Slice>,
    ) -> Result<Result<Done, Error>, ServerError> {
        let (found, provenance) = answer.split();
        let bytes = self.bytes(&found, slice)?;
        Ok(self.raise_floor(ctx, &provenance)?.and_then(|()| match self.query {
            Query::Outcome(request) => recalled(Ticket::new(&self.key, request), &found, provenance),
            _ => Ok(Done::Read(provenance.with(Reading { found, bytes }))),
        }))
    }

    /// Raises the user's floor to the answer's header. Fails if a recovery has lost headers that the user has seen.
    /// If only the catalog can say whether one has, the answer is set aside, and the read goes on while the catalog is read.
    fn raise_floor<T>(&self, ctx: &mut Ctx, answer: &Certified<T>) -> Result<Result<(), Error>, ServerError> {
        match ctx.check_kept(self.ring, &self.session) {
            Err(Error::Disputed { .. }) => Err(ServerError::Retired),
            kept => Ok(kept.map(|()| self.session.saw(&answer.certificate, ctx.cluster_view))),
        }
    }

    /// Verifies the bytes that came with a version. `None` if none were asked for, or the content has several
    /// chunks.
    fn bytes(&self, found: &Found, slice: Option<Slice>) -> Result<Option<Blob>, ServerError> {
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
        Ok(Some(slice.verify(content.root, content.size, span.start..span.end)?.into_inner()))
    }
}

impl Question for Read {
    fn user(&self) -> PublicKey {
        self.session.user()
    }

    fn message(&self, ctx: &Ctx, patience: Duration) -> Message {
        Message::Reads(ToReads::Read(Box::new(reads::Read {
            tag: ctx.tag,
            delegation: self.session.delegation(),
            ring: self.ring,
            epoch: ctx.cluster_view.committee(self.ring).epoch,
            floor: self.floor.height,
            not_before: self.not_before,
            nonce: self.nonce,
            query: self.query.clone(),
            span: self.span,
            patience_ms: patience.as_millis().try_into().unwrap_or(u16::MAX),
            held: self.cached.names(),
        })))
    }

    fn judge(&self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Result<Result<Done, Error>, ServerError> {
        match reply {
            Reply::Answer { answer, freshness, slice } => {
                let answer = self.verify(ctx, from, &self.query, answer, freshness, &[])?;
                self.finish(ctx, answer, slice)
            }
            Reply::Abridged { certificate, proof, slice } => {
                let certificate = certificate.or_else(|| self.cached.certificate.clone());
                let certificate = certificate.ok_or(Invalid::Malformed("it has no certificate"))?;
                let answer = Answer { epoch_changes: Vec::new(), certificate, proof };
                let answer = self.verify(ctx, from, &self.query, answer, None, &self.cached.nodes)?;
                self.finish(ctx, answer, slice)
            }
            Reply::Denied { answer, freshness } => {
                let project =
                    self.query.project().ok_or(Invalid::Malformed("an outcome cannot be denied"))?;
                // A server that denies an administrator may not have heard of the appointment yet, so ask another
                // server.
                if self.query.guarded_project(&self.session.user(), ctx.cluster_view.directory()).is_none() {
                    return Err(ServerError::Declined(Declined::Behind(None)));
                }
                let right = Query::Right(project, self.session.user());
                let denial = self.verify(ctx, from, &right, answer, freshness, &[])?;
                if denial.value != Found::Right(None) {
                    return Err(Invalid::Malformed("it denies a right that its proof shows").into());
                }
                Ok(self.raise_floor(ctx, &denial)?.and(Err(Error::Denied)))
            }
            Reply::Declined(declined) => Err(ctx.declined(self.ring, declined)),
            _ => Err(Invalid::Malformed("it is no reply to a read").into()),
        }
    }

    fn unanswered(&self, ctx: &Ctx, report: FailureReport, faults: usize) -> Error {
        match (ctx.cluster_view.check_kept(self.ring, &self.session), &self.query) {
            (Err(loss), _) => loss,
            (_, &Query::Outcome(request)) => {
                Error::Unknown { request: Ticket::new(&self.key, request), report }
            }
            _ => report.into_failed_read(faults),
        }
    }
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
