//! Taking in clients' requests.
//!
//! A request that already has an outcome is answered with that outcome. Any other valid request goes into the pool.
//! If we lead, it is queued for a block, and otherwise it is passed on to the leader (see `forward`).

use std::collections::BTreeMap;
use std::time::Duration;

use keel_execution::{ENTRY_WEIGHT, weight};
use keel_machine::admission::KnownUser;
use keel_machine::flow::credit::QUEUE_TIME;
use keel_machine::{Action, Instant, Link, Notice};
use keel_proof::catalog::USERS;
use keel_proof::limits::{CLOCK_TOLERANCE, REQUEST_LIFETIME};
use keel_proof::{
    Committee, Entry, Hash, Invalid, Op, ProjectId, PublicKey, Request, RequestKey, RingId, ServerId,
};
use keel_wire::consensus::{Intent, ReplyTo, Update};
use keel_wire::reply::{Declined, Reply};

use super::Replica;
use crate::ctx::Ctx;
use crate::pool::waiters::Waiter;
use crate::pool::{Account, Class};

/// How many requests a member may guarantee whatever they weigh: one that is alone in its share, two of the
/// administrators', and one that it has promoted.
const GUARANTEES_OF_ANY_WEIGHT: usize = 4;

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
    /// With the time at which the caller stops waiting, and whether it has asked before.
    Client {
        intent: Intent,
        until: Instant,
        is_repeated: bool,
    },
    Member(Class),
}

impl Source {
    fn client(ctx: &Ctx, intent: Intent, patience_ms: u16, is_repeated: bool) -> Self {
        Self::Client { intent, until: ctx.instant() + Duration::from_millis(patience_ms.into()), is_repeated }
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
        let is_short = self.pool.room.is_short();
        let is_repeated = is_short && self.waiters.of(&request).iter().any(|waiter| waiter.link == link);
        let source = Source::client(ctx, intent, patience_ms, is_repeated);
        let Request { author, key, op, .. } = &update.entry.signed.request;
        if is_short
            && !needs_administrators(op)
            && let Err(refusal) = self.check_room_unsigned(ctx, request, (key.project, *author), source)
        {
            return ctx.reply(link, reply_to.tag, Reply::Declined(refusal));
        }
        let is_open = match intent {
            Intent::Witness(_) | Intent::Forward if !self.is_decided(&request) => self.is_member(),
            // A witness answers only a copy that comes after the outcome, since the client may have missed that.
            Intent::Order | Intent::Witness(_) | Intent::Forward => self.wait(ctx, request, waiter),
        };
        if is_open {
            match self.take_in(ctx, request, update, source) {
                Err(refusal) => ctx.reply(link, reply_to.tag, Reply::Declined(refusal)),
                Ok(()) if self.pool.room.is_slow() || ctx.crowd.is_some() => {
                    ctx.reply(link, reply_to.tag, self.word_of_keeping(ctx))
                }
                Ok(()) => {}
            }
        }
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
        let source = Source::client(ctx, Intent::Order, patience_ms, true);
        let reply = if self.pool.get(&request).is_none() {
            let room = self.check_room_unsigned(ctx, request, claim, source);
            Reply::Declined(room.err().unwrap_or(Declined::Lacking))
        } else {
            self.pool.extend_patience(&request, source.until());
            if self.pbft.leader() != self.me {
                self.forward_and_relay(ctx, request);
            }
            self.word_of_keeping(ctx)
        };
        ctx.reply(link, reply_to.tag, reply);
    }

    /// What to tell a client whose request we hold.
    fn word_of_keeping(&self, ctx: &Ctx) -> Reply {
        if self.lacks_a_quorum(ctx) {
            Reply::Declined(Declined::NoQuorum)
        } else {
            Reply::Kept(self.pool.room.estimate(ctx.crowd.unwrap_or_default()))
        }
    }

    fn lacks_a_quorum(&self, ctx: &Ctx) -> bool {
        let peers = self.pacemaker.peers();
        let is_heard = |member: &ServerId| {
            peers.last_fit(*member).is_some_and(|at| ctx.instant().since(at) < 2 * QUEUE_TIME)
        };
        1 + self.others().filter(is_heard).count() < self.pbft.committee().quorum()
    }

    /// Rule L10: blocks of this weight are certified, with those of our requests that had waited for these times.
    pub(super) fn make_room(&mut self, ctx: &mut Ctx, weight: usize, waits: &[Duration]) {
        let round = self.pacemaker.expected_block_time(&self.pacemaker_ctx(ctx));
        let mean = waits.iter().sum::<Duration>().checked_div(waits.len() as u32);
        self.pool.room.on_certified(ctx.instant(), weight, round, mean);
        self.tell_of_room(ctx, waits.len());
    }

    /// Tells admission how many more requests are worth a check of their signatures.
    fn tell_of_room(&mut self, ctx: &mut Ctx, freed: usize) {
        let is_short = self.pool.room.is_short();
        if std::mem::replace(&mut self.pool.is_said_to_be_short, is_short) != is_short
            || is_short && freed > 0
        {
            ctx.out.push(Action::Notice(Notice::Room(self.ring(), is_short.then_some(freed))));
        }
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
        let needs_guarantee =
            self.check_room(ctx, &account, weight(&update.entry), source)? == Class::Guaranteed;
        // An exhausted disk takes no save at all, since we store what is in the pool whenever we come to lead, and even an
        // empty file adds its name and metadata to the state (rule X3).
        if update.entry.signed.request.adds_a_name() && ctx.context.disk.is_exhausted() {
            return Err(Declined::Full);
        }
        let leads = self.pbft.leader() == self.me;
        self.pool.insert(ctx.instant(), request, update, account);
        self.pool.set_patience(&request, source.until());
        match source {
            _ if leads => self.pool.enqueue(request),
            Source::Client { .. } if needs_guarantee => self.forward_and_relay(ctx, request),
            Source::Client { intent: Intent::Witness(site), .. } => self.hold_as_witness(ctx, request, site),
            Source::Client { intent: Intent::Order, .. } => self.forward_and_relay(ctx, request),
            Source::Client { intent: Intent::Forward, .. } => _ = self.forward(ctx, request),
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

    /// Checks that there is room for a writer's new request, before its signature is checked. A false claim to be another
    /// author gains only that check. Anyone else's account depends on what the request would do, so it passes.
    fn check_room_unsigned(
        &mut self,
        ctx: &Ctx,
        request: RequestKey,
        (project, author): (ProjectId, PublicKey),
        source: Source,
    ) -> Result<(), Declined> {
        let Some(writer) = self.writer(project, author) else { return Ok(()) };
        let refusal = self.check_room(ctx, &Account::User(writer), ENTRY_WEIGHT, source).err();
        let is_new = || self.is_member() && self.pool.get(&request).is_none() && !self.is_decided(&request);
        refusal.filter(|_| is_new()).map_or(Ok(()), Err)
    }

    /// Rule L10: checks that the pool has room for a request, and returns the class that it must have for that.
    fn check_room(
        &self,
        ctx: &Ctx,
        account: &Account,
        weight: usize,
        source: Source,
    ) -> Result<Class, Declined> {
        let (pool, leads) = (&self.pool, self.pbft.leader() == self.me);
        let has_room = match source {
            Source::Client { is_repeated, .. } => {
                pool.has_room(account, weight, Class::BestEffort, is_repeated)
            }
            // The member times us on it, and only a queue excuses us.
            Source::Member(_) if leads && !pool.any_queued() => {
                pool.has_memory(account, weight, Class::BestEffort)
            }
            Source::Member(_) => pool.has_room(account, weight, Class::BestEffort, true),
        };
        if has_room {
            return Ok(Class::BestEffort);
        }
        let class = match source {
            Source::Member(class) if leads => class,
            // A witness that is full still takes a few, so that a leader cannot shut a client out unseen.
            Source::Client { .. } if leads || pool.guarantees_by(self.me) >= GUARANTEES_OF_ANY_WEIGHT => {
                Class::BestEffort
            }
            _ => self.class_to_forward(ctx, account, weight),
        };
        if class == Class::Guaranteed && pool.has_memory(account, weight, class) {
            return Ok(class);
        }
        Err(if self.lacks_a_quorum(ctx) { Declined::NoQuorum } else { Declined::Busy(pool.room.refusal()) })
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
        self.tell_of_room(ctx, 0);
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
