//! One operation in progress, and what it may touch while it has the turn.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Now};
use keel_proof::{Answer, Certificate, Epoch, Invalid, RingId, ServerId, Succession, Verified};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use super::{Done, Knowledge, Output};
use crate::{Account, Error, Trouble, Witness};

/// `Some` ends the errand.
pub(crate) type Step = Option<Result<Done, Error>>;

pub(crate) trait Errand: Send {
    /// Called at the start, and then at each [`Self::wake`].
    fn advance(&mut self, turn: &mut Turn) -> Step;

    fn hear(&mut self, turn: &mut Turn, from: ServerId, reply: Reply) -> Step;

    /// The link to this server broke, and what was sent on it may be lost.
    fn lost(&mut self, turn: &mut Turn, server: ServerId) -> Step;

    /// The ring of this errand has a new leader.
    fn on_new_leader(&mut self, _: &mut Turn) {}

    fn wake(&self) -> Instant;

    /// The deadline has passed.
    fn give_up(&mut self, turn: &mut Turn) -> Error;
}

pub(crate) struct Turn<'a> {
    pub now: Now,
    pub tag: Tag,
    pub knowledge: &'a mut Knowledge,
    pub out: &'a mut Vec<Output>,
}

/// What each server did for one errand. A lie is not overwritten.
#[derive(Default)]
pub(crate) struct Troubles(BTreeMap<ServerId, Trouble>);

impl Turn<'_> {
    pub fn send(&mut self, to: ServerId, message: Message) {
        self.out.push(Output::Send(to, message));
    }

    /// Doubles with each attempt up to `most`, and is jittered so that clients fall out of step.
    pub fn back_off(&mut self, first: Duration, attempt: u32, most: Duration) -> Instant {
        let pause = first.saturating_mul(1 << attempt.min(16)).min(most);
        let share = u32::from(self.knowledge.draw().0[0]);
        self.now.instant + (pause / 2 + pause * share / 512)
    }

    /// Verifies an answer's successions and certificate, and learns from them. `known` is the newest
    /// epoch known when the errand began: older members may be gone, and their keys stolen.
    pub fn certificate(
        &mut self,
        ring: RingId,
        known: Epoch,
        answer: &Answer,
    ) -> Result<Verified<Certificate>, Trouble> {
        self.follow(ring, &answer.successions)?;
        self.knowledge.certificate(ring, known, &answer.certificate)
    }

    /// What a server's word comes to, once anything that it proves has been learnt.
    pub fn declined(&mut self, ring: RingId, declined: Declined) -> Trouble {
        match declined {
            Declined::Behind(Some(stamp)) => Trouble::Stale(self.now.time.since(stamp)),
            Declined::NotHere(successions) => match self.follow(ring, &successions) {
                Ok(()) => Trouble::Declined(Declined::NotHere(Vec::new())),
                Err(lie) => lie,
            },
            // The words are a stranger's, and will be shown on a terminal.
            Declined::Invalid(epoch, why) => {
                let why = why.chars().filter(|letter| !letter.is_control()).take(200).collect();
                Trouble::Declined(Declined::Invalid(epoch, why))
            }
            declined => Trouble::Declined(declined),
        }
    }

    fn follow(&mut self, ring: RingId, successions: &[Succession]) -> Result<(), Trouble> {
        if !successions.is_empty() {
            self.knowledge.follow(ring, successions)?;
            if self.knowledge.lacks_a_member(ring) {
                self.out.push(Output::LayoutOutdated);
            }
        }
        Ok(())
    }
}

impl From<Invalid> for Trouble {
    fn from(why: Invalid) -> Self {
        Self::Lied(why)
    }
}

impl Troubles {
    /// Notes what a server did, and has it shunned if that was a lie.
    pub fn note(&mut self, turn: &mut Turn, server: ServerId, trouble: Trouble) {
        if matches!(trouble, Trouble::Lied(_)) {
            turn.knowledge.caught(turn.now.instant, server);
        }
        if !self.lied(server) {
            self.0.insert(server, trouble);
        }
    }

    pub fn lied(&self, server: ServerId) -> bool {
        matches!(self.0.get(&server), Some(Trouble::Lied(_)))
    }

    pub fn of(&self, server: ServerId) -> Option<&Trouble> {
        self.0.get(&server)
    }

    /// What the troublesome did, and that the rest of `awaited` did nothing.
    pub fn account(&self, knowledge: &Knowledge, awaited: impl IntoIterator<Item = ServerId>) -> Account {
        let mut troubles = self.0.clone();
        for server in awaited {
            let nothing = if knowledge.is_down(server) { Trouble::Unreachable } else { Trouble::Silent };
            troubles.entry(server).or_insert(nothing);
        }
        let witness = |(server, trouble)| Witness { server, name: knowledge.name(server), trouble };
        Account { signatures: None, witnesses: troubles.into_iter().map(witness).collect() }
    }
}
