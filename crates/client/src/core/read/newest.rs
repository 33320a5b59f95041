//! Rule Q8: a read of the newest state that can be proved. It begins as a fresh read. If that has no answer soon, every
//! server of the route is asked for what it has, and the highest header wins.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Era, Header, Height, Key, Query, RingId, ServerId, Time};
use keel_wire::reads::Span;
use keel_wire::reply::{Declined, Reply};

use super::hedged_request::{HedgedRequest, Question};
use super::query::Read;
use crate::Error;
use crate::core::floors::Floors;
use crate::core::operation::{Done, Recency};
use crate::core::session::Session;
use crate::core::task::{Ctx, ServerErrors, Step, Task};

/// How long the fresh read gets, and then each round of plain requests. It is at most a third of the time that is left.
const STEP: Duration = Duration::from_millis(1500);

pub(crate) struct Newest {
    session: Session,
    ring: RingId,
    fresh: HedgedRequest<Read>,
    plain: Read,
    /// The servers that owe an answer in this round of plain requests. `None` during the fresh read.
    awaited: Option<Vec<ServerId>>,
    step_ends: Instant,
    best: Option<Verdict>,
    server_errors: ServerErrors,
}

struct Verdict {
    header: (Era, Height, Time),
    result: Result<Done, Error>,
    /// The user's floors, if she is given this result. An answer that she is not given must not raise them, since a
    /// recovery may have dropped its header.
    floors: Floors,
}

impl Newest {
    pub fn new(
        ctx: &mut Ctx,
        session: Session,
        key: Key,
        query: Query,
        span: Option<Span>,
    ) -> Result<Self, Error> {
        Ok(Self {
            ring: ctx.cluster_view.ring_of(&key)?,
            plain: Read::new(ctx, session.clone(), key.clone(), query.clone(), span, Recency::Newest)?,
            fresh: Read::hedged_request(ctx, session.clone(), key, query, span, Recency::Fresh)?,
            session,
            awaited: None,
            step_ends: end_of_step(ctx),
            best: None,
            server_errors: ServerErrors::default(),
        })
    }

    fn servers(&self, ctx: &mut Ctx) -> Vec<ServerId> {
        ctx.cluster_view.route(self.ring, false).0.servers().collect()
    }

    /// Ends the read if this was the last server that could have shown more.
    fn strike_off(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        let awaited = self.awaited.as_mut()?;
        awaited.retain(|it| *it != server);
        self.best.take_if(|_| awaited.is_empty()).map(|best| self.deliver(ctx, best))
    }

    fn deliver(&self, ctx: &mut Ctx, best: Verdict) -> Result<Done, Error> {
        let Verdict { header: (_, _, stamp), mut result, floors } = best;
        self.session.merge(floors);
        match &mut result {
            // The state has aged while we waited for other servers. Only a fresh one has no age.
            Ok(Done::Read(reading)) => reading.age = ctx.now.time.since(stamp).max(Duration::from_micros(1)),
            Err(Error::Denied) => _ = ctx.cluster_view.old_denials.insert(self.ring, stamp),
            _ => {}
        }
        result
    }
}

fn end_of_step(ctx: &Ctx) -> Instant {
    ctx.now.instant + (ctx.deadline.since(ctx.now.instant) / 3).clamp(STEP / 10, STEP)
}

impl Task for Newest {
    fn advance(&mut self, ctx: &mut Ctx) -> Step {
        if ctx.now.instant < self.step_ends {
            return if self.awaited.is_none() { self.fresh.advance(ctx) } else { None };
        }
        if let Some(best) = self.best.take() {
            return Some(self.deliver(ctx, best));
        }
        let mut servers = self.servers(ctx);
        servers.retain(|server| !ctx.cluster_view.servers.is_down(*server));
        for server in &servers {
            ctx.send(*server, self.plain.message(ctx, STEP));
        }
        (self.awaited, self.step_ends) = (Some(servers), end_of_step(ctx));
        None
    }

    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step {
        let (claimed, is_fresh) = match &reply {
            Reply::Answer { answer, freshness, .. }
            | Reply::Countersigned { answer, freshness, .. }
            | Reply::Denied { answer, freshness }
            | Reply::Unconfirmed { answer, freshness } => (Some(&answer.certificate), freshness.is_some()),
            Reply::Abridged { certificate, .. } => (certificate.as_ref(), false),
            _ => (None, false),
        };
        if is_fresh || self.awaited.is_none() {
            let result = self.fresh.hear(ctx, from, reply)?;
            ctx.cluster_view.old_denials.remove(&self.ring);
            return Some(result);
        }
        // That refusal is of the fresh request, and the server has yet to answer the plain one.
        if reply == Reply::Declined(Declined::NoQuorum) {
            return None;
        }
        // A result comes only from a reply whose certificate is verified.
        let rank = |header: &Header| (header.era, header.height, header.time);
        let mut header = claimed.map(|it| rank(&it.header)).unwrap_or_default();
        self.plain.session = self.session.apart(self.session.is_forgetful());
        match self.plain.judge(ctx, from, reply) {
            Ok(result) => {
                if let Ok(Done::Read(reading)) = &result {
                    header = rank(&reading.certificate.header);
                } else if matches!(result, Err(Error::Denied))
                    && let Some(denial) = self.plain.denials.believed(ctx.cluster_view.committee(self.ring))
                {
                    header = rank(&denial.evidence.certificate.header);
                }
                if self.best.as_ref().is_none_or(|best| best.header < header) {
                    self.best = Some(Verdict { header, result, floors: self.plain.session.floors() });
                }
            }
            Err(server_error) => self.server_errors.note(ctx, from, server_error),
        }
        self.strike_off(ctx, from)
    }

    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        if self.awaited.is_none() { self.fresh.lost(ctx, server) } else { self.strike_off(ctx, server) }
    }

    fn wake(&self) -> Instant {
        if self.awaited.is_none() { self.fresh.wake().min(self.step_ends) } else { self.step_ends }
    }

    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        let (servers, faults) = (self.servers(ctx), ctx.cluster_view.committee(self.ring).faults());
        self.plain.unanswered(self.server_errors.report(ctx.cluster_view, servers), faults)
    }
}
