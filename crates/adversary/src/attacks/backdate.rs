//! A leader stamps its headers early, so that its rings' newest state always looks old.

use std::time::Duration;

use keel_machine::Peer;
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_wire::Message;
use keel_wire::consensus::ToMember;

use super::messages::between_members;
use crate::ctx::{Behaviour, Ctx};

/// What the liar leaves of the tolerance, for its proposals to reach the members.
const MARGIN: Duration = Duration::from_millis(400);

pub(super) struct Backdate;

impl Behaviour for Backdate {
    fn clock_lag(&self) -> Duration {
        CLOCK_TOLERANCE - MARGIN
    }

    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        if let Some((_, ToMember::Propose { .. })) = between_members(&message) {
            ctx.acted();
        }
        Some(message)
    }
}
