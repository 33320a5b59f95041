//! An errand that puts one [`Question`] to the servers of a [`Route`](super::route::Route): one at a time, in rounds.
//!
//! A server that is late stays asked, so the first good answer wins, whoever sends it. Each one
//! that is late doubles the slack for the next, and [`Hedges`] bounds how many reads go on. A secondary of the
//! reader's site that has gone mute is asked, but not waited for.

use std::time::Duration;

use keel_machine::{Hedges, Instant};
use keel_proof::{RingId, ServerId};
use keel_wire::Message;
use keel_wire::reply::{Declined, Reply};

use super::Done;
use super::errand::{Errand, Step, Troubles, Turn};
use super::overtaken::Debt;
use crate::{Account, Error, Trouble};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: usize = 3;

/// What any one server can answer, since the answer proves itself.
pub(crate) trait Question: Send {
    fn message(&self, turn: &Turn) -> Message;

    /// The result that a reply proves, or else what is wrong with it.
    fn judge(&self, turn: &mut Turn, from: ServerId, reply: Reply) -> Result<Result<Done, Error>, Trouble>;

    /// The deadline has passed.
    fn unanswered(&self, _: &Turn, account: Account) -> Error {
        account.into_failed_read()
    }
}

pub(crate) struct Search<Q> {
    question: Q,
    ring: RingId,
    fresh: bool,
    round: u32,
    /// It counts against these only if another answers in time. Otherwise a general slowdown would drive
    /// a site's reads from its secondaries to its primary.
    late: Vec<ServerId>,
    /// In this round, with when.
    asked: Vec<(ServerId, Instant)>,
    /// The server asked last, until it is late or fails.
    awaited: Option<ServerId>,
    /// When its answer becomes late.
    due: Instant,
    wake: Instant,
    /// What each server may take beyond what a small read does.
    allowance: Duration,
    troubles: Troubles,
}

impl<Q: Question> Errand for Search<Q> {
    fn advance(&mut self, turn: &mut Turn) -> Step {
        let (now, hedges) = (turn.now.instant, &mut turn.knowledge.hedges);
        match self.asked.last().filter(|_| self.awaited.is_some()) {
            Some(&(server, asked)) if !hedges.grant(now, server, asked, self.due, self.patience()) => {
                self.wake = now + Hedges::RETRY;
                return None;
            }
            None if self.round == 0 => hedges.earn(),
            _ => {}
        }
        self.move_on(turn);
        None
    }

    fn hear(&mut self, turn: &mut Turn, from: ServerId, reply: Reply) -> Step {
        let trouble = match self.question.judge(turn, from, reply) {
            Ok(result) => {
                self.found(turn, from);
                return Some(result);
            }
            Err(trouble) => trouble,
        };
        let idle = trouble == Trouble::Declined(Declined::Behind(None));
        self.troubles.note(turn, from, trouble);
        if self.awaited == Some(from) {
            // One at our own site costs next to nothing to ask, and follows the ring only if it keeps being asked.
            if idle && turn.knowledge.route(self.ring, self.fresh).0.is_local(from) {
                self.awaited = None;
            }
            self.move_on(turn);
        }
        None
    }

    fn lost(&mut self, turn: &mut Turn, server: ServerId) -> Step {
        if self.awaited == Some(server) {
            self.move_on(turn);
        }
        None
    }

    fn wake(&self) -> Instant {
        self.wake
    }

    fn give_up(&mut self, turn: &mut Turn) -> Error {
        let tried = self.tried(turn);
        self.question.unanswered(turn, self.troubles.account(turn.knowledge, tried))
    }
}

impl<Q: Question> Search<Q> {
    pub fn new(question: Q, ring: RingId, fresh: bool) -> Self {
        let (round, late, asked, awaited, due, wake, allowance, troubles) = Default::default();
        Self { question, ring, fresh, round, late, asked, awaited, due, wake, allowance, troubles }
    }

    pub fn allowing(self, allowance: Duration) -> Self {
        Self { allowance, ..self }
    }

    /// Gives up waiting for the last server alone.
    fn move_on(&mut self, turn: &mut Turn) {
        let now = turn.now.instant;
        while let Some(debt) = turn.knowledge.overtaken.next_missed(now) {
            turn.knowledge.route(debt.ring, debt.fresh).0.missed(now, debt.server);
        }
        let (route, servers) = turn.knowledge.route(self.ring, self.fresh);
        match self.awaited.take() {
            Some(server) if now >= self.due => self.late.push(server),
            Some(server) => route.missed(now, server),
            None => {}
        }
        let asked = |server| self.asked_at(server).is_some();
        let Some(choice) = route.choose(now, servers, !self.late.is_empty(), asked) else {
            self.asked.clear();
            self.wake = turn.back_off(FIRST_PAUSE, self.round, LONGEST_PAUSE);
            self.round += 1;
            return;
        };
        self.asked.push((choice.server, now));
        self.awaited = Some(choice.server);
        self.due = now + choice.network + choice.slack * self.patience() + self.allowance;
        self.wake = self.due;
        turn.send(choice.server, self.question.message(turn));
        // Asking it lets it come back. A large chunk is not worth moving twice for that.
        if choice.is_our_secondary
            && self.allowance.is_zero()
            && !turn.knowledge.hedges.asks(now, choice.server)
        {
            self.move_on(turn);
        }
    }

    fn found(&self, turn: &mut Turn, server: ServerId) {
        let Some(asked) = self.asked_at(server) else { return };
        let (now, (route, _)) = (turn.now.instant, turn.knowledge.route(self.ring, self.fresh));
        if !route.answered(server, asked, now.since(asked + self.allowance)) {
            return;
        }
        let (ring, fresh, by_member) = (self.ring, self.fresh, route.is_local_member(server));
        for &late in self.late.iter().filter(|late| **late != server) {
            if by_member {
                turn.knowledge.overtaken.note(now, Debt { tag: turn.tag, server: late, ring, fresh });
            } else {
                turn.knowledge.route(ring, fresh).0.missed(now, late);
            }
        }
    }

    /// The servers that were asked, or would have been if they could be reached.
    fn tried(&self, turn: &mut Turn) -> Vec<ServerId> {
        let (route, servers) = turn.knowledge.route(self.ring, self.fresh);
        let tried = |server: &ServerId| {
            self.round > 0 || servers.is_down(*server) || self.asked_at(*server).is_some()
        };
        route.servers().filter(tried).collect()
    }

    fn patience(&self) -> u32 {
        1 << self.late.len().min(MOST_DOUBLINGS)
    }

    fn asked_at(&self, server: ServerId) -> Option<Instant> {
        self.asked.iter().find(|(asked, _)| *asked == server).map(|(_, at)| *at)
    }
}
