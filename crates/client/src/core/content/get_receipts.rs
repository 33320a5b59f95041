//! Gathering receipts for large content from a quorum of the ring.
//!
//! Content of a single chunk is sent at the same time to the entry member, which relays it to the others. If that
//! is late, each further round sends it to another entry. Only one copy is on its way at a time. A client that
//! has yet to connect to the others also asks the first entry to gather their receipts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::Content;
use keel_proof::limits::{LEAP, REQUEST_LIFETIME};
use keel_proof::{Blob, Key, Receipt, ServerId, Time};
use keel_wire::chunks;
use keel_wire::reply::{Declined, Reply};

use super::quorum_call::{BYTE_TIME, QuorumCall};
use super::relays::{RelayPlan, Shape};
use crate::core::operation::Done;
use crate::core::session::Session;
use crate::core::task::{Ctx, Step, Task};
use crate::{Error, ServerError};

pub(crate) struct GetReceipts {
    quorum_call: QuorumCall,
    content: Content,
    /// When the content's upload began.
    began: Time,
    /// The content itself, if it is a single chunk that the members may not have yet.
    bytes: Option<Blob>,
    /// The members that were sent `bytes`, and whether the last of them has confirmed that they arrived.
    entries: BTreeSet<ServerId>,
    has_arrived: bool,
    /// The members that could not get the content in this round.
    gave_up: BTreeSet<ServerId>,
    /// When this round ends, unless a copy is still on its way.
    round_ends: Instant,
    /// The members that lack part of the content, and could not fetch it from any peer.
    lacking_chunks: BTreeSet<ServerId>,
    receipts: BTreeMap<ServerId, Receipt>,
    /// The member that was asked to pass on the others' receipts.
    courier: Option<ServerId>,
}

impl GetReceipts {
    pub fn new(
        ctx: &mut Ctx,
        session: Session,
        key: &Key,
        content: Content,
        began: Time,
        bytes: Option<Blob>,
    ) -> Result<Self, Error> {
        let quorum_call = QuorumCall::new(ctx, session, key, Shape::Tree)?;
        let (entries, has_arrived, gave_up, round_ends, lacking_chunks, receipts) = Default::default();
        Ok(Self {
            quorum_call,
            content,
            began,
            bytes,
            entries,
            has_arrived,
            gave_up,
            round_ends,
            lacking_chunks,
            receipts,
            courier: None,
        })
    }

    fn ask(&self, ctx: &mut Ctx, server: ServerId) {
        let age_ms = ctx.now.time.since(self.began).as_millis() as u64;
        let source = self.quorum_call.relay_plan.source_of(server);
        self.quorum_call.send(
            ctx,
            server,
            chunks::Step::GetReceipt { content: self.content, source, age_ms },
        );
    }

    /// How long the receipts should take, once the entry member has the content.
    fn usual_time(&self, ctx: &Ctx) -> Duration {
        let size = self.bytes.as_ref().map_or(0, |bytes| bytes.len() as u32);
        self.quorum_call.relay_plan.quorum_time + BYTE_TIME * size + ctx.cluster_view.save_slack.allowed()
    }

    /// Begins a round, whose entry is a member that has not been sent the chunk, and sends the chunk there.
    fn put_to_another(&mut self, ctx: &mut Ctx, bytes: Blob) {
        let is_spent = |server| self.receipts.contains_key(&server) || ctx.cluster_view.is_down(server);
        if self
            .quorum_call
            .committee
            .servers()
            .all(|server| self.entries.contains(&server) || is_spent(server))
        {
            self.entries.clear();
        }
        self.quorum_call
            .next_round(ctx, |server| self.entries.contains(&server) || self.receipts.contains_key(&server));
        let RelayPlan { entry, relays, .. } = &self.quorum_call.relay_plan;
        self.entries.insert(*entry);
        self.quorum_call.put(ctx, bytes, relays.clone());
    }

    /// If the last copy was on its way to this member, the round's time starts now. The members that gave up waiting
    /// for that copy are asked again.
    fn copy_ended(&mut self, ctx: &mut Ctx, server: ServerId, has_arrived: bool) {
        if !self.quorum_call.copy_ended(ctx, server, has_arrived) {
            return;
        }
        self.round_ends = self.round_ends.max(ctx.now.instant + self.usual_time(ctx));
        self.quorum_call.wake = self.round_ends;
        self.has_arrived = has_arrived;
        if has_arrived {
            std::mem::take(&mut self.gave_up).into_iter().for_each(|member| self.ask(ctx, member));
        }
    }

    fn on_receipt(&mut self, ctx: &mut Ctx, from: ServerId, receipt: Receipt) -> Step {
        let is_passed_on = self.courier == Some(from) && receipt.server != from;
        let from = if is_passed_on { receipt.server } else { from };
        if let Err(server_error) = self.check(ctx, from, &receipt) {
            // Nothing shows whether the courier or the member has lied.
            if !is_passed_on {
                self.quorum_call.note(ctx, from, server_error);
            }
            return None;
        }
        // Members may end a long gathering minutes apart. The next round asks again for a receipt that has aged.
        self.receipts.retain(|_, earlier| earlier.expires >= ctx.now.time + REQUEST_LIFETIME);
        self.receipts.insert(from, receipt);
        self.copy_ended(ctx, from, true);
        let enough = self.receipts.len() == self.quorum_call.committee.quorum();
        enough.then(|| Ok(Done::Receipts(self.receipts.values().cloned().collect())))
    }

    /// Verifies a receipt, and checks that it lasts longer than any request. The ring refuses a whole update if one
    /// of its receipts is invalid, has expired, or ends too late.
    fn check(&self, ctx: &Ctx, from: ServerId, receipt: &Receipt) -> Result<(), ServerError> {
        let QuorumCall { committee, project, .. } = &self.quorum_call;
        if receipt.server != from || receipt.epoch != committee.epoch {
            return Err(ServerError::Retired);
        }
        ctx.cluster_view.verifier().receipt(committee, *project, self.content, Time(0), receipt)?;
        // This leaves the same room for this machine's clock as a request's expiry does.
        if receipt.expires > ctx.now.time + (LEAP - REQUEST_LIFETIME / 2) {
            return Err(ServerError::Ahead);
        }
        match (ctx.now.time + REQUEST_LIFETIME).since(receipt.expires) {
            Duration::ZERO => Ok(()),
            short => Err(ServerError::Stale(short)),
        }
    }

    fn on_declined(&mut self, ctx: &mut Ctx, from: ServerId, why: Declined) -> Step {
        // The request for a receipt overtakes the chunk, so these two refusals say nothing of the chunk.
        if matches!(why, Declined::NoContent | Declined::Busy) {
            self.gave_up.insert(from);
        } else {
            self.copy_ended(ctx, from, false);
        }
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

    /// A member declined or became unreachable. The next round starts at once if this was the first round's entry
    /// member, or if the epoch has changed.
    fn failed(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        let stuck = self.quorum_call.rounds == 1 && server == self.quorum_call.relay_plan.entry;
        if stuck || self.quorum_call.is_outdated(ctx) { self.advance(ctx) } else { None }
    }
}

impl Task for GetReceipts {
    fn advance(&mut self, ctx: &mut Ctx) -> Step {
        if self.quorum_call.waits_for_copy(ctx) {
            return None;
        }
        // Receipts that are late just once are more often due to a busy ring than to a faulty entry.
        let mut needs_copy = self.quorum_call.rounds != 1 || !self.has_arrived;
        if self.quorum_call.is_outdated(ctx) {
            (self.receipts, self.entries, needs_copy) = (BTreeMap::new(), BTreeSet::new(), true);
        } else if self.quorum_call.rounds == 1 && self.bytes.is_some() {
            self.quorum_call.blame(ctx, |server| self.receipts.contains_key(&server));
        }
        match self.bytes.clone().filter(|_| needs_copy) {
            Some(bytes) => self.put_to_another(ctx, bytes),
            None => self.quorum_call.next_round(ctx, |_| false),
        }
        if self.quorum_call.rounds == 1 && self.bytes.is_some() {
            self.courier = self.quorum_call.send_errand(ctx, self.content);
        }
        self.gave_up.clear();
        for server in
            self.quorum_call.committee.servers().filter(|server| !self.receipts.contains_key(server))
        {
            self.ask(ctx, server);
        }
        let from =
            if self.quorum_call.rounds == 1 { ctx.now.instant } else { self.quorum_call.after_a_pause(ctx) };
        self.round_ends = from + self.usual_time(ctx);
        self.quorum_call.wake = self.round_ends;
        None
    }

    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step {
        match reply {
            Reply::Receipt(receipt) => self.on_receipt(ctx, from, receipt),
            Reply::HeldChunks { .. } => {
                self.copy_ended(ctx, from, true);
                None
            }
            Reply::Declined(why) => self.on_declined(ctx, from, why),
            _ => None,
        }
    }

    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        self.copy_ended(ctx, server, false);
        self.failed(ctx, server)
    }

    fn wake(&self) -> Instant {
        self.quorum_call.wake
    }

    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        self.quorum_call.failure(ctx, |server| self.receipts.contains_key(&server))
    }
}
