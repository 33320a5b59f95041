//! Asking a ring's depots for something until a quorum has done it, in rounds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Committee, Key, ProjectId, ServerId};
use keel_wire::Message;
use keel_wire::depot::{Step, ToDepot, Uploader};
use keel_wire::reply::Declined;

use super::relays::{Shape, Way};
use crate::core::Session;
use crate::core::errand::{Troubles, Turn};
use crate::{Error, Trouble};

/// How long a member that held an upload up is given no chunks to pass on.
const PASSED_OVER_FOR: Duration = Duration::from_secs(20);

const FIRST_PAUSE: Duration = Duration::from_millis(400);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// A refusal is believed only when it lasts, since a member may not yet have heard of a new right.
const ROUNDS_BEFORE_GIVING_UP: u32 = 3;

pub(super) struct Canvass {
    session: Session,
    pub project: ProjectId,
    pub committee: Arc<Committee>,
    shape: Shape,
    pub way: Way,
    /// How many have begun.
    pub rounds: u32,
    pub wake: Instant,
    /// The members that refused in this round, for a reason that time is unlikely to mend.
    refusers: BTreeSet<ServerId>,
    troubles: Troubles,
}

impl Canvass {
    pub fn new(turn: &mut Turn, session: Session, key: &Key, shape: Shape) -> Result<Self, Error> {
        let committee = Arc::clone(turn.knowledge.committee(turn.knowledge.ring_of(key)?));
        Ok(Self {
            session,
            project: key.project,
            shape,
            way: plan(turn, shape, &committee, |_| false),
            committee,
            rounds: 0,
            wake: turn.now.instant,
            refusers: BTreeSet::new(),
            troubles: Troubles::default(),
        })
    }

    /// Plans around the members that held up the last round, and around those to be `passed_over`.
    pub fn next_round(&mut self, turn: &mut Turn, passed_over: impl Fn(ServerId) -> bool) {
        if self.rounds > 0 {
            self.committee = Arc::clone(turn.knowledge.committee(self.committee.ring));
            self.way = plan(turn, self.shape, &self.committee, passed_over);
        }
        self.rounds += 1;
        self.refusers.clear();
    }

    pub fn blame(&self, turn: &mut Turn, prompt: impl Fn(ServerId) -> bool) {
        for server in self.way.suspects(self.committee.faults(), prompt) {
            turn.knowledge.poor_relays.ban(turn.now.instant, server, PASSED_OVER_FOR);
        }
    }

    /// When a round that fails quickly may be followed by the next.
    pub fn after_a_pause(&self, turn: &mut Turn) -> Instant {
        turn.back_off(FIRST_PAUSE, self.rounds.saturating_sub(1), LONGEST_PAUSE)
    }

    pub fn is_outdated(&self, turn: &Turn) -> bool {
        turn.knowledge.committee(self.committee.ring).epoch > self.committee.epoch
    }

    pub fn send(&self, turn: &mut Turn, to: ServerId, step: Step) {
        let (ring, epoch) = (self.committee.ring, self.committee.epoch);
        let uploader =
            Uploader { tag: turn.tag, pass: self.session.pass(), ring, epoch, project: self.project };
        turn.send(to, Message::Depot(ToDepot::Upload(uploader, step)));
    }

    pub fn note(&mut self, turn: &mut Turn, from: ServerId, trouble: Trouble) {
        self.troubles.note(turn, from, trouble);
    }

    pub fn declined(&mut self, turn: &mut Turn, from: ServerId, why: Declined) {
        let lasting = matches!(why, Declined::Full | Declined::NotWriter | Declined::Invalid(..));
        if lasting && self.committee.member(from).is_ok() {
            self.refusers.insert(from);
        }
        let trouble = turn.declined(self.committee.ring, why);
        self.note(turn, from, trouble);
    }

    /// Whether too many refuse for a quorum to be left.
    pub fn is_blocked(&self) -> bool {
        self.refusers.len() > self.committee.faults()
    }

    pub fn is_hopeless(&self) -> bool {
        self.rounds >= ROUNDS_BEFORE_GIVING_UP && self.is_blocked()
    }

    pub fn failure(&self, turn: &Turn, done: impl Fn(ServerId) -> bool) -> Error {
        let awaited = self.committee.servers().filter(|server| !done(*server));
        let mut account = self.troubles.account(turn.knowledge, awaited);
        account.witnesses.retain(|witness| !done(witness.server));
        Error::NotStored(account)
    }
}

fn plan(turn: &mut Turn, shape: Shape, committee: &Committee, passed_over: impl Fn(ServerId) -> bool) -> Way {
    let now = turn.now.instant;
    let is_fit = |turn: &Turn, server| {
        turn.knowledge.is_usable(now, server)
            && !turn.knowledge.poor_relays.contains(now, server)
            && !turn.knowledge.detours.get(&committee.ring).is_some_and(|it| it.avoids(now, server))
            && !passed_over(server)
    };
    // Or the nearest member would be the entry whatever it did, and could get the rest blamed for ever.
    if !committee.servers().any(|server| is_fit(turn, server)) {
        committee.servers().for_each(|server| turn.knowledge.poor_relays.lift(server));
        turn.knowledge.detours.remove(&committee.ring);
    }
    let delay = |from, to| turn.knowledge.directory().delay(from, to);
    Way::plan(shape, committee, turn.knowledge.site(), delay, |server| is_fit(turn, server))
}
