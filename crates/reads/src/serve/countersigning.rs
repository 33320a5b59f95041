//! A guest's answers, while the members check their proofs (rule Q12).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Instant, Peer};
use keel_proof::countersigned::{self, Countersigned, ProvenLookup};
use keel_proof::{Answer, Blob, Committee, Hash, Invalid, ServerId, Signature};
use keel_wire::Message;
use keel_wire::reads::ToReads;
use keel_wire::reply::Declined;

use super::answers::Recipient;
use crate::ctx::Ctx;

/// It is longer than the slowest round trip. A reader asks again after a refusal.
const GIVE_UP: Duration = Duration::from_secs(2);
/// The results that wait in one ring, each with an allowance for the rest of its answer.
const MOST_BYTES: usize = 16 << 20;
const ANSWER_BYTES: usize = 4096;

/// A guest's answer that lacks its signatures.
pub struct Unsigned {
    /// It shows the header and its past.
    pub answer: Answer,
    pub committee: Arc<Committee>,
    pub lookup: ProvenLookup,
    pub found: Blob,
}

/// `T` is what is to be sent with the answer.
pub struct Countersigning<T> {
    /// Oldest first.
    waiting: VecDeque<Waiting<T>>,
    bytes: usize,
}

struct Waiting<T> {
    digest: Hash,
    answer: Answer,
    committee: Arc<Committee>,
    found: Blob,
    signatures: BTreeMap<ServerId, Signature>,
    until: Instant,
    to: Recipient,
    rest: T,
}

/// An answer that can be sent.
pub struct Signed<T> {
    pub to: Recipient,
    pub answer: Answer,
    pub countersigned: Countersigned,
    pub rest: T,
}

impl<T> Default for Countersigning<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), bytes: 0 }
    }
}

impl<T> Countersigning<T> {
    /// Shows the proof to all the members, so that a silent one costs nothing.
    pub fn ask(&mut self, ctx: &mut Ctx, to: Recipient, unsigned: Unsigned, rest: T) {
        if self.bytes >= MOST_BYTES {
            return ctx.decline(to.link, to.tag, Declined::Busy);
        }
        let Unsigned { answer, committee, lookup, found } = unsigned;
        let digest = countersigned::digest(committee.cluster, &lookup.header, &lookup.query, &found);
        let ask = ToReads::Countersign { ring: ctx.ring, lookup: Box::new(lookup) };
        ctx.out.push(Action::Broadcast(committee.servers().collect(), Message::Reads(ask)));
        self.bytes += found.len() + ANSWER_BYTES;
        let until = ctx.after(GIVE_UP);
        let signatures = BTreeMap::new();
        self.waiting.push_back(Waiting { digest, answer, committee, found, signatures, until, to, rest });
    }

    /// Returns the answers that now have enough signatures.
    pub fn on_signature(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        digest: Hash,
        signature: Signature,
    ) -> Vec<Signed<T>> {
        let mut signed = Vec::new();
        let mut next = 0;
        while let Some(waiting) = self.waiting.get_mut(next) {
            next += 1;
            if waiting.digest != digest {
                continue;
            }
            match waiting.add(ctx, from, signature) {
                Ok(()) if waiting.signatures.len() > waiting.committee.faults() => {
                    next -= 1;
                    signed.extend(self.remove(next).map(Waiting::into_signed));
                }
                Ok(()) => {}
                Err(why) => {
                    ctx.blame(from, why);
                    break;
                }
            }
        }
        signed
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.front().map(|oldest| oldest.until)
    }

    pub fn poll(&mut self, ctx: &mut Ctx) {
        while self.deadline().is_some_and(|until| ctx.passed(until))
            && let Some(late) = self.remove(0)
        {
            ctx.decline(late.to.link, late.to.tag, Declined::NoQuorum);
        }
    }

    fn remove(&mut self, place: usize) -> Option<Waiting<T>> {
        let waiting = self.waiting.remove(place)?;
        self.bytes -= waiting.found.len() + ANSWER_BYTES;
        Some(waiting)
    }
}

impl<T> Waiting<T> {
    fn add(&mut self, ctx: &Ctx, from: ServerId, signature: Signature) -> Result<(), Invalid> {
        // Another reader's answer may have asked the members of another epoch.
        if let Ok(member) = self.committee.member(from) {
            ctx.topology.context.verifier.signature(&member.identity, &self.digest, &signature)?;
            self.signatures.insert(from, signature);
        }
        Ok(())
    }

    fn into_signed(self) -> Signed<T> {
        let countersigned = Countersigned { found: self.found, signatures: Vec::from_iter(self.signatures) };
        Signed { to: self.to, answer: self.answer, countersigned, rest: self.rest }
    }
}

/// A member's side. The result is true of that header whoever asks, and tells the asker nothing that its proof does not.
pub fn countersign(ctx: &mut Ctx, from: ServerId, lookup: &ProvenLookup) {
    let context = &ctx.topology.context;
    match lookup.check(context.directory.cluster) {
        Ok(digest) => {
            let signature = context.verifier.sign(&context.identity, &digest);
            let signed = ToReads::Countersigned { ring: ctx.ring, digest, signature };
            ctx.out.push(Action::Send(Peer::Server(from), Message::Reads(signed)));
        }
        Err(why) => ctx.blame(from, why),
    }
}
