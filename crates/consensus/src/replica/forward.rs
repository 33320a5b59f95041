//! How a member that does not lead gets requests to the leader (rules L1 and L2 of `docs/inside/leaders.md`).
//!
//! A client sends each request to the leader and to one other member, the request's *witness*. The witness holds
//! the request for about as long as a proposal should take to arrive. If an honest leader has proposed it by then,
//! the witness sends nothing. Otherwise the witness forwards the request, and times the leader on it. So a leader
//! cannot tell which requests it could safely ignore.
//!
//! Only a guaranteed request is forwarded with its content. For any other, the member sends just the id. A leader
//! that is merely behind has the request already, and extra copies would put it further behind. But a request that its
//! client has not sent to the present leader goes whole, and at once.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Entry, Op, Request, RequestKey, ServerId, SiteId};
use keel_wire::consensus::{Intent, ToMember, Update};
use keel_wire::reply::Reply;

use super::Replica;
use crate::ctx::Ctx;
use crate::pacemaker::LEAST_GUARANTEED;
use crate::pool::waiters::Waiter;
use crate::pool::{Account, Class, Pending};

/// A witness waits for as long as a request takes to come by way of the leader, and this much more for the leader's
/// next block.
const WITNESS_SLACK: Duration = Duration::from_millis(30);

/// Held requests fall due on multiples of this period, so that they share their wake-ups.
const HOLD_GRAIN: Duration = Duration::from_millis(10);

/// By this time a client has asked its witnesses for the outcome itself.
const RETRIED_WITHIN: Duration = Duration::from_secs(1);
const MOST_WITNESSED: usize = 4096;

const IDS_IN_A_MESSAGE: usize = 256;

const EPOCH_REQUEST_LIFETIME: Duration = Duration::from_secs(30);

/// How much of our guaranteed share a request may fill.
#[derive(Clone, Copy)]
pub(super) enum Share {
    Usual,
    /// A little more, for our own site's users, outside an overload. The home's users may all have us as their witness, and keep the share full.
    Stretched,
}

impl Replica {
    pub(super) fn hold_as_witness(&mut self, ctx: &mut Ctx, request: RequestKey, client: SiteId) {
        let delay = ctx.delay.on_a_save(ctx.instant(), self.pbft.committee()) / 2;
        let due = ctx.instant() + self.detour(ctx, client) + delay + WITNESS_SLACK;
        let grains = due.0.as_nanos().next_multiple_of(HOLD_GRAIN.as_nanos());
        self.pool.hold(request, Instant(Duration::from_nanos_u128(grains)));
        if self.pacemaker.leader_is_neglectful() {
            let is_local = self.pbft.committee().member(self.me).is_ok_and(|seat| seat.site == client);
            let share =
                if is_local && !ctx.rate.limits(self.ring()) { Share::Stretched } else { Share::Usual };
            if self.forward_within(ctx, request, share) && self.pacemaker.take_sample(ctx.instant()) {
                self.relay(ctx, request);
            }
        }
    }

    /// How much later a request from this site reaches us by way of the leader than directly. The site is only the
    /// client's claim, so the result is capped.
    fn detour(&self, ctx: &Ctx, client: SiteId) -> Duration {
        let (directory, committee) = (&ctx.context.directory, self.pbft.committee());
        let leader = committee.leader(self.pbft.view()).site;
        let here = committee.member(self.me).map_or(leader, |member| member.site);
        let by_the_leader = directory.delay(client, leader) + directory.delay(leader, here);
        by_the_leader.saturating_sub(directory.delay(client, here)).min(directory.delay(leader, here) * 2)
    }

    /// Forwards the held requests whose time has come.
    pub(super) fn release_held(&mut self, ctx: &mut Ctx) {
        while let Some(request) = self.pool.release(ctx.instant()) {
            let pending = self.pool.get(&request);
            let was_neglected = pending.is_some() && !self.is_proposed(&request);
            self.pacemaker.on_witnessed(was_neglected);
            if was_neglected && pending.is_some_and(Pending::is_only_named) {
                // The id went at once, and may have reached the leader before the client's copy. A busy leader ignores ids.
                if !self.pacemaker.leader_is_busy() {
                    self.pool.unannounced.push(request);
                }
            } else if was_neglected {
                self.forward_and_relay(ctx, request);
            } else if pending.is_some_and(|pending| pending.forwarded.is_none()) {
                self.time_proposed(ctx, request);
            }
        }
    }

    /// Times a request even though it is proposed, since its block may never be certified. The leader has found room for
    /// it, so load is no excuse.
    fn time_proposed(&mut self, ctx: &Ctx, request: RequestKey) {
        self.pool.mark_forwarded(ctx.instant(), &request);
        self.pacemaker.on_forwarded(ctx.instant(), request, Class::Guaranteed);
    }

    /// Forwards a client's request, and may also relay it to all members. It takes 2f+1 complaints to replace a
    /// leader, so the other members need a sample of the neglected requests too.
    pub(super) fn forward_and_relay(&mut self, ctx: &mut Ctx, request: RequestKey) {
        if self.forward(ctx, request) && self.pacemaker.take_sample(ctx.instant()) {
            self.relay(ctx, request);
        }
    }

    /// Forwards a request that the leader lacks, with its content.
    pub(super) fn forward_whole(&mut self, ctx: &mut Ctx, request: RequestKey) {
        self.forward(ctx, request);
        if self.pool.unannounced.pop_if(|last| *last == request).is_some() {
            self.send_copy(ctx, request);
        }
    }

    /// Sends the leader a request as best effort. It is sent again if we come to guarantee it.
    fn send_copy(&self, ctx: &mut Ctx, request: RequestKey) {
        if let Some(pending) = self.pool.get(&request) {
            let forward = ToMember::Forward { update: pending.update.clone(), guaranteed: false };
            self.send(ctx, self.pbft.leader(), forward);
        }
    }

    /// What to do with a client's request, given who really leads.
    pub(super) fn review_intent(
        &mut self,
        ctx: &mut Ctx,
        request: RequestKey,
        waiter: Waiter,
        intent: Intent,
    ) -> Intent {
        let Intent::Witness { site, leader } = intent else { return intent };
        if leader == self.pbft.leader() {
            self.note_witnessed(ctx, request, waiter, site);
            return intent;
        }
        ctx.reply(waiter.link, waiter.reply_to.tag, Reply::LeaderReplaced);
        Intent::Forward
    }

    /// Remembers a client at the leader's site. It expects its answer from the leader, and from nobody else.
    fn note_witnessed(&mut self, ctx: &Ctx, request: RequestKey, waiter: Waiter, client: SiteId) {
        let is_stale = |(since, ..): &mut (Instant, _, _)| ctx.instant().since(*since) > RETRIED_WITHIN;
        while self.witnessed.pop_front_if(is_stale).is_some() {}
        if self.pbft.committee().leader(self.pbft.view()).site == client
            && self.witnessed.len() < MOST_WITNESSED
        {
            self.witnessed.push_back((ctx.instant(), request, waiter));
        }
    }

    /// Tells those clients that their leader has gone.
    pub(super) fn tell_of_new_view(&mut self, ctx: &mut Ctx) {
        for (_, request, Waiter { link, reply_to, .. }) in std::mem::take(&mut self.witnessed) {
            if self.pool.get(&request).is_some() {
                ctx.reply(link, reply_to.tag, Reply::LeaderReplaced);
            }
        }
    }

    /// Starts timing the leader on a pooled request, at most once in each view. Returns whether the leader had to
    /// be told of the request.
    pub(super) fn forward(&mut self, ctx: &mut Ctx, request: RequestKey) -> bool {
        self.forward_within(ctx, request, Share::Usual)
    }

    fn forward_within(&mut self, ctx: &mut Ctx, request: RequestKey, share: Share) -> bool {
        let Some(pending) = self.pool.get(&request).filter(|pending| pending.forwarded.is_none()) else {
            return false;
        };
        if self.is_proposed(&request) {
            self.time_proposed(ctx, request);
            return false;
        }
        let class = self.class_of(ctx, pending, share);
        let is_owed_room = self.is_owed_room(pending);
        match class {
            Class::Guaranteed => {
                self.pool.guarantee(request, self.me);
                self.send_to_leader(ctx, request);
            }
            Class::BestEffort => self.pool.unannounced.push(request),
        }
        self.pool.mark_forwarded(ctx.instant(), &request);
        if class == Class::Guaranteed || is_owed_room {
            self.pacemaker.on_forwarded(ctx.instant(), request, class);
        }
        true
    }

    /// Whether a leader must find room for this request even if it is not guaranteed. It need not for a stranger's, nor for that
    /// of a member who may not write, which could otherwise fill its small account at the leader and show us other requests.
    fn is_owed_room(&self, pending: &Pending) -> bool {
        let Request { author, key, .. } = &pending.update.entry.signed.request;
        let is_member = self.pbft.committee().members.iter().any(|member| member.identity == *author);
        pending.account != Account::Strangers
            && (!is_member || self.blocks.last().state.is_writer(key.project, author) == Ok(true))
    }

    /// Rule L8: guarantees requests that have waited too long, with half as much again as our share. Otherwise a leader that
    /// keeps our share full, and works hard for an accomplice, could hold them back for ever. The harder it works, the more
    /// of them it owes.
    pub(super) fn promote_starved(&mut self, ctx: &mut Ctx) {
        if self.pbft.leader() != self.me && !self.pool.is_empty() {
            let share = self.pacemaker.guaranteed_share(&self.pacemaker_ctx(ctx));
            for request in self.pool.promote(ctx.instant(), 1 + (share - LEAST_GUARANTEED) / 2) {
                self.promote(ctx, request);
            }
        }
    }

    /// Rule L2: guarantees a request that another member has relayed, if our share had no room when we forwarded it and
    /// has some now. It takes 2f+1 complaints to replace a leader, so the others may be waiting for ours.
    pub(super) fn promote_relayed(&mut self, ctx: &mut Ctx, request: RequestKey) {
        let is_due = self.pool.get(&request).is_some_and(|pending| {
            pending.forwarded.is_some()
                && !pending.is_guaranteed()
                && self.class_of(ctx, pending, Share::Usual) == Class::Guaranteed
        });
        if is_due && self.pbft.leader() != self.me && !self.is_proposed(&request) {
            self.promote(ctx, request);
        }
    }

    fn promote(&mut self, ctx: &mut Ctx, request: RequestKey) {
        self.pool.guarantee(request, self.me);
        self.send_to_leader(ctx, request);
        self.pool.mark_forwarded(ctx.instant(), &request);
        self.pacemaker.on_forwarded(ctx.instant(), request, Class::Guaranteed);
    }

    /// A guarantee must not put a request ahead of the one that it follows, or its whole run is refused (rule X6).
    fn class_of(&self, ctx: &Ctx, pending: &Pending, share: Share) -> Class {
        if let keel_proof::Op::After(after) = pending.update.entry.signed.request.op.unprovided()
            && self.pool.get(&after.earlier).is_some_and(|earlier| !earlier.is_guaranteed())
            && !self.is_proposed(&after.earlier)
        {
            return Class::BestEffort;
        }
        self.class_to_forward(ctx, &pending.account, pending.weight, share)
    }

    /// Whether we can guarantee a request (rule L2). It must fit in our share whole, unless it is alone there.
    /// Otherwise the members together could guarantee more large saves than a narrow link carries in time.
    ///
    /// The administrators' requests need no room in our share, since a faulty leader can keep the share full of its
    /// own requests.
    pub(super) fn class_to_forward(
        &self,
        ctx: &Ctx,
        account: &Account,
        weight: usize,
        share: Share,
    ) -> Class {
        let fits_in_share = || {
            let used = self.pool.weight_guaranteed_by(self.me);
            let usual = self.pacemaker.guaranteed_share(&self.pacemaker_ctx(ctx));
            let room = match share {
                Share::Usual => usual,
                Share::Stretched => usual + LEAST_GUARANTEED / 2,
            };
            used == 0 || used + weight <= room
        };
        if account.can_be_guaranteed(weight)
            && self.pool.may_guarantee_to(account)
            && (*account == Account::Administrators || fits_in_share())
        {
            Class::Guaranteed
        } else {
            Class::BestEffort
        }
    }

    /// Sends the leader the ids of the best-effort requests that we have forwarded since the last poll.
    pub(super) fn announce_neglected(&mut self, ctx: &mut Ctx) {
        for requests in std::mem::take(&mut self.pool.unannounced).chunks(IDS_IN_A_MESSAGE) {
            self.send(ctx, self.pbft.leader(), ToMember::Have(requests.to_vec()));
        }
    }

    /// For the leader: asks a member for those of its requests that we lack.
    ///
    /// A busy leader asks for nothing. The client's own copy is probably waiting to be read, and the client will
    /// retry. If it does not, the member sends the id again once we are no longer busy.
    ///
    /// Nor does a leader with a long queue, or one that works hard, whose backlog may still be in its sockets. The members'
    /// answers would share their connections with the guaranteed requests, and make those late.
    pub(super) fn on_have(&mut self, ctx: &mut Ctx, from: ServerId, mut requests: Vec<RequestKey>) {
        if self.pbft.leader() != self.me || self.is_busy(ctx.instant()) || self.pool.has_a_long_queue() {
            return;
        }
        if self.pacemaker.is_working_hard(&self.pacemaker_ctx(ctx)) {
            return;
        }
        requests.truncate(IDS_IN_A_MESSAGE);
        let lacking = requests
            .into_iter()
            .filter(|request| self.pool.get(request).is_none() && !self.is_proposed(request));
        let wanted = Vec::from_iter(lacking.take(self.pool.room_in_queue()));
        if !wanted.is_empty() {
            self.send(ctx, from, ToMember::Wanted(wanted));
        }
    }

    pub(super) fn on_wanted(&mut self, ctx: &mut Ctx, from: ServerId, requests: Vec<RequestKey>) {
        if from == self.pbft.leader() {
            requests.into_iter().take(IDS_IN_A_MESSAGE).for_each(|request| self.send_to_leader(ctx, request));
        }
    }

    /// Sends a request with its content to the leader, at most once in each view.
    fn send_to_leader(&mut self, ctx: &mut Ctx, request: RequestKey) {
        if let Some(pending) = self.pool.mark_sent(&request) {
            let (update, guaranteed) = (pending.update.clone(), pending.is_guaranteed());
            self.send(ctx, self.pbft.leader(), ToMember::Forward { update, guaranteed });
        }
    }

    /// Whether the request is in a block that we have prepared, or in an ancestor of one.
    fn is_proposed(&self, request: &RequestKey) -> bool {
        let tip = self.pbft.state().tip.and_then(|tip| self.blocks.executed(&tip.hash));
        tip.is_some_and(|tip| matches!(tip.state.outcome(request), Ok(Some(_))))
    }

    /// Sends a request to every member, so that they all time the leader on it.
    pub(super) fn relay(&self, ctx: &mut Ctx, request: RequestKey) {
        if let Some(pending) = self.pool.get(&request) {
            let (update, guaranteed) = (pending.update.clone(), pending.is_guaranteed());
            self.broadcast(ctx, ToMember::Forward { update, guaranteed });
        }
    }

    /// Sends our oldest requests to the leader of the view that we enter, who can then put them in its first block, a round
    /// trip or two sooner. Its link must bear them, so they weigh no more than the ring has lately certified in a second. All
    /// are forwarded again when the view begins.
    pub(super) fn send_ahead(&self, ctx: &mut Ctx) {
        if self.pbft.leader() == self.me || self.pacemaker.leader_is_busy() || self.is_busy(ctx.instant()) {
            return;
        }
        let mut room = self.certified_weight.per_second(ctx.instant()) as usize + LEAST_GUARANTEED;
        for request in self.pool.keys() {
            let Some(left) = self.pool.get(&request).and_then(|it| room.checked_sub(it.weight)) else {
                return;
            };
            room = left;
            self.send_copy(ctx, request);
        }
    }

    /// Gives every pooled request to the leader of a view that has just begun.
    pub(super) fn resubmit_all(&mut self, ctx: &mut Ctx) {
        self.postpone_while_provisional(ctx);
        self.pool.reset();
        for request in self.pool.keys() {
            if self.pbft.leader() == self.me {
                self.pool.enqueue(request);
            } else {
                self.forward(ctx, request);
            }
        }
    }

    /// Signs a request with this server's identity key, and sends it to every member, so that they all time the
    /// leader on it.
    pub(super) fn ask_for_epoch(&self, ctx: &mut Ctx, op: Op) {
        if !ctx.batch_signer.key_is_synced() {
            return;
        }
        let request = Request {
            cluster: self.pbft.committee().cluster,
            author: ctx.context.identity.public(),
            expires: ctx.now.time + EPOCH_REQUEST_LIFETIME,
            nonce: 0,
            key: self.pbft.committee().range.start.clone(),
            op,
        };
        let entry = Entry { signed: request.sign(&ctx.context.identity), receipts: Vec::new() };
        self.broadcast(
            ctx,
            ToMember::Forward { update: Update { entry, content: Default::default() }, guaranteed: true },
        );
    }
}
