//! One errand's walk along a [`Route`](super::route::Route): a server at a time, in rounds.
//!
//! A server that is late stays asked, so the first good answer wins, whoever sends it. Each one
//! that is late doubles the slack for the next, and [`Hedges`](super::hedges::Hedges) bounds how many reads go on.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{RingId, ServerId};

use super::errand::Turn;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How soon a read that was refused a hedge asks again.
const HOLD: Duration = Duration::from_millis(50);
const MOST_DOUBLINGS: usize = 3;

pub(crate) struct Search {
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
}

impl Search {
    pub fn new(ring: RingId, fresh: bool) -> Self {
        let (due, wake, allowance) = Default::default();
        Self {
            ring,
            fresh,
            round: 0,
            late: Vec::new(),
            asked: Vec::new(),
            awaited: None,
            due,
            wake,
            allowance,
        }
    }

    pub fn allowing(self, allowance: Duration) -> Self {
        Self { allowance, ..self }
    }

    pub fn wake(&self) -> Instant {
        self.wake
    }

    /// At the start and at each [`Self::wake`]: names the next server to ask, if it is time to ask one.
    pub fn hedge(&mut self, turn: &mut Turn) -> Option<ServerId> {
        let (now, hedges) = (turn.now.instant, &mut turn.knowledge.hedges);
        match self.asked.last().filter(|_| self.awaited.is_some()) {
            Some(&(server, asked)) if !hedges.grant(now, server, asked, self.due, self.patience()) => {
                self.wake = now + HOLD;
                return None;
            }
            None if self.round == 0 => hedges.earn(),
            _ => {}
        }
        self.move_on(turn)
    }

    /// Gives up waiting for the last server alone.
    fn move_on(&mut self, turn: &mut Turn) -> Option<ServerId> {
        let now = turn.now.instant;
        let (route, servers) = turn.knowledge.route(self.ring, self.fresh);
        match self.awaited.take() {
            Some(server) if now >= self.due => self.late.push(server),
            Some(server) => route.missed(now, server),
            None => {}
        }
        let Some(choice) = route.choose(now, servers, |server| self.asked_at(server).is_some()) else {
            self.asked.clear();
            self.wake = turn.back_off(FIRST_PAUSE, self.round, LONGEST_PAUSE);
            self.round += 1;
            return None;
        };
        self.asked.push((choice.server, now));
        self.awaited = Some(choice.server);
        self.due = now + choice.network + choice.slack * self.patience() + self.allowance;
        self.wake = self.due;
        self.awaited
    }

    /// This server will give no good answer. Names the next to ask, unless another is still awaited.
    pub fn failed(&mut self, turn: &mut Turn, server: ServerId) -> Option<ServerId> {
        if self.awaited == Some(server) { self.move_on(turn) } else { None }
    }

    /// As [`Self::failed`], for a server that does not follow the ring. One at our own site costs next
    /// to nothing to ask, and begins to follow only if it keeps being asked.
    pub fn not_following(&mut self, turn: &mut Turn, server: ServerId) -> Option<ServerId> {
        if self.awaited == Some(server) && turn.knowledge.route(self.ring, self.fresh).0.is_local(server) {
            self.awaited = None;
            return self.move_on(turn);
        }
        self.failed(turn, server)
    }

    pub fn found(&self, turn: &mut Turn, server: ServerId) {
        let Some(asked) = self.asked_at(server) else { return };
        let (now, (route, _)) = (turn.now.instant, turn.knowledge.route(self.ring, self.fresh));
        if route.answered(server, now.since(asked + self.allowance)) {
            self.late.iter().filter(|late| **late != server).for_each(|late| route.missed(now, *late));
        }
    }

    /// The servers that were asked, or would have been if they could be reached.
    pub fn tried(&self, turn: &mut Turn) -> Vec<ServerId> {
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
