//! A task is one operation in progress. [`Ctx`] is what it may use while it handles an input.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Now};
use keel_proof::{Answer, Certificate, Epoch, EpochChange, Invalid, RingId, ServerId, Verified};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use super::cluster_view::ClusterView;
use super::operation::{Done, Output};
use crate::{Error, FailureReport, ServerError, ServerReport};

/// Without this floor, a short timeout would send its request to every server, however busy they were.
const LEAST_SHARE: Duration = Duration::from_secs(1);

/// What a task returns for each input: `None` while it goes on, and `Some` with its result when it ends.
pub(crate) type Step = Option<Result<Done, Error>>;

pub(crate) trait Task: Send {
    /// Called at the start, and then whenever the time given by [`Self::wake`] has come.
    fn advance(&mut self, ctx: &mut Ctx) -> Step;

    /// A reply to this task has arrived.
    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step;

    /// The link to this server broke, and messages sent on it may be lost.
    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step;

    /// The ring of this task has a new leader.
    fn on_new_leader(&mut self, _: &mut Ctx) {}

    /// The task's update has its turn, and may be sent.
    fn on_turn(&mut self, _: &mut Ctx) -> Step {
        None
    }

    /// The task has ended, and another takes its tag.
    fn on_replaced(&mut self, _: &mut Ctx) {}

    /// Whether the ring's members have said why the task is slow.
    fn is_held_up(&self, _: &mut Ctx) -> bool {
        false
    }

    /// Whether the task's chunk has reached the entry member, and the others have been told of it.
    fn is_spreading(&self) -> bool {
        false
    }

    fn wake(&self) -> Instant;

    /// The error to report once the deadline has passed.
    fn give_up(&mut self, ctx: &mut Ctx) -> Error;
}

pub(crate) struct Ctx<'a> {
    pub now: Now,
    pub tag: Tag,
    /// When the operation times out. A task may put it off.
    pub deadline: Instant,
    pub cluster_view: &'a mut ClusterView,
    pub out: &'a mut Vec<Output>,
}

/// The latest error of each server in one task. A lie is never overwritten.
#[derive(Default)]
pub(crate) struct ServerErrors(BTreeMap<ServerId, ServerError>);

impl Ctx<'_> {
    pub fn send(&mut self, to: ServerId, message: Message) {
        self.out.push(Output::Send(to, message));
    }

    /// The end of a pause that doubles with each attempt, up to `most`. Jitter shortens the pause by up to half, so
    /// that clients do not retry in step.
    pub fn back_off(&mut self, first: Duration, attempt: u32, most: Duration) -> Instant {
        let pause = first.saturating_mul(1 << attempt.min(16)).min(most);
        let share = u32::from(self.cluster_view.draw().0[0]);
        self.now.instant + (pause / 2 + pause * share / 512)
    }

    /// The end of one server's equal share of the time that is left, if `servers` may have to be tried in turn.
    pub fn share_of_time(&self, servers: usize) -> Instant {
        self.now.instant + (self.deadline.since(self.now.instant) / servers.max(1) as u32).max(LEAST_SHARE)
    }

    /// Verifies an answer's epoch changes and certificate, and updates the cluster view from them. `known` is the
    /// newest epoch known when the task began. Earlier epochs are not trusted, since their keys may have been
    /// stolen.
    pub fn certificate(
        &mut self,
        ring: RingId,
        known: Epoch,
        answer: &Answer,
    ) -> Result<Verified<Certificate>, ServerError> {
        let followed = self.follow(ring, &answer.epoch_changes);
        // The epoch changes of another history need not fit ours.
        let is_of_another_era = answer.certificate.header.era != self.cluster_view.committee(ring).era;
        followed.map_err(|why| if is_of_another_era { ServerError::Retired } else { why })?;
        // Rule E8. The next request names the epoch that this page has led to.
        let is_unreached = answer.certificate.header.epoch > self.cluster_view.committee(ring).epoch;
        if is_unreached && EpochChange::is_full_page(&answer.epoch_changes) {
            return Err(ServerError::Declined(Declined::NotHere(Vec::new())));
        }
        self.cluster_view.certificate(ring, known, &answer.certificate)
    }

    /// Turns a server's refusal into an error, after following any epoch changes that came with it.
    pub fn declined(&mut self, ring: RingId, declined: Declined) -> ServerError {
        match declined {
            Declined::Behind(Some(stamp)) => ServerError::Stale(self.now.time.since(stamp)),
            Declined::NotHere(epoch_changes) => match self.follow(ring, &epoch_changes) {
                Ok(()) => ServerError::Declined(Declined::NotHere(Vec::new())),
                Err(lie) => lie,
            },
            // The text is untrusted, and will be shown on a terminal.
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
    /// Records a server's error. A server that lied is shunned.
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

    /// Reports each recorded error, and that the other `awaited` servers were silent or unreachable.
    pub fn report(
        &self,
        cluster_view: &ClusterView,
        awaited: impl IntoIterator<Item = ServerId>,
    ) -> FailureReport {
        let mut server_errors = self.0.clone();
        for server in awaited {
            server_errors.entry(server).or_insert_with(|| cluster_view.servers.why_silent(server));
        }
        let entry =
            |(server, server_error)| ServerReport { server, name: cluster_view.name(server), server_error };
        FailureReport { signatures: None, servers: server_errors.into_iter().map(entry).collect() }
    }
}
