//! An update that waits for room in its ring's [window](super::window).

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;
use keel_wire::reply::Reply;

use crate::Error;
use crate::core::session::SignedUpdate;
use crate::core::task::{Ctx, ServerErrors, Step, Task};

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
        let ring = ctx.cluster_view.ring_of(&self.0.request().key).ok();
        let members: Vec<_> =
            ring.iter().flat_map(|ring| ctx.cluster_view.committee(*ring).servers()).collect();
        let report = ServerErrors::default().report(ctx.cluster_view, members);
        Error::Unknown { request: self.0.ticket(), report }
    }
}
