//! Taking in clients' requests.
//!
//! A request that already has an outcome is answered with that outcome. Any other valid request goes into the pool.
//! If we lead, it is queued for a block, and otherwise it is passed on to the leader (see `forward`).

use std::collections::BTreeMap;
use std::time::Duration;

use keel_execution::{ENTRY_WEIGHT, Executed, weight};
use keel_machine::admission::{Account as Sender, KnownUser};
use keel_machine::{Instant, Link};
use keel_proof::catalog::USERS;
use keel_proof::limits::{CLOCK_TOLERANCE, REQUEST_LIFETIME};
use keel_proof::{
    Block, Committee, Entry, Hash, Invalid, Op, ProjectId, PublicKey, Request, RequestKey, RingId, ServerId,
};
use keel_wire::consensus::{Intent, ReplyTo, Update};
use keel_wire::reply::{Declined, Reply, millis};

use super::Replica;
use super::forward::Share;
use crate::ctx::Ctx;
use crate::pacemaker::is_by_a_writer;
use crate::pool::waiters::Waiter;
use crate::pool::{Account, Class};
use crate::rate::{FairRate, Spending};

/// How many requests a member may guarantee whatever they weigh: one that is alone in its share, two of the
/// administrators', and one that it has promoted.
const GUARANTEES_OF_ANY_WEIGHT: usize = 4;

/// A member tells its clients that it lacks a quorum once it has heard none for this long.
const NO_QUORUM_AFTER: Duration = Duration::from_secs(2);

/// A carried update is kept for this long, unless its client's own copy comes.
const CARRIED_PATIENCE: Duration = Duration::from_secs(2);

const MOST_WRITERS: usize = 64;

/// What one state has said of the latest authors. A copy sends many saves of one user to one project, and each would
/// cost four lookups.
#[derive(Default)]
pub(super) struct Writers {
    root: Hash,
    known: BTreeMap<(ProjectId, PublicKey), Option<KnownUser>>,
}

/// Where a request came from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    /// With the time at which the caller stops waiting.
    Client {
        link: Link,
        intent: Intent,
        until: Instant,
    },
    Member(Class),
}

impl Source {
    fn client(ctx: &Ctx, link: Link, intent: Intent, patience_ms: u16) -> Self {
        Self::Client { link, intent, until: ctx.instant() + Duration::from_millis(patience_ms.into()) }
    }

    fn until(self) -> Option<Instant> {
        if let Self::Client { until, .. } = self { Some(until) } else { None }
    }
}

impl Replica {
    /// Handles a client's request, which was sent to us as the leader, as a witness, or in a retry.
    pub fn on_submit(
        &mut self,
        ctx: &mut Ctx,
        link: Link,
        reply_to: ReplyTo,
        update: Update,
        intent: Intent,
        patience_ms: u16,
    ) {
        let (request, committee) = (update.entry.signed.request.request_key(), self.pbft.committee());
        let waiter = Waiter { link, reply_to, early: false };
        if reply_to.epoch < committee.epoch && !committee.range.contains(&update.entry.signed.request.key) {
            return self.redirect(ctx, &waiter);
        }
        let intent = self.review_intent(ctx, request, waiter, intent);
        let source = Source::client(ctx, link, intent, patience_ms);
        let is_open = match intent {
            Intent::Witness { .. } if !self.is_decided(&request) => self.is_member(),
            // In an overload many copies come after the outcome, and the answers would make the next ones later still.
            Intent::Witness { .. } if ctx.rate.limits(self.ring()) => false,
            // A witness answers only a copy that comes after the outcome, since the client may have missed that.
            Intent::Order | Intent::Witness { .. } | Intent::Forward => self.wait(ctx, request, waiter),
        };
        if !is_open {
            return;
        }
        if let Err(refusal) = self.take_in(ctx, request, update, source) {
            return ctx.reply(link, reply_to.tag, Reply::Declined(refusal));
        }
        self.tell_if_stopped(ctx, link, reply_to);
    }

    /// Handles a client's retry, which names a request without its content. Its project and author are only the client's
    /// `claim`, and decide only whether we ask for the request.
    pub fn on_offer(
        &mut self,
        ctx: &mut Ctx,
        link: Link,
        reply_to: ReplyTo,
        request: RequestKey,
        claim: (ProjectId, PublicKey),
        patience_ms: u16,
    ) {
        if !self.wait(ctx, request, Waiter { link, reply_to, early: false }) {
            return;
        }
        let source = Source::client(ctx, link, Intent::Order, patience_ms);
        if self.pool.get(&request).is_none() {
            let refusal = self.check_claimed_room(ctx, claim, source).err().unwrap_or(Declined::Lacking);
            return ctx.reply(link, reply_to.tag, Reply::Declined(refusal));
        }
        self.pool.extend_patience(&request, source.until());
        if self.pbft.leader() != self.me {
            self.forward_and_relay(ctx, request);
        }
        self.tell_if_stopped(ctx, link, reply_to);
    }

    /// Tells a client whose request we hold if no outcome can come.
    fn tell_if_stopped(&self, ctx: &mut Ctx, link: Link, reply_to: ReplyTo) {
        if self.lacks_a_quorum(ctx) {
            ctx.reply(link, reply_to.tag, Reply::Declined(Declined::NoQuorum));
        }
    }

    fn lacks_a_quorum(&self, ctx: &Ctx) -> bool {
        let peers = self.pacemaker.peers();
        let is_heard = |member: &ServerId| {
            peers.last_fit(*member).is_some_and(|at| ctx.instant().since(at) < NO_QUORUM_AFTER)
        };
        1 + self.others().filter(is_heard).count() < self.pbft.committee().quorum()
    }

    /// Rule L10: counts a final block's requests against their sponsors. Only writers' count, since anyone can make up others.
    pub(super) fn count_usage(&self, ctx: &mut Ctx, block: &Block, executed: &Executed) {
        for (entry, (_, outcome)) in block.batch.entries.iter().zip(&executed.outcomes) {
            let request @ Request { author, key, .. } = &entry.signed.request;
            if is_by_a_writer(request, outcome, executed)
                && let Ok(user) = KnownUser::in_project(&executed.state, key.project, *author)
            {
                let spending =
                    Spending { ring: self.ring(), project: key.project, user, weight: weight(entry) };
                ctx.rate.on_certified(ctx.now.instant, spending);
            }
        }
    }

    /// Removes a request that has its outcome from the pool, and notes how long it took.
    pub(super) fn settle_in_pool(&mut self, ctx: &mut Ctx, request: &RequestKey) {
        if let Some(pending) = self.pool.take(request)
            && let Account::User(user) = pending.account
        {
            let (now, spending) = (ctx.instant(), self.spending(user, &pending.update.entry));
            ctx.rate.on_settled(now, spending, pending.sender, now.since(pending.arrived));
        }
    }

    fn spending(&self, user: KnownUser, entry: &Entry) -> Spending {
        Spending { ring: self.ring(), project: entry.signed.request.key.project, user, weight: weight(entry) }
    }

    /// Rule L10: whether to read another update from this connection, which is charged to this group.
    pub fn has_room_for(&self, now: Instant, rate: &mut FairRate, link: Link, sender: Sender) -> bool {
        rate.has_room(now, link, (self.ring(), sender), self.pool.weight_from(sender))
    }

    /// Rule L10: has a writer's connection told of the rate. Returns the group that the connection is charged to.
    fn note_for_the_rate(
        &self,
        ctx: &mut Ctx,
        source: Source,
        account: Account,
        entry: &Entry,
    ) -> Option<Sender> {
        let (Source::Client { link, .. }, Account::User(user)) = (source, account) else { return None };
        ctx.rate.on_update(ctx.now.instant, link, self.spending(user, entry), ctx.out)
    }

    pub fn on_await(
        &mut self,
        ctx: &mut Ctx,
        link: Link,
        reply_to: ReplyTo,
        request: RequestKey,
        early: bool,
    ) {
        self.wait(ctx, request, Waiter { link, reply_to, early });
    }

    /// Rule L13. The update counts against its author, as any other does.
    pub fn on_carried(
        &mut self,
        ctx: &mut Ctx,
        courier: ServerId,
        reply_to: ReplyTo,
        request: RequestKey,
        update: Option<Update>,
    ) {
        let link = Link::through(courier);
        if self.wait(ctx, request, Waiter { link, reply_to, early: true })
            && let Some(update) = update.filter(|it| it.entry.signed.request.request_key() == request)
        {
            let source = Source::client(ctx, link, Intent::Forward, millis(CARRIED_PATIENCE));
            _ = self.take_in(ctx, request, update, source);
        }
    }

    pub fn on_gone(&mut self, link: Link) {
        self.waiters.drop_link(link);
    }

    pub(super) fn on_forward(&mut self, ctx: &mut Ctx, from: ServerId, update: Update, guaranteed: bool) {
        let is_guaranteed = guaranteed && self.honours_guarantee_of(ctx, from);
        let class = if is_guaranteed { Class::Guaranteed } else { Class::BestEffort };
        let request = update.entry.signed.request.request_key();
        if !self.is_decided(&request) {
            // The forwarder may be in another epoch or have a different clock, so a refusal is not held against it.
            _ = self.take_in(ctx, request, update, Source::Member(class));
        }
        if is_guaranteed {
            self.pool.guarantee(request, from);
        } else if guaranteed {
            self.promote_relayed(ctx, request);
        }
    }

    /// Whether we lead, and this member is within its guaranteed share. A member may lie about its share, so the
    /// leader checks. It allows twice its own estimate, since the two measure the share at different moments.
    fn honours_guarantee_of(&self, ctx: &Ctx, member: ServerId) -> bool {
        self.pbft.leader() == self.me
            && self.pbft.committee().member(member).is_ok()
            && (self.pool.guarantees_by(member) < GUARANTEES_OF_ANY_WEIGHT
                || self.pool.weight_guaranteed_by(member)
                    < 2 * self.pacemaker.guaranteed_share(&self.pacemaker_ctx(ctx)))
    }

    /// Answers a client now if the request has an outcome, and otherwise remembers that the client waits. Returns
    /// whether the request is still undecided.
    fn wait(&mut self, ctx: &mut Ctx, request: RequestKey, waiter: Waiter) -> bool {
        if !self.is_member() {
            self.redirect(ctx, &waiter);
            return false;
        }
        let decided = self.is_decided(&request);
        if decided && self.restart.is_done() {
            self.answer(ctx, request, &waiter);
        } else if request.expires <= ctx.now.time + REQUEST_LIFETIME + CLOCK_TOLERANCE {
            self.waiters.add(request, waiter);
        }
        !decided
    }

    /// Checks a request and puts it in the pool. It is then queued if we lead, and otherwise held or forwarded.
    fn take_in(
        &mut self,
        ctx: &mut Ctx,
        request: RequestKey,
        update: Update,
        source: Source,
    ) -> Result<(), Declined> {
        self.pool.extend_patience(&request, source.until());
        // A pooled request is replaced only by a copy with renewed receipts, and only if the old copy is about to
        // become invalid.
        match self.pool.get(&request) {
            Some(pending) if pending.update.entry.receipts == update.entry.receipts => return Ok(()),
            Some(pending) if pending.is_owed(&self.rules(ctx), ctx.now.time) => return Ok(()),
            _ => {}
        }
        self.check_update(ctx, &update)
            .map_err(|why| Declined::Invalid(self.pbft.committee().epoch, why.to_string()))?;
        if self.must_wait(ctx, &update) {
            return Err(Declined::Provisional);
        }
        let account = self.account_of(ctx, &update.entry);
        let sender = self.note_for_the_rate(ctx, source, account, &update.entry);
        let needs_guarantee =
            self.check_room(ctx, &account, weight(&update.entry), source)? == Class::Guaranteed;
        // An exhausted disk takes no save at all, since we store what is in the pool whenever we come to lead, and even an
        // empty file adds its name and metadata to the state (rule X3).
        if update.entry.signed.request.adds_a_name() && ctx.context.disk.is_exhausted() {
            return Err(Declined::Full);
        }
        if super::disk_room::is_too_large(ctx, &update.entry.signed.request) {
            return Err(Declined::Full);
        }
        let leads = self.pbft.leader() == self.me;
        self.pool.insert(ctx.instant(), request, update, account);
        self.pool.set_source(&request, sender, source.until());
        match source {
            _ if leads => self.pool.enqueue(request),
            Source::Client { .. } if needs_guarantee => self.forward_and_relay(ctx, request),
            Source::Client { intent: Intent::Witness { site, .. }, .. } => {
                self.hold_as_witness(ctx, request, site)
            }
            Source::Client { intent: Intent::Order, .. } => self.forward_and_relay(ctx, request),
            Source::Client { intent: Intent::Forward, .. } => self.forward_whole(ctx, request),
            Source::Member(_) => {
                let was_neglected = self.forward(ctx, request);
                self.pacemaker.on_witnessed(was_neglected);
            }
        }
        Ok(())
    }

    /// Rule W16. A ring is provisional for seconds, so its clients try again, where execution would refuse them for good. The
    /// catalog may wait for people, so it refuses.
    fn must_wait(&self, ctx: &Ctx, update: &Update) -> bool {
        let Committee { ring, is_provisional, .. } = **self.pbft.committee();
        is_provisional
            && ring != RingId::CATALOG
            && self.rules(ctx).postpones(&update.entry.signed.request.op)
    }

    /// Sets aside the pooled requests that must wait, and takes back those that have waited enough.
    pub(super) fn postpone_while_provisional(&mut self, ctx: &Ctx) {
        for (request, update, account) in std::mem::take(&mut self.postponed) {
            if request.expires >= ctx.now.time && !self.is_decided(&request) {
                self.pool.insert(ctx.instant(), request, update, account);
            }
        }
        for request in self.pool.keys() {
            if let Some(pending) = self.pool.get(&request).filter(|it| self.must_wait(ctx, &it.update)) {
                self.postponed.push((request, pending.update.clone(), pending.account));
                self.pool.remove(&request);
            }
        }
    }

    /// Checks that there would be room for a writer's request. Anyone else's account depends on what the request would do, so
    /// it passes.
    fn check_claimed_room(
        &mut self,
        ctx: &Ctx,
        (project, author): (ProjectId, PublicKey),
        source: Source,
    ) -> Result<(), Declined> {
        let Some(writer) = self.writer(project, author) else { return Ok(()) };
        self.check_room(ctx, &Account::User(writer), ENTRY_WEIGHT, source).map(drop)
    }

    /// Checks that the pool has room for a request, and returns the class that it must have for that.
    fn check_room(
        &self,
        ctx: &Ctx,
        account: &Account,
        weight: usize,
        source: Source,
    ) -> Result<Class, Declined> {
        let (pool, leads) = (&self.pool, self.pbft.leader() == self.me);
        if pool.has_room(account, weight, Class::BestEffort) {
            return Ok(Class::BestEffort);
        }
        let class = match source {
            Source::Member(class) if leads => class,
            // A witness that is full still takes a few, so that a leader cannot shut a client out unseen.
            Source::Client { .. } if leads || pool.guarantees_by(self.me) >= GUARANTEES_OF_ANY_WEIGHT => {
                Class::BestEffort
            }
            _ => self.class_to_forward(ctx, account, weight, Share::Usual),
        };
        if class == Class::Guaranteed && pool.has_room(account, weight, class) {
            return Ok(class);
        }
        Err(if self.lacks_a_quorum(ctx) { Declined::NoQuorum } else { Declined::Busy })
    }

    /// Checks that the request is valid, and that its inline content matches the request's hash.
    fn check_update(&self, ctx: &Ctx, update: &Update) -> Result<(), Invalid> {
        self.rules(ctx).admit(&update.entry, ctx.now.time)?;
        match update.entry.signed.request.inline_content() {
            Some(content)
                if content.size == update.content.len() as u64 && content == update.content.describe() =>
            {
                Ok(())
            }
            None if update.content.is_empty() => Ok(()),
            _ => Err(Invalid::Content),
        }
    }

    /// The account whose share of the ring a valid request uses. This affects only queueing: execution alone
    /// decides what the request may do.
    ///
    /// Anyone may submit a revocation, an order or an enrolment, under any key. Such a request has a share for as
    /// long as it would change something, so that a flood of useless requests cannot crowd it out.
    fn account_of(&mut self, ctx: &Ctx, entry: &Entry) -> Account {
        let Request { author, key, op, .. } = &entry.signed.request;
        let writer = self.writer(key.project, *author);
        let last = self.blocks.last();
        let has_effect = || self.rules(ctx).has_effect(&last.header, &last.state, entry, ctx.now.time);
        let needs_administrators = needs_administrators(op);
        if needs_administrators && has_effect() {
            return Account::Administrators;
        }
        if let Some(writer) = writer {
            return Account::User(writer);
        }
        let own = Account::User(KnownUser::alone(*author));
        let has_a_share = self.pbft.committee().members.iter().any(|member| member.identity == *author)
            && self.pool.has_room_for_member(&own, weight(entry))
            || !needs_administrators && has_effect();
        if has_a_share { own } else { Account::Strangers }
    }

    /// The author with their sponsor, if the final state lets them write to the project.
    fn writer(&mut self, project: ProjectId, author: PublicKey) -> Option<KnownUser> {
        let (state, Writers { root, known }) = (&self.blocks.last().state, &mut self.writers);
        if std::mem::replace(root, state.root()) != state.root() || known.len() > MOST_WRITERS {
            known.clear();
        }
        *known.entry((project, author)).or_insert_with(|| {
            state
                .is_writer(project, &author)
                .ok()?
                .then(|| KnownUser::in_project(state, project, author).ok())?
        })
    }

    pub(super) fn tick_intake(&mut self, ctx: &mut Ctx) {
        let expired = ctx.now.time - CLOCK_TOLERANCE;
        self.pool.drop_expired(expired);
        self.waiters.drop_expired(expired);
        self.pool.most_bytes = ctx.pool_bytes;
        self.pool.drop_unwanted(ctx.instant());
        let allowed = self.pacemaker.expected_block_time(&self.pacemaker_ctx(ctx));
        let has_a_quorum = !self.lacks_a_quorum(ctx);
        let held = |sponsor| self.pool.weight_of_group(&Account::User(KnownUser::alone(sponsor)));
        ctx.rate.look_at(ctx.now.instant, self.ring(), allowed, has_a_quorum, held);
        self.promote_starved(ctx);
    }
}

/// Whether this operation can take effect only after the administrators have signed something, and then only once.
/// A ring imports a user's record only to revoke the user, and may have to follow the catalog's epochs first.
fn needs_administrators(op: &Op) -> bool {
    match op {
        Op::Order(_)
        | Op::Appoint(_)
        | Op::SetOwner(_)
        | Op::SetCap(_)
        | Op::ConfirmPlainProjects(_)
        | Op::RaiseLevel(_)
        | Op::Foretell(_)
        | Op::FollowCatalog(_)
        | Op::Join { .. }
        | Op::Split(_)
        | Op::MoveAnchor(_)
        | Op::Enrol(_) => true,
        Op::Import(fact) => fact.path.starts_with(USERS),
        _ => false,
    }
}
