//! An update that waits for room in its ring's [window](super::window).

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{RingId, ServerId};
use keel_wire::reply::{Declined, Reply};

use crate::core::session::SignedUpdate;
use crate::core::task::{Ctx, ServerErrors, Step, Task};
use crate::{Error, FailureReport, ServerError};

/// The task of an update that is waiting for room in the window. It sends nothing.
pub(crate) struct QueuedUpdate(pub SignedUpdate);

impl Task for QueuedUpdate {
    fn advance(&mut self, _: &mut Ctx) -> Step {
        None
    }

    fn hear(&mut self, _: &mut Ctx, _: ServerId, _: Reply) -> Step {
        None
    }

    fn lost(&mut self, _: &mut Ctx, _: ServerId) -> Step {
        None
    }

    fn wake(&self) -> Instant {
        Instant(Duration::MAX)
    }

    /// The outcome is unknown, since an earlier call may have sent the same request.
    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        let ring = ctx.cluster_view.ring_of(&self.0.request().key);
        let report = ring.map(|ring| report_on_members(ctx, ring)).unwrap_or_default();
        Error::Unknown { request: self.0.ticket(), report }
    }
}

/// No member was asked about a queued update, so this reports what the members have said about the open updates.
fn report_on_members(ctx: &mut Ctx, ring: RingId) -> FailureReport {
    let members = Vec::from_iter(ctx.cluster_view.committee(ring).servers());
    let mut server_errors = ServerErrors::default();
    for &member in &members {
        if ctx.cluster_view.ring(ring).say_leader_is_busy.contains(ctx.now.instant, member) {
            server_errors.note(ctx, member, ServerError::Declined(Declined::LeaderIsBusy));
        }
    }
    server_errors.report(ctx.cluster_view, members)
}
