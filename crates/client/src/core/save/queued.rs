//! An update that waits for room in its ring's [window](super::window).

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{RingId, ServerId};
use keel_wire::reply::{Declined, Reply};

use crate::core::session::SignedUpdate;
use crate::core::task::{Ctx, ServerErrors, Step, Task};
use crate::{Error, FailureReport, ServerError};

/// An update that an overload has kept out of the window for this long fails, without waiting for its timeout. Otherwise
/// the clients would still hold half a minute's updates when the overload ends.
const THROTTLED_FOR: Duration = Duration::from_secs(10);

/// The task of an update that is waiting for room in the window. It sends nothing.
pub(crate) struct QueuedUpdate {
    signed_update: SignedUpdate,
    ring: RingId,
    wake: Instant,
}

impl QueuedUpdate {
    pub fn new(now: Instant, signed_update: SignedUpdate, ring: RingId) -> Self {
        Self { signed_update, ring, wake: now + THROTTLED_FOR }
    }
}

impl Task for QueuedUpdate {
    fn advance(&mut self, ctx: &mut Ctx) -> Step {
        if ctx.now.instant < self.wake {
            return None;
        }
        self.wake = Instant(Duration::MAX);
        let is_overloaded = ctx.cluster_view.is_overloaded(ctx.now.instant, self.ring);
        let is_throttled = ctx.cluster_view.ring(self.ring).update_window.is_throttled();
        (is_overloaded && is_throttled).then(|| Err(self.give_up(ctx)))
    }

    fn hear(&mut self, _: &mut Ctx, _: ServerId, _: Reply) -> Step {
        None
    }

    fn lost(&mut self, _: &mut Ctx, _: ServerId) -> Step {
        None
    }

    fn wake(&self) -> Instant {
        self.wake
    }

    /// The outcome is unknown, since an earlier call may have sent the same request.
    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        let ring = ctx.cluster_view.ring_of(&self.signed_update.request().key);
        let report = ring.map(|ring| report_on_members(ctx, ring)).unwrap_or_default();
        Error::Unknown { request: self.signed_update.ticket(), report }
    }
}

/// No member was asked about a queued update, so this reports what the members have said about the open updates.
fn report_on_members(ctx: &mut Ctx, ring: RingId) -> FailureReport {
    let members = Vec::from_iter(ctx.cluster_view.committee(ring).servers());
    let mut server_errors = ServerErrors::default();
    for &member in &members {
        if ctx.cluster_view.servers.overloaded.contains(ctx.now.instant, member) {
            server_errors.note(ctx, member, ServerError::Declined(Declined::Overloaded));
        } else if ctx.cluster_view.ring(ring).say_leader_is_busy.contains(ctx.now.instant, member) {
            server_errors.note(ctx, member, ServerError::Declined(Declined::LeaderIsBusy));
        }
    }
    server_errors.report(ctx.cluster_view, members)
}
