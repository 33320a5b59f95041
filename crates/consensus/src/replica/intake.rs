//! Taking in clients' requests.
//!
//! A request that already has an outcome is answered with that outcome. Any other valid request goes into the pool.
//! If we lead, it is queued for a block, and otherwise it is passed on to the leader (see `forward`).

use std::collections::BTreeMap;

use keel_execution::{ENTRY_WEIGHT, weight};
use keel_machine::Link;
use keel_machine::admission::KnownUser;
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
    Client(Intent),
    Member(Class),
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
    ) {
        let (request, committee) = (update.entry.signed.request.request_key(), self.pbft.committee());
        let waiter = Waiter { link, reply_to, early: false };
        if reply_to.epoch < committee.epoch && !committee.range.contains(&update.entry.signed.request.key) {
            return self.redirect(ctx, &waiter);
        }
        let is_open = match intent {
            Intent::Witness(_) | Intent::Forward if !self.is_decided(&request) => self.is_member(),
            // A witness answers only a copy that comes after the outcome, since the client may have missed that.
            Intent::Order | Intent::Witness(_) | Intent::Forward => self.wait(ctx, request, waiter),
        };
        if is_open {
            let refusal = self.take_in(ctx, request, update, Source::Client(intent)).err();
            if let Some(declined) = refusal.or(self.backlog_notice(ctx)) {
                ctx.reply(link, reply_to.tag, Reply::Declined(declined));
            }
        }
    }

    /// Handles a client's retry, which names a request without its content. `author` is only the client's claim,
    /// and decides only whether we ask for the request.
    pub fn on_offer(
        &mut self,
        ctx: &mut Ctx,
        link: Link,
        reply_to: ReplyTo,
        request: RequestKey,
        author: PublicKey,
    ) {
        if !self.wait(ctx, request, Waiter { link, reply_to, early: false }) {
            return;
        }
        let declined = if self.pool.get(&request).is_none() {
            let account = self.pool.account_of_author(author);
            let room = self.check_room(ctx, &author, &account, ENTRY_WEIGHT, Source::Client(Intent::Order));
            Some(room.err().unwrap_or(Declined::Lacking))
        } else {
            if self.pbft.leader() != self.me {
                self.forward_and_relay(ctx, request);
            }
            self.backlog_notice(ctx)
        };
        if let Some(declined) = declined {
            ctx.reply(link, reply_to.tag, Reply::Declined(declined));
        }
    }

    /// What to tell a client whose request we hold, if we are overloaded or the leader is busy. A client believes
    /// either only if f+1 members say so.
    fn backlog_notice(&self, ctx: &Ctx) -> Option<Declined> {
        if self.pacemaker.is_overloaded() {
            return Some(Declined::Overloaded);
        }
        (self.is_busy(ctx.instant()) || self.pacemaker.leader_is_busy()).then_some(Declined::LeaderIsBusy)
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
        self.check_room(ctx, &update.entry.signed.request.author, &account, weight(&update.entry), source)?;
        // If our disk is nearly full, refuse content from clients, but accept it when another member relays it. So
        // if every disk is full, no member times the leader on a request that the leader must refuse. An exhausted
        // disk takes no save at all, since we store what is in the pool whenever we come to lead, and even an empty file
        // adds its name and metadata to the state (rule X3).
        let leads = self.pbft.leader() == self.me;
        let may_refuse = leads || matches!(source, Source::Client(_));
        let is_save = update.entry.signed.request.content().is_some();
        if may_refuse && !update.content.is_empty() && ctx.context.disk.nearly_full()
            || is_save && ctx.context.disk.is_exhausted()
        {
            return Err(Declined::Full);
        }
        self.pool.insert(ctx.instant(), request, update, account);
        match source {
            _ if leads => self.pool.enqueue(request),
            Source::Client(Intent::Witness(site)) => self.hold_as_witness(ctx, request, site),
            Source::Client(Intent::Order) => self.forward_and_relay(ctx, request),
            Source::Client(Intent::Forward) => _ = self.forward(ctx, request),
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

    /// Checks that the pool has room for a request. In an overload it has none for a client's best-effort request whose
    /// author already has a backlog here, unless we lead and that is only waiting for votes (rule L10).
    fn check_room(
        &self,
        ctx: &Ctx,
        author: &PublicKey,
        account: &Account,
        weight: usize,
        source: Source,
    ) -> Result<(), Declined> {
        let class = match source {
            _ if self.pbft.leader() != self.me => self.class_to_forward(ctx, account, weight),
            Source::Client(_) => Class::BestEffort,
            Source::Member(class) => class,
        };
        let has_room = self.pool.has_room(account, weight, class);
        if !self.pacemaker.is_overloaded() {
            return has_room.then_some(()).ok_or(Declined::Busy);
        }
        let is_shed = class == Class::BestEffort
            && matches!(source, Source::Client(_))
            && self.pool.is_backlogged(ctx.instant(), author)
            && !(self.pbft.leader() == self.me && self.pool.is_keeping_up_with(ctx.instant(), author));
        (has_room && !is_shed).then_some(()).ok_or(Declined::TurnedAway)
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
        if self.pacemaker.is_overloaded() {
            self.pool.drop_stale(ctx.instant());
        }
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
