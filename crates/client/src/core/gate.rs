//! How many updates a client has open with one ring. The rest wait here, and users take turns.
//!
//! The backlog of a bulk copy then stands here, where it costs nothing. The gate narrows only when the leader and f
//! other members say "busy", or a lying leader could throttle its clients where no member can see it.

use std::time::Duration;

use keel_machine::{Instant, Turns};
use keel_proof::{PublicKey, ServerId};
use keel_wire::Tag;
use keel_wire::reply::Reply;

use super::Prepared;
use super::errand::{Errand, Step, Troubles, Turn};
use crate::Error;

const FIRST_WIDTH: usize = 512;
const LEAST_WIDTH: usize = 16;

/// Longer than any save's round trips, so that one crowd narrows the gate once.
const NARROWING_SPACING: Duration = Duration::from_millis(400);

/// For so long after a narrowing, it takes this many answers to widen by one.
const BACKED_UP: Duration = Duration::from_secs(5);
const CAUTIOUS_ANSWERS: usize = 8;

pub(crate) struct Gate {
    open: usize,
    width: usize,
    answers: usize,
    narrowed: Option<Instant>,
    waiting: Turns<PublicKey, Tag>,
}

impl Default for Gate {
    fn default() -> Self {
        let waiting = Turns::default();
        Self { open: 0, width: FIRST_WIDTH, answers: 0, narrowed: None, waiting }
    }
}

impl Gate {
    pub fn queue(&mut self, user: PublicKey, tag: Tag) {
        self.waiting.push(user, tag);
    }

    /// The next update that may go, which is open until it [`Self::left`].
    pub fn admit(&mut self) -> Option<Tag> {
        let (_, tag) = (self.open < self.width).then(|| self.waiting.pop())??;
        self.open += 1;
        Some(tag)
    }

    pub fn left(&mut self) {
        self.open -= 1;
    }

    pub fn answered(&mut self, now: Instant) {
        self.answers += 1;
        let earned = !self.is_backed_up(now) || self.answers.is_multiple_of(CAUTIOUS_ANSWERS);
        self.width += usize::from(earned && self.open > self.width / 2);
    }

    /// The ring is overloaded.
    pub fn narrow(&mut self, now: Instant) {
        if self.narrowed.is_none_or(|at| now.since(at) > NARROWING_SPACING) {
            self.narrowed = Some(now);
            self.width = (self.open.min(self.width) * 3 / 4).max(LEAST_WIDTH);
        }
    }

    pub fn widen(&mut self) {
        self.width = self.width.max(FIRST_WIDTH);
        self.narrowed = None;
    }

    fn is_backed_up(&self, now: Instant) -> bool {
        self.narrowed.is_some_and(|at| now.since(at) < BACKED_UP)
    }
}

/// Stands in for an update until the gate admits it.
pub(crate) struct AtTheGate(pub Prepared);

impl Errand for AtTheGate {
    fn advance(&mut self, _: &mut Turn) -> Step {
        None
    }

    fn hear(&mut self, _: &mut Turn, _: ServerId, _: Reply) -> Step {
        None
    }

    fn lost(&mut self, _: &mut Turn, _: ServerId) -> Step {
        None
    }

    fn wake(&self) -> Instant {
        Instant(Duration::MAX)
    }

    /// Still unknown, since an earlier try may have sent the same request.
    fn give_up(&mut self, turn: &mut Turn) -> Error {
        let ring = turn.knowledge.ring_of(&self.0.request().key).ok();
        let members: Vec<_> =
            ring.iter().flat_map(|ring| turn.knowledge.committee(*ring).servers()).collect();
        let account = Troubles::default().account(turn.knowledge, members);
        Error::Unknown { request: self.0.ticket(), account }
    }
}
