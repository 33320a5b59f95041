//! A task that puts one [`Question`] to the servers of a [`Route`](super::route::Route), one at a time.
//!
//! A request to a late server is not cancelled, so the first valid answer wins, whoever sends it. The cost of one
//! read is bounded, however many servers are late. In its 10 s a read sends at most 22 requests, and at most 9
//! unless servers refuse it. A denial adds f+1:
//!
//! | requests | when |
//! |---|---|
//! | 1 | at once |
//! | 1 | at once, as a probe of a silent server that is not waited for |
//! | 2 | past a late server, with tokens that answers have earned ([`Hedges`](keel_machine::Hedges)) |
//! | 5 | past a late server, after a wait of 150 ms, and then waits that double from 600 ms |
//! | 4 | at once, past a refusal, a lie or a broken link |
//! | f+1 | at once, to the nearest members, after the first denial (rule Q9), or from the start (rule Q11) |
//! | the rest | at the [beats](super::beat), once the route is used up or has refused five times |
//!
//! A chunk's first hedge also pings the other servers of the route at the reader's site.
//!
//! Liars can lengthen the waits. So until f+1 members have been asked, no server gets more than its share of the time
//! that is left.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{HedgeTimer, Instant};
use keel_proof::{PublicKey, RingId, ServerId};
use keel_wire::Message;
use keel_wire::reply::{Declined, Reply};

use super::beat::Beat;
use super::overtaken::LateServer;
use super::route::{Choice, LATE_BEFORE_MEMBERS, Urgency};
use crate::core::operation::Done;
use crate::core::task::{Ctx, ServerErrors, Step, Task};
use crate::{Error, FailureReport, ServerError};

/// How long a server may keep a read in its queue. After that time the client has asked another server anyway.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// Each late server doubles that time, and also the *slack*: how long past the network's delay we wait for an answer.
/// This is the most doublings.
const MOST_DOUBLINGS: usize = 3;

/// The time that a server gets to connect to the source of a chunk.
const DIAL_TIME: Duration = Duration::from_millis(300);

/// The retries that need no pause. They are enough to get past every server at the reader's own site.
const PROMPT_RETRIES: u32 = 4;

/// A request that any single server can answer, since the client can verify the answer.
pub(crate) trait Question: Send {
    fn user(&self) -> PublicKey;

    /// Whether the answer needs a newer state than the site's secondaries are likely to have.
    fn is_for_member(&self) -> bool {
        false
    }

    /// Whether only the word of f+1 members can answer it.
    fn needs_several(&self) -> bool {
        false
    }

    /// For how long a server may hold the next request before it begins on it.
    fn hold(&mut self, _: &Ctx) -> Duration {
        Duration::ZERO
    }

    /// The request. A server should drop it after `patience` in its queue.
    fn message(&mut self, ctx: &Ctx, patience: Duration) -> Message;

    /// A small request that shows whether a server answers at all, if this one would take seconds to show that.
    fn ping(&self, _: &Ctx) -> Option<Message> {
        None
    }

    /// The result that a reply proves, or else what is wrong with the reply.
    fn judge(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        reply: Reply,
    ) -> Result<Result<Done, Error>, ServerError>;

    /// The error to report once the deadline has passed, in a ring that tolerates this many faults.
    fn unanswered(&self, report: FailureReport, faults: usize) -> Error {
        report.into_failed_read(faults)
    }
}

pub(crate) struct HedgedRequest<Q> {
    question: Q,
    ring: RingId,
    fresh: bool,
    beat: Beat,
    /// Whether a server has failed us in a way that an overload does not explain.
    may_be_away: bool,
    /// The servers that were late. That is held against them only if another server answers in time, or the read
    /// fails. Otherwise a general slowdown would drive a site's reads from its secondaries to its primary.
    late: Vec<ServerId>,
    /// The servers that have denied the read. That is held against them only if another server answers it.
    deniers: Vec<ServerId>,
    /// The servers that were asked, each with the time of its last request.
    asked: Vec<(ServerId, Instant)>,
    /// The server asked last, until it is late or fails.
    awaited: Option<ServerId>,
    /// `None` until the first server is asked.
    timer: Option<HedgeTimer>,
    /// When the awaited server's share of the time ends.
    share_ends: Instant,
    refusals: u32,
    wake: Instant,
    /// The size of the answer, if it is a chunk.
    chunk_bytes: Option<u64>,
    /// The extra time that the last server got for a chunk. Zero for a small read.
    allowance: Duration,
    /// How long the last server may hold the request.
    hold: Duration,
    server_errors: ServerErrors,
}

impl<Q: Question> Task for HedgedRequest<Q> {
    fn advance(&mut self, ctx: &mut Ctx) -> Step {
        if let (Some(server), Some(timer)) = (self.awaited, &mut self.timer) {
            let now = ctx.now.instant;
            let hedge = match ctx.cluster_view.downlink.due(ctx.tag, server) {
                Some(due) if now < due => Err(due),
                _ => ctx.cluster_view.servers.hedges.hedge(now, timer),
            };
            if let Err(allowed_at) = hedge
                && now < self.share_ends
            {
                self.wake = allowed_at.min(self.share_ends);
                return None;
            }
            self.late.push(server);
        }
        let is_first_hedge = self.awaited.is_some() && self.late.len() == 1;
        let is_first_request = self.timer.is_none();
        self.ask_next(ctx);
        if is_first_request && self.question.needs_several() {
            self.ask_enough_members(ctx);
        }
        if is_first_hedge && let Some(ping) = self.question.ping(ctx) {
            self.ping_the_site(ctx, &ping);
        }
        None
    }

    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step {
        let is_denial = matches!(reply, Reply::Denied { .. } | Reply::OwnProjects { .. });
        let server_error = match self.question.judge(ctx, from, reply) {
            Ok(result) => {
                for denier in self.deniers.iter().filter(|_| !is_denial) {
                    ctx.cluster_view.route(self.ring, self.fresh).0.missed(ctx.now.instant, *denier);
                }
                ctx.cluster_view.downlink.arrived(ctx.now.instant, ctx.tag, from);
                self.found(ctx, from);
                return Some(result);
            }
            Err(server_error) => server_error,
        };
        ctx.cluster_view.downlink.end(ctx.tag, from);
        if server_error == ServerError::Denied {
            self.on_denial(ctx, from);
            return None;
        }
        let idle = server_error == ServerError::Declined(Declined::Behind(None));
        self.may_be_away |= !matches!(server_error, ServerError::Declined(Declined::Busy));
        self.server_errors.note(ctx, from, server_error);
        self.beat.on_refusal(from);
        if self.awaited == Some(from) {
            // This server does not follow the ring yet. At our own site, that is not held against it: asking it
            // costs almost nothing, and it follows the ring only while it is being asked.
            if idle && ctx.cluster_view.route(self.ring, self.fresh).0.is_local(from) {
                self.awaited = None;
            }
            self.retry(ctx);
        }
        self.keep_the_beat();
        None
    }

    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        ctx.cluster_view.downlink.end(ctx.tag, server);
        if self.asked_at(server).is_some() {
            self.beat.on_refusal(server);
            self.may_be_away = true;
        }
        if self.awaited == Some(server) {
            self.retry(ctx);
        }
        self.keep_the_beat();
        None
    }

    fn wake(&self) -> Instant {
        self.wake
    }

    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        // If the timeout is too short to get past these servers, a later read must begin elsewhere.
        for server in self.late.iter().copied().chain(self.awaited) {
            ctx.cluster_view.route(self.ring, self.fresh).0.missed(ctx.now.instant, server);
        }
        let (tried, faults) = (self.tried(ctx), ctx.cluster_view.committee(self.ring).faults());
        let (report, committee) =
            (self.server_errors.report(ctx.cluster_view, tried), ctx.cluster_view.committee(self.ring));
        // A recovery may keep a version that only followers had heard of, and whose bytes are gone.
        let lacks_it = |member: &ServerId| {
            self.server_errors.of(*member) == Some(&ServerError::Declined(Declined::NoContent))
        };
        if committee.servers().filter(lacks_it).count() >= committee.quorum() {
            return Error::BytesLost(report);
        }
        self.question.unanswered(report, faults)
    }
}

impl<Q: Question> HedgedRequest<Q> {
    pub fn new(question: Q, ring: RingId, fresh: bool) -> Self {
        Self {
            question,
            ring,
            fresh,
            beat: Beat::default(),
            may_be_away: false,
            late: Vec::new(),
            deniers: Vec::new(),
            asked: Vec::new(),
            awaited: None,
            timer: None,
            share_ends: Instant::default(),
            refusals: 0,
            wake: Instant::default(),
            chunk_bytes: None,
            allowance: Duration::ZERO,
            hold: Duration::ZERO,
            server_errors: ServerErrors::default(),
        }
    }

    /// Says that the answer is a chunk of this size. A hedge would move those bytes twice, so it waits for as long as
    /// they may be on their way.
    pub fn of_chunk(self, bytes: u64) -> Self {
        Self { chunk_bytes: Some(bytes), ..self }
    }

    /// Moves on after the awaited server has refused, lied or become unreachable.
    fn retry(&mut self, ctx: &mut Ctx) {
        let now = ctx.now.instant;
        match self.awaited.take() {
            Some(server) if self.timer.is_some_and(|timer| timer.is_late(now)) => self.late.push(server),
            Some(server) => ctx.cluster_view.route(self.ring, self.fresh).0.missed(now, server),
            None => {}
        }
        if self.refusals < PROMPT_RETRIES {
            self.ask_next(ctx);
        } else {
            self.wake = self.beat.next(ctx.now.instant);
        }
        self.refusals += 1;
    }

    /// Moves on after a denial that too few members have confirmed.
    fn on_denial(&mut self, ctx: &mut Ctx, from: ServerId) {
        self.server_errors.note(ctx, from, ServerError::Denied);
        self.beat.on_refusal(from);
        if self.deniers.is_empty() {
            self.ask_enough_members(ctx);
        }
        if !self.deniers.contains(&from) {
            self.deniers.push(from);
        }
        if self.awaited == Some(from) {
            self.awaited = None;
            self.retry(ctx);
        }
    }

    /// Asks the best members together, until f+1 have been asked, and waits for the last.
    fn ask_enough_members(&mut self, ctx: &mut Ctx) {
        let committee = Arc::clone(ctx.cluster_view.committee(self.ring));
        let asked = committee.servers().filter(|member| self.asked_at(*member).is_some()).count();
        for _ in asked..=committee.faults() {
            let (route, servers) = ctx.cluster_view.route(self.ring, self.fresh);
            let is_no_use = |it| committee.member(it).is_err() || self.asked_at(it).is_some();
            let Some(choice) = route.choose(ctx.now.instant, servers, self.urgency(), is_no_use) else {
                return;
            };
            self.ask(ctx, choice, None);
        }
    }

    fn urgency(&self) -> Urgency {
        Urgency {
            late: self.late.len(),
            is_bulk: self.chunk_bytes.is_some(),
            is_for_member: self.question.is_for_member(),
            user: self.question.user(),
        }
    }

    /// If the ring is away and not slow, a longer wait for a silent server could miss its return.
    /// A chunk may be on its way, and is waited for.
    fn keep_the_beat(&mut self) {
        if self.awaited.is_some() && self.chunk_bytes.is_none() && self.may_be_away {
            self.share_ends = self.share_ends.min(self.beat.latest());
            self.wake = self.wake.min(self.share_ends);
        }
    }

    /// Asks the route's best server that has not been asked. If there is none, it is the beat's turn.
    fn ask_next(&mut self, ctx: &mut Ctx) {
        let now = ctx.now.instant;
        while let Some(late_server) = ctx.cluster_view.overtaken.next_missed(now) {
            ctx.cluster_view.route(late_server.ring, late_server.fresh).0.missed(now, late_server.server);
        }
        let committee = Arc::clone(ctx.cluster_view.committee(self.ring));
        let (route, servers) = ctx.cluster_view.route(self.ring, self.fresh);
        let urgency = self.urgency();
        let is_walking = self.refusals <= PROMPT_RETRIES;
        let unasked =
            is_walking.then(|| route.choose(now, servers, urgency, |it| self.asked_at(it).is_some()));
        let Some(choice) = unasked.flatten().or_else(|| {
            let open = route.servers().filter(|it| !servers.is_down(*it)).map(|it| (it, self.asked_at(it)));
            let due = self.beat.choose(now, &committee, Vec::from_iter(open))?;
            route.choose(now, servers, urgency, |it| it != due)
        }) else {
            (self.awaited, self.wake) = (None, self.beat.next(now));
            return;
        };
        let is_first_request = self.timer.is_none();
        let probe = if is_first_request { route.probe(now, servers, urgency, choice.server) } else { None };
        self.ask(ctx, choice, probe);
    }

    /// Sends the request to the chosen server, and waits for it. The `probe` is not waited for.
    fn ask(&mut self, ctx: &mut Ctx, choice: Choice, probe: Option<ServerId>) {
        let now = ctx.now.instant;
        self.hold = self.question.hold(ctx);
        for server in probe.into_iter().chain([choice.server]) {
            self.asked.retain(|(asked, _)| *asked != server);
            self.asked.push((server, now));
            self.beat.on_request(now, server);
            if let Some(bytes) = self.chunk_bytes {
                self.allowance = DIAL_TIME + ctx.cluster_view.downlink.begin(now, ctx.tag, server, bytes);
            }
            ctx.send(server, self.question.message(ctx, FIRST_PATIENCE * self.patience()));
        }
        let (expected, slack) =
            (now + choice.network + self.allowance + self.hold, choice.slack * self.patience());
        let enough = LATE_BEFORE_MEMBERS + ctx.cluster_view.committee(self.ring).faults() + 1;
        self.share_ends = ctx.share_of_time(enough.saturating_sub(self.late.len())) + self.hold;
        let hedges = &mut ctx.cluster_view.servers.hedges;
        let timer = self.timer.get_or_insert_with(|| hedges.begin());
        if choice.has_poor_record {
            hedges.set_token_aside(timer);
        }
        (self.awaited, self.wake) =
            (Some(choice.server), hedges.asked(timer, choice.server, expected, slack).min(self.share_ends));
        self.keep_the_beat();
    }

    /// Where one server is silent, others may be. Finds those at the reader's site, so that no later chunk waits for them.
    fn ping_the_site(&self, ctx: &mut Ctx, ping: &Message) {
        let (now, (route, servers)) = (ctx.now.instant, ctx.cluster_view.route(self.ring, self.fresh));
        let is_untried = |server: &ServerId| {
            self.asked_at(*server).is_none()
                && !servers.is_down(*server)
                && !servers.hedges.is_silent(now, *server)
        };
        for server in Vec::from_iter(route.nearest().filter(is_untried)) {
            let hedges = &mut ctx.cluster_view.servers.hedges;
            hedges.asked(&mut hedges.begin(), server, now + self.allowance, Duration::ZERO);
            ctx.send(server, ping.clone());
        }
    }

    /// Updates the servers' records after `server` gave a valid answer.
    fn found(&self, ctx: &mut Ctx, server: ServerId) {
        let (Some(asked), Some(timer)) = (self.asked_at(server), &self.timer) else { return };
        let (now, (route, _)) = (ctx.now.instant, ctx.cluster_view.route(self.ring, self.fresh));
        // The time of a held read says nothing of how long others may take.
        if !self.hold.is_zero() {
            return route.answered_held(server, asked);
        }
        let Some((excess, in_time)) = route.answered(server, asked, now.since(asked + self.allowance)) else {
            return;
        };
        let (ring, fresh, by_member) = (self.ring, self.fresh, route.is_local_member(server));
        ctx.cluster_view.servers.hedges.answered(timer, excess);
        if !in_time {
            return;
        }
        for &late in self.late.iter().filter(|late| **late != server) {
            if by_member {
                ctx.cluster_view.overtaken.note(now, LateServer { tag: ctx.tag, server: late, ring, fresh });
            } else {
                ctx.cluster_view.route(ring, fresh).0.missed(now, late);
            }
        }
    }

    /// The servers that were asked, or would have been if they could be reached.
    fn tried(&self, ctx: &mut Ctx) -> Vec<ServerId> {
        let (route, servers) = ctx.cluster_view.route(self.ring, self.fresh);
        let tried = |server: &ServerId| servers.is_down(*server) || self.asked_at(*server).is_some();
        route.servers().filter(tried).collect()
    }

    /// The factor by which the slack and the queueing time have grown.
    fn patience(&self) -> u32 {
        1 << self.late.len().min(MOST_DOUBLINGS)
    }

    fn asked_at(&self, server: ServerId) -> Option<Instant> {
        self.asked.iter().find(|(asked, _)| *asked == server).map(|(_, at)| *at)
    }
}
