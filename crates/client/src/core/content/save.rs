//! A save of large content: first gather receipts, and then submit the update.
//!
//! Receipts travel outside the signed bytes. So if f+1 members reject them, because they have expired, a member has
//! been replaced or the ring has split, the client gathers new receipts for the same request.

use keel_machine::Instant;
use keel_proof::ServerId;
use keel_proof::content::Content;
use keel_wire::reply::{Declined, Reply};

use super::get_receipts::GetReceipts;
use crate::Error;
use crate::core::operation::Done;
use crate::core::save::update::Update;
use crate::core::session::{Session, SignedUpdate};
use crate::core::task::{Ctx, Step, Task};

/// After this many new sets of receipts, the ring must be objecting to something else.
const RENEWALS: u32 = 3;

pub(crate) struct Save {
    session: Session,
    signed_update: SignedUpdate,
    content: Content,
    phase: Box<dyn Task>,
    is_getting_receipts: bool,
    renewals: u32,
}

impl Save {
    pub fn new(
        ctx: &mut Ctx,
        session: Session,
        signed_update: SignedUpdate,
        content: Content,
    ) -> Result<Self, Error> {
        let is_getting_receipts = !signed_update.has_receipts();
        let phase = phase(ctx, &session, &signed_update, content, is_getting_receipts, 0)?;
        Ok(Self { session, signed_update, content, phase, is_getting_receipts, renewals: 0 })
    }

    /// Handles the result of the current phase. When a phase ends and the save does not, the other phase begins.
    fn follow(&mut self, ctx: &mut Ctx, step: Step) -> Step {
        match step? {
            Ok(Done::Receipts(receipts)) => self.signed_update.set_receipts(receipts),
            Err(_) if !self.is_getting_receipts && self.renewals < RENEWALS => self.renewals += 1,
            result => return Some(result.map_err(|error| self.unknown_if_submitted(error))),
        }
        self.phase.on_replaced(ctx);
        self.is_getting_receipts = !self.is_getting_receipts;
        match phase(
            ctx,
            &self.session,
            &self.signed_update,
            self.content,
            self.is_getting_receipts,
            self.renewals,
        ) {
            Ok(next) => self.phase = next,
            Err(error) => return Some(Err(error)),
        }
        self.advance(ctx)
    }

    /// Turns "not stored" into "unknown" if the request once had receipts, since it may then have reached the ring.
    fn unknown_if_submitted(&self, error: Error) -> Error {
        match error {
            Error::NotStored(report) if self.signed_update.has_receipts() => {
                Error::Unknown { request: self.signed_update.ticket(), report }
            }
            error => error,
        }
    }
}

fn phase(
    ctx: &mut Ctx,
    session: &Session,
    signed_update: &SignedUpdate,
    content: Content,
    is_getting_receipts: bool,
    renewals: u32,
) -> Result<Box<dyn Task>, Error> {
    Ok(if is_getting_receipts {
        Box::new(GetReceipts::new(
            ctx,
            session.clone(),
            &signed_update.request().key,
            content,
            signed_update.upload_began(),
            signed_update.chunk(),
        )?)
    } else {
        let ring = ctx.cluster_view.ring_of(&signed_update.request().key)?;
        Box::new(
            Update::new(ctx, session.clone(), signed_update.clone(), ring).renewable(renewals < RENEWALS),
        )
    })
}

/// Slow members may still be answering [`GetReceipts`] after the update has been sent, under the same tag.
fn is_reply_to_an_upload(reply: &Reply) -> bool {
    matches!(
        reply,
        Reply::HeldChunks { .. }
            | Reply::Receipt(_)
            | Reply::Declined(Declined::NoContent | Declined::NotWriter | Declined::OverQuota)
    )
}

impl Task for Save {
    fn advance(&mut self, ctx: &mut Ctx) -> Step {
        let step = self.phase.advance(ctx);
        self.follow(ctx, step)
    }

    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step {
        if !self.is_getting_receipts && is_reply_to_an_upload(&reply) {
            return None;
        }
        let step = self.phase.hear(ctx, from, reply);
        self.follow(ctx, step)
    }

    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        let step = self.phase.lost(ctx, server);
        self.follow(ctx, step)
    }

    fn on_turn(&mut self, ctx: &mut Ctx) -> Step {
        self.phase.on_turn(ctx)
    }

    fn is_held_up(&self, ctx: &mut Ctx) -> bool {
        self.phase.is_held_up(ctx)
    }

    fn wake(&self) -> Instant {
        self.phase.wake()
    }

    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        let error = self.phase.give_up(ctx);
        self.unknown_if_submitted(error)
    }
}
