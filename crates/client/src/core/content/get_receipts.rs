//! Gathering receipts for some content from a quorum of the ring.
//!
//! If the content is one chunk, it goes to the entry member at the same time, and is pushed on from
//! there. When that is late, it is sent to each member directly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::Content;
use keel_proof::limits::REQUEST_LIFETIME;
use keel_proof::{Blob, Key, Receipt, ServerId, Time};
use keel_wire::chunks;
use keel_wire::reply::{Declined, Reply};

use super::quorum_call::QuorumCall;
use super::relays::Shape;
use crate::core::task::{Ctx, Step, Task};
use crate::core::{Done, Session};
use crate::{Error, ServerError};

/// What a byte may take to be sent, relayed and synced before it is late: 5 MB a second.
const BYTE_TIME: Duration = Duration::from_nanos(200);

pub(crate) struct GetReceipts {
    quorum_call: QuorumCall,
    content: Content,
    /// If the content is one chunk, which the members may not have.
    bytes: Option<Blob>,
    /// The members that have said that the bytes arrived.
    holders: BTreeSet<ServerId>,
    /// Those that could get a chunk from nobody.
    lacking_chunks: BTreeSet<ServerId>,
    receipts: BTreeMap<ServerId, Receipt>,
}

impl GetReceipts {
    pub fn new(
        ctx: &mut Ctx,
        session: Session,
        key: &Key,
        content: Content,
        bytes: Option<Blob>,
    ) -> Result<Self, Error> {
        let quorum_call = QuorumCall::new(ctx, session, key, Shape::Tree)?;
        let (holders, lacking_chunks, receipts) = Default::default();
        Ok(Self { quorum_call, content, bytes, holders, lacking_chunks, receipts })
    }

    fn put(&self, ctx: &mut Ctx, to: ServerId, relays: &[chunks::Relay]) {
        if let Some(bytes) = self.bytes.clone() {
            self.quorum_call.send(ctx, to, chunks::Step::Put { bytes, relays: relays.to_vec() });
        }
    }

    fn on_receipt(&mut self, ctx: &mut Ctx, from: ServerId, receipt: Receipt) -> Step {
        if let Err(server_error) = self.check(ctx, from, &receipt) {
            self.quorum_call.note(ctx, from, server_error);
            return None;
        }
        self.receipts.insert(from, receipt);
        let enough = self.receipts.len() == self.quorum_call.committee.quorum();
        enough.then(|| Ok(Done::Receipts(self.receipts.values().cloned().collect())))
    }

    /// One receipt that the ring would not take spoils the update, so it must outlast any request.
    fn check(&self, ctx: &Ctx, from: ServerId, receipt: &Receipt) -> Result<(), ServerError> {
        let QuorumCall { committee, project, .. } = &self.quorum_call;
        if receipt.server != from || receipt.epoch != committee.epoch {
            return Err(ServerError::Retired);
        }
        ctx.cluster_view.verifier().receipt(committee, *project, self.content, Time(0), receipt)?;
        match (ctx.now.time + REQUEST_LIFETIME).since(receipt.expires) {
            Duration::ZERO => Ok(()),
            short => Err(ServerError::Stale(short)),
        }
    }

    fn on_declined(&mut self, ctx: &mut Ctx, from: ServerId, why: Declined) -> Step {
        self.holders.remove(&from);
        if why == Declined::NoContent && self.bytes.is_none() {
            self.lacking_chunks.insert(from);
        }
        self.quorum_call.declined(ctx, from, why);
        let committee = &self.quorum_call.committee;
        let is_lost = committee.servers().filter(|server| self.lacking_chunks.contains(server)).count()
            >= committee.quorum();
        if is_lost || self.quorum_call.is_hopeless() {
            Some(Err(self.give_up(ctx)))
        } else {
            self.failed(ctx, from)
        }
    }

    /// The first round rests on the entry member.
    fn failed(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        let stuck = self.quorum_call.rounds == 1 && server == self.quorum_call.relay_plan.entry;
        if stuck || self.quorum_call.is_outdated(ctx) { self.advance(ctx) } else { None }
    }
}

impl Task for GetReceipts {
    fn advance(&mut self, ctx: &mut Ctx) -> Step {
        if self.quorum_call.is_outdated(ctx) {
            self.receipts.clear();
        } else if self.quorum_call.rounds == 1 && self.bytes.is_some() {
            self.quorum_call.blame(ctx, |server| self.receipts.contains_key(&server));
        }
        self.quorum_call.next_round(ctx, |_| false);
        let QuorumCall { committee, relay_plan, rounds, .. } = &self.quorum_call;
        if *rounds == 1 {
            self.put(ctx, relay_plan.entry, &relay_plan.relays);
        }
        for server in committee.servers().filter(|server| !self.receipts.contains_key(server)) {
            if *rounds > 1 && !self.holders.contains(&server) && !ctx.cluster_view.is_down(server) {
                self.put(ctx, server, &[]);
            }
            let source = relay_plan.source_of(server);
            self.quorum_call.send(ctx, server, chunks::Step::GetReceipt { content: self.content, source });
        }
        let size = self.bytes.as_ref().map_or(0, |bytes| bytes.len() as u32);
        let usual = relay_plan.quorum_time + BYTE_TIME * size + ctx.cluster_view.save_slack.allowed();
        let from = if *rounds == 1 { ctx.now.instant } else { self.quorum_call.after_a_pause(ctx) };
        self.quorum_call.wake = from + usual;
        None
    }

    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step {
        match reply {
            Reply::Receipt(receipt) => self.on_receipt(ctx, from, receipt),
            Reply::HeldChunks { .. } => {
                self.holders.insert(from);
                None
            }
            Reply::Declined(why) => self.on_declined(ctx, from, why),
            _ => None,
        }
    }

    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        self.failed(ctx, server)
    }

    fn wake(&self) -> Instant {
        self.quorum_call.wake
    }

    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        self.quorum_call.failure(ctx, |server| self.receipts.contains_key(&server))
    }
}
