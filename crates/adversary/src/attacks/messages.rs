//! Tests on messages that several attacks share.

use keel_proof::RingId;
use keel_wire::Message;
use keel_wire::consensus::{ToConsensus, ToMember, Update};

use crate::ctx::Ctx;

pub(super) fn between_members(message: &Message) -> Option<(RingId, &ToMember)> {
    match message {
        Message::Consensus(ToConsensus::Member { ring, message, .. }) => Some((*ring, message)),
        _ => None,
    }
}

/// The update that a client submits, or that a member forwards.
pub(super) fn update_in(message: &Message) -> Option<(RingId, &Update)> {
    match message {
        Message::Consensus(ToConsensus::Submit { reply_to, update, .. }) => Some((reply_to.ring, update)),
        Message::Consensus(ToConsensus::Member {
            ring, message: ToMember::Forward { update, .. }, ..
        }) => Some((*ring, update)),
        _ => None,
    }
}

/// Drops this server's complaints about a leader that it colludes with.
pub(super) fn drop_complaint_about_accomplice(ctx: &Ctx, message: Message) -> Option<Message> {
    match between_members(&message) {
        Some((ring, ToMember::Complain(_) | ToMember::Doubt(_))) if ctx.led_by_accomplice(ring) => {
            ctx.drop_message()
        }
        _ => Some(message),
    }
}
