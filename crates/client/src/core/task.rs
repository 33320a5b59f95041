//! One operation in progress, and what it may touch while it has the turn.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Now};
use keel_proof::{Answer, Certificate, Epoch, EpochChange, Invalid, RingId, ServerId, Verified};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use super::{ClusterView, Done, Output};
use crate::{Error, FailureReport, ServerError, ServerReport};

/// `Some` ends the task.
pub(crate) type Step = Option<Result<Done, Error>>;

pub(crate) trait Task: Send {
    /// Called at the start, and then at each [`Self::wake`].
    fn advance(&mut self, ctx: &mut Ctx) -> Step;

    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step;

    /// The link to this server broke, and what was sent on it may be lost.
    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step;

    /// The ring of this task has a new leader.
    fn on_new_leader(&mut self, _: &mut Ctx) {}

    fn wake(&self) -> Instant;

    /// The deadline has passed.
    fn give_up(&mut self, ctx: &mut Ctx) -> Error;
}

pub(crate) struct Ctx<'a> {
    pub now: Now,
    pub tag: Tag,
    pub cluster_view: &'a mut ClusterView,
    pub out: &'a mut Vec<Output>,
}

/// What each server did for one task. A lie is not overwritten.
#[derive(Default)]
pub(crate) struct ServerErrors(BTreeMap<ServerId, ServerError>);

impl Ctx<'_> {
    pub fn send(&mut self, to: ServerId, message: Message) {
        self.out.push(Output::Send(to, message));
    }

    /// Doubles with each attempt up to `most`, and is jittered so that clients fall out of step.
    pub fn back_off(&mut self, first: Duration, attempt: u32, most: Duration) -> Instant {
        let pause = first.saturating_mul(1 << attempt.min(16)).min(most);
        let share = u32::from(self.cluster_view.draw().0[0]);
        self.now.instant + (pause / 2 + pause * share / 512)
    }

    /// Verifies an answer's epoch changes and certificate, and learns from them. `known` is the newest
    /// epoch known when the task began: older members may be gone, and their keys stolen.
    pub fn certificate(
        &mut self,
        ring: RingId,
        known: Epoch,
        answer: &Answer,
    ) -> Result<Verified<Certificate>, ServerError> {
        self.follow(ring, &answer.epoch_changes)?;
        self.cluster_view.certificate(ring, known, &answer.certificate)
    }

    /// What a server's word comes to, once anything that it proves has been learnt.
    pub fn declined(&mut self, ring: RingId, declined: Declined) -> ServerError {
        match declined {
            Declined::Behind(Some(stamp)) => ServerError::Stale(self.now.time.since(stamp)),
            Declined::NotHere(epoch_changes) => match self.follow(ring, &epoch_changes) {
                Ok(()) => ServerError::Declined(Declined::NotHere(Vec::new())),
                Err(lie) => lie,
            },
            // The words are a stranger's, and will be shown on a terminal.
            Declined::Invalid(epoch, why) => {
                let why = why.chars().filter(|letter| !letter.is_control()).take(200).collect();
                ServerError::Declined(Declined::Invalid(epoch, why))
            }
            declined => ServerError::Declined(declined),
        }
    }

    fn follow(&mut self, ring: RingId, epoch_changes: &[EpochChange]) -> Result<(), ServerError> {
        if !epoch_changes.is_empty() {
            self.cluster_view.follow(ring, epoch_changes)?;
            if self.cluster_view.lacks_a_member(ring) {
                self.out.push(Output::LayoutOutdated);
            }
        }
        Ok(())
    }
}

impl From<Invalid> for ServerError {
    fn from(why: Invalid) -> Self {
        Self::Lied(why)
    }
}

impl ServerErrors {
    /// Notes what a server did, and has it shunned if that was a lie.
    pub fn note(&mut self, ctx: &mut Ctx, server: ServerId, server_error: ServerError) {
        if matches!(server_error, ServerError::Lied(_)) {
            ctx.cluster_view.caught(ctx.now.instant, server);
        }
        if !self.lied(server) {
            self.0.insert(server, server_error);
        }
    }

    pub fn lied(&self, server: ServerId) -> bool {
        matches!(self.0.get(&server), Some(ServerError::Lied(_)))
    }

    pub fn of(&self, server: ServerId) -> Option<&ServerError> {
        self.0.get(&server)
    }

    /// What the troublesome did, and that the rest of `awaited` did nothing.
    pub fn report(
        &self,
        cluster_view: &ClusterView,
        awaited: impl IntoIterator<Item = ServerId>,
    ) -> FailureReport {
        let mut server_errors = self.0.clone();
        for server in awaited {
            let nothing =
                if cluster_view.is_down(server) { ServerError::Unreachable } else { ServerError::Silent };
            server_errors.entry(server).or_insert(nothing);
        }
        let entry =
            |(server, server_error)| ServerReport { server, name: cluster_view.name(server), server_error };
        FailureReport { signatures: None, servers: server_errors.into_iter().map(entry).collect() }
    }
}
