//! Lies about the fair rate (rule L10). In all else the attacker is honest, so nothing gives it away.

use keel_machine::Peer;
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;
use keel_wire::reply::Reply;

use crate::ctx::{Behaviour, Ctx};

/// Tells the sender of each update that she may send this weight a second. Zero says that there is no limit.
pub(super) struct FalseRate(pub u32);

impl Behaviour for FalseRate {
    fn incoming(&mut self, ctx: &mut Ctx, from: Peer, message: Message) -> Option<Message> {
        if let Message::Consensus(ToConsensus::Submit { reply_to, update, .. }) = &message {
            let project = update.entry.signed.request.key.project;
            let lie = Reply::Rate { ring: reply_to.ring, project, weight_per_s: self.0 };
            ctx.send(from, Message::Reply(reply_to.tag, lie));
            ctx.acted();
        }
        Some(message)
    }

    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        if matches!(message, Message::Reply(_, Reply::Rate { .. })) {
            ctx.drop_message()
        } else {
            Some(message)
        }
    }
}
