//! A read: what a [`Search`] asks of each server, and the evidence that it takes for an answer.
//!
//! The floor, the oldest stamp and the nonce are fixed when the read begins. Servers are told all
//! three, so an answer that falls short of one is a lie.

use std::sync::Arc;
use std::time::Duration;

use keel_proof::content::Slice;
use keel_proof::limits::OUTCOME_RETENTION;
use keel_proof::map::Node;
use keel_proof::{Answer, Blob, Epoch, Found, Freshness, Hash, Invalid, Key, PublicKey, Query};
use keel_proof::{Proof, RingId, ServerId, Time, Version};
use keel_wire::Message;
use keel_wire::reply::{Declined, Reply};
use keel_wire::tree::{self, Span, ToTree};

use super::errand::Turn;
use super::proof_cache::CachedParts;
use super::search::{Question, Search};
use super::{Done, Floor, Reading, Recency, Session};
use crate::{Account, Certified, Error, Ticket, Trouble};

pub(crate) struct Read {
    session: Session,
    ring: RingId,
    /// What picked the ring.
    key: Key,
    query: Query,
    span: Option<Span>,
    /// The newest epoch that the client or the user knew when the read began.
    known: Epoch,
    floor: Floor,
    not_before: Time,
    nonce: Option<Hash>,
    cached: CachedParts,
}

impl Read {
    pub fn search(
        turn: &mut Turn,
        session: Session,
        key: Key,
        query: Query,
        span: Option<Span>,
        recency: Recency,
    ) -> Result<Search<Self>, Error> {
        let ring = turn.knowledge.ring_of(&key)?;
        // ⚠ The user's floor for this key may be in a ring that we have not heard of.
        let astray = session.saw_offshoot(|it| it.founded() == ring.founded() && !turn.knowledge.knows(it));
        let recency = if astray { Recency::Fresh } else { recency };
        let (not_before, nonce) = match recency {
            Recency::Fresh => (Time(0), Some(turn.knowledge.draw())),
            Recency::Within(max_stale) => (turn.now.time - max_stale, None),
        };
        let floor = session.floor(ring);
        let known = turn.knowledge.committee(ring).epoch;
        let cached = if nonce.is_none() {
            turn.knowledge.proofs.parts_for(ring, &query)
        } else {
            CachedParts::default()
        };
        let read = Self { session, ring, key, query, span, known, floor, not_before, nonce, cached };
        Ok(Search::new(read, ring, nonce.is_some()))
    }

    fn verify(
        &self,
        turn: &mut Turn,
        server: ServerId,
        query: &Query,
        answer: Answer,
        freshness: Option<Freshness>,
        left_out: &[Arc<Node>],
    ) -> Result<Certified<Found>, Trouble> {
        let certificate = turn.certificate(self.ring, self.known, &answer)?;
        let head = &certificate.head;
        // Rule Q2.
        if head.height < self.floor.height {
            return Err(Invalid::Malformed("it is older than what you have seen").into());
        }
        if head.time < self.not_before {
            return Err(Invalid::Malformed("it is older than you allow").into());
        }
        let committee = turn.knowledge.committee(self.ring);
        if head.epoch < self.floor.epoch || (self.nonce.is_some() && head.epoch < committee.epoch) {
            return Err(Trouble::Retired);
        }
        let mut age = turn.now.time.since(head.time);
        if let Some(nonce) = &self.nonce {
            let freshness = freshness.ok_or(Invalid::NotFresh)?;
            turn.knowledge.verifier().freshness(committee, &certificate, nonce, &freshness)?;
            age = Duration::ZERO;
        }
        let (value, visited) = certificate.lookup_holding(query, &answer.proof, left_out)?;
        // Rule S5. Both halves of a split hold outcomes and rights, but only the key's own half has the latest.
        // ⚠ A head from before a split speaks for both halves, and the user may have seen more of the other.
        if !head.range.contains(&self.key) || turn.knowledge.is_divided(&head.range) {
            return Err(Trouble::Retired);
        }
        let proof = Proof(visited.iter().map(|node| node.bytes().clone()).collect());
        turn.knowledge.proofs.keep(query, &certificate, visited);
        Ok(Certified { value: value.into_inner(), certificate, proof, age, server })
    }

    fn finish(
        &self,
        turn: &Turn,
        answer: Certified<Found>,
        slice: Option<Slice>,
    ) -> Result<Result<Done, Error>, Trouble> {
        let (found, evidence) = answer.split();
        let bytes = self.bytes(&found, slice)?;
        Ok(self.witness(turn, &evidence).and_then(|()| match self.query {
            Query::Outcome(request) => recalled(Ticket::new(&self.key, request), &found, evidence),
            _ => Ok(Done::Read(evidence.with(Reading { found, bytes }))),
        }))
    }

    /// Raises the user's floor, unless the ring has lost what it stood on.
    fn witness<T>(&self, turn: &Turn, answer: &Certified<T>) -> Result<(), Error> {
        turn.knowledge.check_kept(self.ring, self.floor)?;
        turn.knowledge.check_inherited(self.ring, &self.session)?;
        self.session.saw(&answer.certificate.head);
        Ok(())
    }

    fn bytes(&self, found: &Found, slice: Option<Slice>) -> Result<Option<Blob>, Trouble> {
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
        let slice = slice.ok_or(Trouble::Declined(Declined::NoContent))?;
        Ok(Some(slice.verify(content.root, content.size, span.start..span.end)?.into_inner()))
    }
}

impl Question for Read {
    fn user(&self) -> PublicKey {
        self.session.user()
    }

    fn message(&self, turn: &Turn, patience: Duration) -> Message {
        Message::Tree(ToTree::Read(Box::new(tree::Read {
            tag: turn.tag,
            pass: self.session.pass(),
            ring: self.ring,
            epoch: turn.knowledge.committee(self.ring).epoch,
            floor: self.floor.height,
            not_before: self.not_before,
            nonce: self.nonce,
            query: self.query.clone(),
            span: self.span,
            patience_ms: patience.as_millis().try_into().unwrap_or(u16::MAX),
            held: self.cached.names(),
        })))
    }

    fn judge(&self, turn: &mut Turn, from: ServerId, reply: Reply) -> Result<Result<Done, Error>, Trouble> {
        match reply {
            Reply::Answer { answer, freshness, slice } => {
                let answer = self.verify(turn, from, &self.query, answer, freshness, &[])?;
                self.finish(turn, answer, slice)
            }
            Reply::Abridged { certificate, proof, slice } => {
                let certificate = certificate.or_else(|| self.cached.certificate.clone());
                let certificate = certificate.ok_or(Invalid::Malformed("it has no certificate"))?;
                let answer = Answer { successions: Vec::new(), certificate, proof };
                let answer = self.verify(turn, from, &self.query, answer, None, &self.cached.nodes)?;
                self.finish(turn, answer, slice)
            }
            Reply::Denied { answer, freshness } => {
                let project =
                    self.query.project().ok_or(Invalid::Malformed("an outcome cannot be denied"))?;
                // A server that has not heard of a new administrator is behind, and another server may answer.
                let administrators = &turn.knowledge.directory().administrators;
                if self.query.guarded_project(&self.session.user(), administrators).is_none() {
                    return Err(Trouble::Declined(Declined::Behind(None)));
                }
                let right = Query::Right(project, self.session.user());
                let denial = self.verify(turn, from, &right, answer, freshness, &[])?;
                if denial.value != Found::Right(None) {
                    return Err(Invalid::Malformed("it denies a right that its proof shows").into());
                }
                Ok(self.witness(turn, &denial).and(Err(Error::Denied)))
            }
            Reply::Declined(declined) => Err(turn.declined(self.ring, declined)),
            _ => Err(Invalid::Malformed("it is no reply to a read").into()),
        }
    }

    fn unanswered(&self, turn: &Turn, account: Account) -> Error {
        match (turn.knowledge.check_kept(self.ring, self.floor), &self.query) {
            (Err(loss), _) => loss,
            (_, &Query::Outcome(request)) => {
                Error::Unknown { request: Ticket::new(&self.key, request), account }
            }
            _ => account.into_failed_read(),
        }
    }
}

/// A missing outcome means "never" only after the request's expiry, and before outcomes are pruned.
fn recalled(ticket: Ticket, found: &Found, evidence: Certified<()>) -> Result<Done, Error> {
    let (request, time) = (ticket.request, evidence.certificate.head.time);
    match found {
        Found::Outcome(Some(outcome)) => Ok(Done::Updated(evidence.with(*outcome))),
        _ if request.expires < time && time < request.expires + OUTCOME_RETENTION => Err(Error::Expired),
        _ => Err(Error::Unknown { request: ticket, account: Account::default() }),
    }
}
