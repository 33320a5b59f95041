//! A save of large content: receipts first, and then the update.
//!
//! Receipts travel outside the signed bytes. If the ring will not take them, because they have expired
//! or a member has been replaced, new ones are claimed for the same request.

use keel_machine::Instant;
use keel_proof::ServerId;
use keel_proof::content::Content;
use keel_wire::reply::{Declined, Reply};

use super::Claim;
use crate::Error;
use crate::core::errand::{Errand, Step, Turn};
use crate::core::update::Update;
use crate::core::{Done, Prepared, Session};

/// After this many, the receipts are not what the ring objects to.
const RENEWALS: u32 = 3;

pub(crate) struct Save {
    session: Session,
    prepared: Prepared,
    content: Content,
    phase: Box<dyn Errand>,
    claiming: bool,
    renewals: u32,
}

impl Save {
    pub fn new(
        turn: &mut Turn,
        session: Session,
        prepared: Prepared,
        content: Content,
    ) -> Result<Self, Error> {
        let claiming = !prepared.has_receipts();
        let phase = phase(turn, &session, &prepared, content, claiming)?;
        Ok(Self { session, prepared, content, phase, claiming, renewals: 0 })
    }

    fn follow(&mut self, turn: &mut Turn, step: Step) -> Step {
        match step? {
            Ok(Done::Claimed(receipts)) => self.prepared.set_receipts(receipts),
            Err(_) if !self.claiming && self.renewals < RENEWALS => self.renewals += 1,
            result => return Some(result.map_err(|error| self.doubt(error))),
        }
        self.claiming = !self.claiming;
        match phase(turn, &self.session, &self.prepared, self.content, self.claiming) {
            Ok(next) => self.phase = next,
            Err(error) => return Some(Err(error)),
        }
        self.advance(turn)
    }

    /// A request that once had receipts may have reached the ring.
    fn doubt(&self, error: Error) -> Error {
        match error {
            Error::NotStored(account) if self.prepared.has_receipts() => {
                Error::Unknown { request: self.prepared.ticket(), account }
            }
            error => error,
        }
    }
}

fn phase(
    turn: &mut Turn,
    session: &Session,
    prepared: &Prepared,
    content: Content,
    claiming: bool,
) -> Result<Box<dyn Errand>, Error> {
    Ok(if claiming {
        Box::new(Claim::new(turn, session.clone(), &prepared.request().key, content, prepared.chunk())?)
    } else {
        let ring = turn.knowledge.ring_of(&prepared.request().key)?;
        Box::new(Update::new(turn, session.clone(), prepared.clone(), ring))
    })
}

/// The slower members are still answering the claim when the update goes out.
fn is_of_a_depot(reply: &Reply) -> bool {
    matches!(
        reply,
        Reply::Stock { .. } | Reply::Receipt(_) | Reply::Declined(Declined::NoContent | Declined::NotWriter)
    )
}

impl Errand for Save {
    fn advance(&mut self, turn: &mut Turn) -> Step {
        let step = self.phase.advance(turn);
        self.follow(turn, step)
    }

    fn hear(&mut self, turn: &mut Turn, from: ServerId, reply: Reply) -> Step {
        if !self.claiming && is_of_a_depot(&reply) {
            return None;
        }
        let step = self.phase.hear(turn, from, reply);
        self.follow(turn, step)
    }

    fn lost(&mut self, turn: &mut Turn, server: ServerId) -> Step {
        let step = self.phase.lost(turn, server);
        self.follow(turn, step)
    }

    fn wake(&self) -> Instant {
        self.phase.wake()
    }

    fn give_up(&mut self, turn: &mut Turn) -> Error {
        let error = self.phase.give_up(turn);
        self.doubt(error)
    }
}
